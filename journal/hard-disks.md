# Hard disks

**Everything is written to SSDs. A sealed blob extent later moves to hard disks by the copies that repair already makes.**

## The problem

Rows and old scans shared the same disks, so 300 TB of blobs needed 960 TB of SSD. Hard disks could be listed as ordinary ones, but then a row's read might wait for a seek.

## Options

| option | for | against |
| --- | --- | --- |
| Nodes that have only hard disks | A node has one class. | It needs further machines in every rack, and every move crosses the network. |
| Each node moves its own files when it likes | The manager is unchanged. | It is a second mover. The manager could not tell which room a repair needs, and a node with full hard disks could not be relieved. |
| **The manager orders a copy to a hard disk** | The copy is checked, recorded and cleaned up like any other, and may stay within its node. | An extent's record grows by a few bits. |

The record says which replicas were made on hard disks, but no safety rests on that. One that is wrongly thought to be on an SSD is only copied again.

## Decisions

- **Only whole extents move.** An extent whose live bytes are three quarters cool moves as it is. From any other, the collector first copies the cool bytes apart.
- **An extent's age is not stored.** A new leader starts the count again. That cannot fill the SSDs, since blobs move at any age once those are half full.
- **Repair waits for a hard disk** unless the copy is the last. A lost machine's blobs are far more than the SSDs could hold.
- **The cluster is full when its SSDs are.** Full hard disks raise an alert, and stop nothing.
- **A blob's read says nothing of its node's health** in a cluster with hard disks. A seek would otherwise make the node look slow.

## What the crossings found

- A restore of more than the SSDs hold outran the moves, and failed as full. It now waits while the SSDs are being emptied.
- An extent on hard disks was never coded while one of the racks that its code needed had none. One fragment may now go to SSDs that are half empty.
- The default quota counted only the SSDs' room, so it would have stopped an account at nine times that. It now counts both classes.
- That let one account fill the SSDs with rows, and so stop all others. Its rows now count against the SSDs' room alone: `TestAnAccountWithoutAQuotaCannotFillTheSSDsWithRows`.

## A second crossing, on real processes

This was made by one who had not written the feature. One cluster of seven racks, with two hard disks a node, went through all these steps in turn.
It held 152 blobs of 100 B to 7.5 MB. One had 1,500 blocks, which repeated forty, and a snapshot. After each step every blob was compared with what had been written, and none was wrong.

| step | what was seen |
| --- | --- |
| 0.8.0 restored a backup. The cluster was then stopped, upgraded, given hard disks and finalized. | The blobs moved and were coded. `strake usage` said 50 MiB, for 52 MB of distinct bytes. |
| Encryption was turned on. | It took 35 s. No file on a hard disk then had plaintext, where 13 had. |
| Two nodes were killed, and came back with empty hard disks. | Those disks were called failed, and nothing was left short of copies. |
| A third node's files were garbled. | `strake verify` found three extents damaged, and a minute later none. |
| The hard disks were full. Cool blobs were written, half of the old ones deleted, and a node removed. | Writes went on, and the removal ended in 3 s. |
| An encrypted backup was restored into a cluster with no hard disks. | `strake usage` agreed with the original's. |
| A second site with hard disks was linked, and the account failed over. | The blobs moved to its hard disks, and `strake usage` agreed. |

It found one fault. The message for an empty disk advised touching its label, which does nothing while the node runs. It now says so. The blank disks therefore stayed failed for the rest of that run, and were taken back in a run of their own.
Two earlier runs were stopped halfway. One had started nodes with the old program by mistake. In the other a blob of 12,000 blocks of 5 kB, in random order, took about 100 s to read, which is a seek for each.

`strake chaos --racks 7 --nodes-per-rack 1 --hard-disks-per-node 2 --duration 120s --rate 400 --seed 64` passed every check at 4c9eb1ea, with encryption and coding, and a gap of 2.9 s. It was not run with two sites.
Neither a rolling upgrade nor a block list long enough to need steps was part of this crossing.

## Measurements

No real hard disk was measured. The simulated one serves one call at a time, at 150 MB/s, and adds 8 ms unless a call goes on where the last ended. Its files are on the same device as the SSD's, so its writes delay the journal's syncs as a real one's would not.

The aim is that the p99 of `depots` rises by at most a quarter while old blobs move and are read. Three nodes, each with four hard disks, served 8,000 requests/s on 32 cores of their own, in stages of 8 s. Twelve clients read 393 MB of old blobs throughout. No request failed or had a wrong answer.

| what was moved | p99 on SSDs | in the next stage | in the one after |
| --- | --- | --- | --- |
| every blob, after 1 s | 5.76 ms | 6.14 ms | 18.43 ms |
| the same again | 5.38 ms | 5.89 ms | 7.42 ms |
| only the old blobs, by tier | 9.47 ms | 13.31 ms | 10.24 ms |
| the same again | 6.02 ms | 9.22 ms | 7.30 ms |

**Those runs did not meet the aim.** In the first two runs the last stage missed it. By then each node had moved over 900 MB, so the workload's own documents were on hard disks too. The old blobs were then read in 13 ms at the median, and 239 ms at most.

In the other two, the p99 rose by 41% and 53% while the blobs moved, and by 8% and 21% afterwards. The host was busy then, and the warm-up stages, which had no moves, differed from the next by as much: they had 6.27 ms and 8.06 ms.

Two earlier runs on a busy machine showed nothing. In the second, two stages with no moves had a p99 of 451 ms and 6.9 ms, and one with moves had 26 ms.

### With the hard disks on a device of their own

Those runs had two flaws. In the first two, the workload's own documents moved. Reading them is 3.5% of the requests, so the p99 became the time of a seek, as it must. And in all of them the hard disks' writes went to the journals' device.

So we moved only 1 GB of old blobs, by tier, with the hard disks' files in memory and their seeks simulated as before. The load was the same, in one run of 40 s on a quiet host, at 49227354. These are of each second's p99:

| seconds | median | mean | worst |
| --- | --- | --- | --- |
| 12 on SSDs | 6.5 ms | 6.2 ms | 7.2 ms |
| 20 while nine tenths of the blobs moved | 6.5 ms | 7.0 ms | 11.2 ms |
| 7 after | 5.9 ms | 6.1 ms | 7.3 ms |

**In that run the aim was met,** with a rise of an eighth in the mean. Three of the four slowest seconds came as the moves began.
We have no figures for the same run with a shared device, so it does not prove that sharing made the earlier rises.

## Balancing

A node whose hard disks hold under half of their share is given replicas and fragments by the rule for SSDs, in the turns that moves from SSDs leave: `TestNewHardDisksAreGivenTheirShareOfOldBlobs`. What it costs other requests was not measured.

## What is left

Nothing balances one node's hard disks against each other, and nothing moves a blob back when it is read often. The collector's copies of old blobs pass through the SSDs again.
