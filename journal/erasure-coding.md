# Erasure coding

**Problem.** Three copies of 300 TB of documents are 900 TB of disks, for data that is written once and seldom read again.

**Decision.** Sealed blob extents become Reed-Solomon fragments in the background, one in each rack. The write path, the seal rule, spans and rows do not change.

## Which code

These are estimates from a model that loses 4% of nodes and 2% of racks a year, independently, and repairs copies in two hours and codes in three to six.

| racks | code | space | expected loss, against three copies |
| --- | --- | --- | --- |
| 3 | 5+4, sharing racks | 1.8 | 22,000 |
| 5 | 4+4, sharing racks | 2.0 | 2.4 |
| 5 | 3+2 | 1.67 | 11 |
| 6 to 9 | 3+3 | 2.0 | 0.0006 |
| 10 to 15 | 6+3 | 1.5 | 0.008 |
| 16 or more | 12+4 | 1.33 | 0.00004 |

So under six racks there is no code. A local reconstruction code (12,2,2) would read 44% less in a repair, and in a trial before this work decoded 64 KiB in 8 µs against 40. But the library decoded only 10 of its 16 single losses,
and it survives 86% of four losses and not all. Writing large blobs directly as fragments would save an estimated 13% of document writes, for sixteen acknowledgements and a second seal rule. Both were left out.

## Where the design departs from its plan

| plan | built | why |
| --- | --- | --- |
| Record the nodes first, with all fragments broken, and let repair build them. | Record nothing until the proof has passed. | There is no state in which a recorded fragment is unproved, and an extent costs two commits. A new leader loses only the conversions in flight. |
| `off`, and then rewrite every range. | The manager decodes fragments back to replicas, by the same steps in reverse. | IDs stay, so rows and backups are untouched, and one command does it. `strake range rewrite` remains for changing the code. |
| A proof reads the fragments once: 6.3 times the extent for a whole conversion. | It reads the data fragments twice: 7.3 times. | Parities can be compared only stripe by stripe, and the writer's blocks only in order, since a slice begins anywhere in a block. Searching for the boundary would let a blob's content mislead it. |
| A fragment is stored in payloads of 256 blocks. | Each block is a payload. | A copy can then change from copying to decoding at any block. |
| Conversion never uses the reserves. | It may use the half that repair may. | It is what frees a full cluster. |
| Count all sources of a decode against each node's limit. | Only targets are limited, and sources are drawn at random. | The limit is three copies, so twelve sources for each would starve the repair of replicas. This was reasoned, not measured. |
| After a forced recovery, adopt the fragments of a sealed extent. | Also of one that is on record as open. | The padding is zeros, so the proof finds the length. |

Fragments have repair queues of their own, because those with no rack to go to may wait for weeks, ahead of replicas that could be repaired.

## Measurements

The lab has 40 nodes in 20 racks, with links of 6 MB/s and a quarter of a core each. The loopback clusters have twenty racks of one node, with disks in memory. Documents are of 64 KiB.

**Healthy gets**, p99 in ms, against a target of 1.1 times:

| | replicated | coded | |
| --- | --- | --- | --- |
| lab, before aa00fcef | 54 | 225, 401 | |
| lab, with aa00fcef and the front-end's read, one run of 240 gets | 53 | 59 | 1.12 |
| loopback, before, on a busy machine | 3.3 | 6.0 | |
| loopback, e7365722, three runs on 32 quiet cores | 2.56, 2.37, 2.62 | 2.82, 2.75, 3.39 | 1.10, 1.16, 1.29: **missed** |

The lab's figure came from the hedge. A read was overdue after about 22 ms, which a healthy one overran on a narrow link or a new connection. The decode then drew thirteen times the bytes through the same link.
In virtual time, 16 healthy reads at 2 MiB/s made 18 hedges. Now a read waits as long as a decode would take, judging by the quickest recent reads, and allows for a handshake. They make none.
The front-end also fetches the fragment itself (5497aa96), so the bytes cross the network once. The two changes were not measured apart in the lab. On loopback, neighbours spoilt five of the six runs that compared them.
What remains is 0.3 to 0.8 ms. An owner has a replica of what it wrote, and a fragment takes a second round trip.

**Gets with a rack dead**, against a target of 50 ms. In those three loopback runs the p99 of the first 5 s was 3.5, 3.0 and 3.9 ms, and the longest get took 27 ms. The clients did not use the stopped front-end.
With twenty ranges in place of ten, the one quiet run gave 4.6 ms, and its longest get 369 ms.
In the lab the p99 is about 200 ms until the repair ends, since thirteen fragments need 150 ms on such a link. Over that whole run it is 4.1 s, with or without coding, which is the timeout of clients that try a dead front-end.

**Disk.** On loopback the extents' files took 1.344 to 1.345 times the documents in six runs, against a target of 1.36. That needs the extents to be sealed, which these runs forced.
The lab gives 1.39 for 100 MiB and 1.37 for 576 MiB. Its extents hold a few megabytes, and those under 1 MiB keep three copies. That and padding are the likely causes, but were not counted.

**The main job during conversion** misses its target of 1.25 times.

