# Metadata: a log and a snapshot inside etcd, and standbys that keep up

The managers' records are no longer etcd's keys. Each commit is one numbered *change*, and the changes are folded into a *snapshot* once they outweigh the last one. A guard record says exactly
which of both there must be. Every coordinator that does not lead applies the changes to managers of its own, so taking office does not go through the extents. An election starts after half a second.

Figures are from rented machines of 8 cores and 32 GiB, each holding a whole test: for `TestManagersAtFullSize`, five coordinators and 1,000 simulated nodes with five million extents and 20,000 ranges.

## The problems

An outside check of 711b7a7 found three, which turned out to have one cure.

- **Nothing said which records there should be.** One flipped bit hid some, and [data was deleted](missing-records.md).
- **Etcd's compaction visits every key.** At two million records it took 31 s, one was asked for after each 8 MiB, and they queued without bound. That capped changes at 0.27 MB/s.
- **A new leader loaded everything.** At five million extents we measured 23 s, in which no range could fail over.

## How to store the records

Only the last of these was built.

**A key for each record, with a sum of hashes in the guard, and rarer compactions.** It is the smallest change. But the leader must know the old value of each key that it writes, and each member still has ten million keys in etcd's index, and copies them at each restart.

**Pages of records, rewritten whole.** Most extents live for seconds, so pages by ID end up nearly empty and need merging. Each small change would also write a page.

**Many tables in one extent.** It would make fewer records, at the price of collecting garbage inside extents. An extent now costs about 20 stored bytes and 170 in memory, so we left it.

**A log and a snapshot.** A commit is two puts, however many records it has. Nothing but the guard is ever rewritten, so checking that all is there is counting. A standby reads the next number. One snapshot is taken at a time and
covers all before it, so nothing can queue. Each byte is stored about twice.

With 1,000 checkpoints a second, which is 4.2 MB/s of changes and fifteen times the old cap, the snapshot was 183 MiB and the database reached 729 to 792 MiB, in four runs of 100 to 150 s. In the three longer ones it then stayed level. Etcd's compaction, once for each snapshot, took under 1 s (`BenchmarkChurn`).
Longer runs were not made.

## The last commit can vanish too

Counting catches a hole, but not a missing end. The database's last page holds the newest change *and* the newest guard, and is the page that is written most. If that write is lost, an older version of the page
takes its place, well formed, while etcd's own mark says that all was applied. `TestNoStalePageHidesChanges` finds such pages at once if the check is removed. So there are three witnesses from outside the tree:

- The Raft log, whose entries name the changes that they wrote.
- A small file, moved up each second. A member that has just rejoined has no log to ask.
- For a running member, each transaction that it refuses. A sound store never refuses one from a later guard than its own. Without this, a member that had parted from the others could claim a term on its own old state.

A member that fails a check stops voting and rejoins, without a restart. That can cost the majority, if two of five are down already. We chose that over a vote from a disk that is known to be bad.

The first scrub copied the database to a scratch file, as for a rejoining member. It now reads the live file under an open transaction, in 0.4 s for 600 MiB.

## Taking office

We set aside serving before all is loaded, because every part of the manager would have to know what might be missing. A standby costs each coordinator the leader's memory instead.
It keeps only what is stored, and a list of the extents that are open, doubtful or dropped. A deposed leader builds a new standby from nothing, and meanwhile leaves the lead to one that is ready.

| | 711b7a7, one run | now, worst of three |
| --- | --- | --- |
| the leader is frozen, until a standby allocates an extent | 23.3 s | 0.78 s |
| of which taking office | 22.1 s | 0.08 s |
| a restarted coordinator votes; is ready to lead | not measured | 3.6 s; 10.8 s |
| a rack is lost with the leader, until every range is served (one run) | 26.3 s | 6.5 s |

The simulated nodes do not probe each other, so 4 s of that last figure is the wait for heartbeats. The other 2 s, for 1,000 takeovers, we did not look into.

Earlier takeovers took 0.83 to 1.14 s. We mended two things on the way.

**Inventories held the lock.** A new term compares each node's replicas with the record, and did so in one piece. On a busy machine, a caller then waited 8.7 ms on average for the lock, and a takeover needs it many times. In steps of 256 replicas it waits 0.8 ms.

**The garbage collector.** Under churn a checkpoint took 1.1 to 1.7 s at p99, and one run had two elections for no reason. We blamed the disk, and then the scrub, but etcd alone gave a p99 of 26 ms. Each collection of five million small objects took 7 s of
CPU, and five coordinators shared eight cores. A standby now keeps its extents in slabs, and a collection takes 1.5 s. The p99 was then 73 ms, and the longest wait 206 ms (one run).
A leader still makes its new extents one by one, so one that makes millions in a single term gets the old cost back. The slow runs had such a leader, and the quick one had taken over from it.

## How soon to elect

The leader's rack is frozen under `depots` at 8,000 requests/s, on ten nodes and five coordinators (`rack-stalls`). Three runs of each, in turn:

| election after | gap, ms | needless elections |
| --- | --- | --- |
| 800 ms | 1,147; 1,343; 1,343 | 0 |
| **500 ms** | 786; 819; 918 | 0 |
| 300 ms | 500; 672; 803 | 0 |

For the last column, a cluster of each kind shared one machine for four minutes at saturation, half of them beside 48 spinning processes and a writer of large files. We kept 500 ms, though 300 passed too: it meets the target of 1.5 s with room to spare, and
a leader with five million extents was seen to miss its heartbeats for longer than either. With the rack killed rather than frozen, the gap was 672 to 901 ms, against 1,147 to 1,442 at 711b7a7.

Our first figures were over half a second worse, and we went looking in the managers. But the load generator was waiting for its own timeout at the frozen front-ends.

## Disks that hang

Raft does not notice a database that hangs, since its heartbeats go on. So each member syncs its own once a second, and hands the lead on after 3 s without an answer. One whose *log* hangs is voted out, but cannot hear of it, so a new leader tells the
others directly. With the leader's file system frozen, another led after 0.7, 3.1 and 3.2 s, and no client's request failed.
