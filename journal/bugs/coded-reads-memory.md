# coded-reads-memory: reads of coded blobs took a node past twice its budget

## How it showed

An independent test of erasure coding had 500 clients download blobs with the code 12+4 from a node of 128 MiB. It took 308 to 380 MiB.

## Cause

A download reserves its own length. The fragments' answers, which are held as they arrive and again without their framing, were counted nowhere. Only the number of decodes was bounded, whatever the budget. In a profile most of those bytes waited in the relay by which a node with `--allow-faults` stands in for the network.

## Fix

Reads of fragments share a sixteenth of the budget, and decodes another. With the second bound alone the node still took 325 MiB, and with both it took 209 MiB, in one run each.

That was not enough: two later runs took 279 and 281 MiB. A call to a paused node lasts until its connection is given up, and it kept alive every other answer that its read had not used. A profile had 106 MiB of answers.
A read now recycles those as it ends, and later ones as they come. Hedged reads of replicas had the same mistake. Three runs since took 150, 154 and 159 MiB, with the relay's own buffers. Two without `--allow-faults` took 112 and 114.

## Tests

`TestDecodesKeepToTheirMemory` and `TestASilentNodeKeepsNoOtherAnswersInMemory`.

## Cost

A small node makes fewer such reads at once. The crowd got 8,976 answers in 24 s, against 12,781 with the second bound alone, on a busy machine.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c had 500 clients download coded blobs of 3 MiB from a node of 128 MiB, and paused four of the 16 nodes. The peak was 132 MiB, in one run on a busy machine.
Only seven downloads ended in those 24 s. That did not show again in one run of the same kind at a4c328c9, with the four racks of a 12+4 code paused.
475 downloads ended in 24 s, against 261 in 10 s before the pause, and none failed. Four clients then made 382 in 8 s. The cause of the first figure is not known.