| | coded, MB/s | p99 without, ms | p99 with, ms |
| --- | --- | --- | --- |
| loopback, 4,000 requests/s on 8 cores, busy machine, not paced | 29 | 7.6 | 10 to 28 |
| the same, paced | 9 | 7.6 | 8.4 |
| the same, e7365722, on cores of its own | 8 | 4.0 | 8.4: 2.1 times |
| lab `coding`, rows, sixteen builders at once | 0.7 | 27 | 1.62 and 1.69 times |
| the same, seven at once | 0.7 | 26 | 1.41 (void, for a start 1 s late) and 1.72 times |

In the lab the queue is at the three sources, whose links held packets for up to 34 ms, since each builder's window allows only for itself. So each replica now serves its data fragments in turn.
In virtual time that cut the longest wait at a source from 89-118 ms to 42-71, but the lab's runs do not establish a gain. The cause on loopback, where 25 processes share 8 cores, was not established.
Six hundred busy nodes run 18 conversions at once, so about 150 MB/s: over twice the main job's peak of uploads, and three weeks for a backlog of 300 TB. Idle or half-full nodes are not paced.

**Repair of a lost rack**, in the lab's scenario `fragments`. Each lost byte needs twelve to be read.

| links, MB/s | lost, MB | repair, s | read by each survivor, MB/s | rows' p99 |
| --- | --- | --- | --- | --- |
| 6 | 41 | 13.3 | 1.0 | 4.9 times |
| 6; void, since some replicas remained | 64 | 19.8 | up to 1.0 | 5.5 times |
| 500; void likewise | 56 | 3.8 | up to 4.7 | 6.4 times |

For 20 TB each of 570 survivors reads 420 GB. The valid run used a sixth of each link. The same share of 10 Gbit/s is over the limit of 160 MiB/s for a disk, which gives 42 minutes. At the 58 MB/s measured for replicas it is two hours.
Neither rate has been shown for fragments: 1 MiB/s is also the least that the pace allows, and the run on wide links had only 18 MB for each survivor. Its rate would mean 25 hours.
A target's link held packets for up to 69 ms in an earlier run. A target may have nine pieces of 32 KiB in flight, and the pace goes by the median ping, which probably explains the rows' p99.
On loopback, with 25 processes on 8 cores, a lost node's 920 MB of replicas and fragments were not repaired within the run's last 20 s. The rows' p99 rose from 9 ms to about 100, for a cause that was not established.

**The stream manager with 11.2 million fragments**, on 600 simulated nodes and without etcd (`BenchmarkElevenMillionFragments`):

| | |
| --- | --- |
| heap | 484 to 516 MiB, where 2 GB was expected |
| loading the records, and taking the lead | 2.5 s, and 11 ms |
| all inventories of a new leader | 24 to 29 s, mostly cache misses under the lock |
| 2,000 takeovers after a lost rack | 0.6 to 1.2 s |
| the longest wait for the lock after a lost rack | 0.63 s while a node's fragments were assessed at once, and 0.26 s in steps, on other cores |
| repairing 590,000 extents, at 20 ms a copy | 57 s |

`TestManagersWithCodedExtents` does the same with real coordinators. Its one run, on an overloaded machine, did not get its nodes joined, so it has measured nothing yet.

## What failed, and wrong guesses

- **Reading coded documents at the front-end** was first rejected, after one noisy run on loopback (p99 9.0 ms against 6.0). Loopback hides the cost of crossing a link twice.
- **Answering a fragment's read on the connection's own goroutine** saves waking a worker. It gained nothing: the median get took 1.82 to 1.98 ms, against 1.66 to 2.11.
- **A fragment's ID is above every extent's.** Abandoning a branch deletes all IDs from some base on, and would have deleted every fragment on the node. No test found that; reading every comparison of IDs did.
- **A nearly full cluster stopped coding for good** in some runs. A node that took two fragments, and had neither extent's replicas, could take no third. Starting with the fullest node's extents was not enough.
  Now a node that will get nothing back keeps room for one more fragment, and none of 590 runs stalled.
- **A node on probation stopped all coding on six racks of one node,** for up to ten minutes, since the code needs every rack. Three simulated seeds in 1,200 showed it, each with a node that had failed five or six times.
  Such a node now takes a fragment if no other can, for one extent at a time.
- **A power cut brings back replicas that were just deleted**, since their removal is not synced. Tests that meant to lose an extent found it repaired from those.
- **The simulation's last check was wrong.** It took one collection to leave every blob in a sealed extent, but a collection may move blobs to an open one.

## Checks

Before the deletion of replicas was merged, about 90 coded seeds of the simulation passed, as did 100 seeds of the manager's own random test, which adds forced recoveries to any earlier state,
and three runs of `strake chaos --racks 7` of over two minutes. Those had every kind of fault but `firewall` between them. A later run on ten racks passed too.
Two runs with 12+4, on 18 and 20 racks (seeds 4001 and 4002), passed with every kind of fault between them, and read all blobs back without four racks' fragments. A third, on 40 nodes (seed 4003), passed with a lying disk on a storage node, which the first two had not drawn.
