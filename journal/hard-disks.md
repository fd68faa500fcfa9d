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

## Measurements

No real hard disk was measured. The simulated one serves one call at a time, at 150 MB/s, and adds 8 ms unless a call goes on where the last ended. Its files are on the same device as the SSD's, so its writes delay the journal's syncs as a real one's would not.

The aim is that the p99 of `depots` rises by at most a quarter while old blobs move and are read. Three nodes, each with four hard disks, served 8,000 requests/s on 32 cores of their own, in stages of 8 s. Twelve clients read 393 MB of old blobs throughout. No request failed or had a wrong answer.

| what was moved | p99 on SSDs | in the next stage | in the one after |
| --- | --- | --- | --- |
| every blob, after 1 s | 5.76 ms | 6.14 ms | 18.43 ms |
| the same again | 5.38 ms | 5.89 ms | 7.42 ms |
| only the old blobs, by tier | 9.47 ms | 13.31 ms | 10.24 ms |
| the same again | 6.02 ms | 9.22 ms | 7.30 ms |

**The aim has not been shown to be met.** In the first two runs the last stage missed it. By then each node had moved over 900 MB, so the workload's own documents were on hard disks too. The old blobs were then read in 13 ms at the median, and 239 ms at most.

In the other two, the p99 rose by 41% and 53% while the blobs moved, and by 8% and 21% afterwards. The host was busy then, and the warm-up stages, which had no moves, differed from the next by as much: they had 6.27 ms and 8.06 ms.

Two earlier runs on a busy machine showed nothing. In the second, two stages with no moves had a p99 of 451 ms and 6.9 ms, and one with moves had 26 ms.

## What is left

Nothing balances hard disks against each other, and nothing moves a blob back when it is read often. The collector's copies of old blobs pass through the SSDs again.
