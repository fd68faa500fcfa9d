# Cheaper lookups and seeks

**A seek now passes a block's rows without building their keys, which halves its cost and saves about 0.6% of a request.** Two other changes gained too little to keep.

## The problem

The tree's share of `depots` grows with its runs. These are shares of the servers' samples in `perf`, on three nodes of three processors with 1,000 depots and the hot one.

| | from 12 to 22 s, at 40,000/s | from 40 to 52 s, at 45,000/s |
| --- | --- | --- |
| gets | 2.7% | 3.8% |
| seeks and scans | 1.5% | 2.6% |
| inserts into memtables | 1.4% | 1.5% |
| flushes | 0.8% | 1.0% |
| compactions | 0.3% | 1.1% |

No function has over 1%. Nearly all of it is waiting for memory: a get visits each run's window, directory, section and filter in turn.
Half of a seek was the walk through one block. Each of up to 64 rows had its key rebuilt, and compared with the row before, with the end and with the target.

## What was tried

Changes this small are under what `--switch` resolves, which was ±1.6% in this run. So each side of a switch had a function of its own, and we compared their samples: 152,000 in 15 s, from 36 s into a run at 38,000/s.
Each side ran for half of the time, so the gain is twice the difference. Commit d5ec029b has all three switches.

| change | old side | new side | gain | |
| --- | --- | --- | --- | --- |
| Gets and seeks share one walk, which keeps only offsets and the length that matches. The block's keys are prefetched. | 0.52% | 0.24% | 0.56% | **kept** |
| A get first prefetches the filter of every run, and then tests them. | 1.39% | 1.31% | 0.16% | dropped |
| A log keeps its Huffman code from batch to batch, and still stores it with each. | 0.46% | 0.31% | 0.3% | dropped |

**We expected the filters to gain 0.6%,** which is what their misses cost. But finding a run's section is itself a chain of misses, and had to be done twice. It is also done for old runs that a hit would have spared.

**A kept code** makes it affordable to pack batches from 600 bytes, and not only from 2 KiB. That saved about 4% of the journal's bytes, in single runs whose batches differed in size, and spent the gain above.
It was 75 lines and 3 KiB for each log, for 2% of all bytes written. It [lost a second time](swamped-disks.md#fewer-bytes), on 32 cores.

## What is left

- One filter for all of a tree's young runs would spare an insert five chains of misses, which we estimate at 1.2%. It would need memory of its own, and a rule for when it is full.
- `Log.Proof` asks the local extent node for its stamp by a call. With its allocation that is 0.09%, so it stays: a load would need a second way from the stream's client to the extent node.
