# Rebuilding the coordinators from the storage nodes

**Decision.** The leader mirrors each committed change, and now and then a snapshot, to ordinary log extents on four nodes in four racks. The stream manager acts on a change only once three have it.
A rebuild reads that back, installs it on the coordinators, and goes on as a forced recovery does.

## The problem

Losing the coordinators' disks lost the whole cluster, with every extent intact. A copy of their disk is no help: within seconds, checkpoints delete extents that it lists.

## Options

Only the last was built.

**Extents that describe themselves,** as Ceph's objects do. Each would name its set, and each set would write its root into one. But a split relinks thousands of extents and touches none, a blob may be linked into another set, and
deletions must be remembered for good. Each would need a second mechanism, and a rebuild would have to reason about which of them had happened.

**A mirror that lags, with only deletions held back.** That costs a failover nothing. But we went through what a lost change can undo, and it was nearly everything that the stream manager says: an allocation hides a log,
a lost seal can be chosen again at another length, and a lost link lets a blob be deleted. The partition manager's changes are harmless to lose, since every range gets a new owner anyway. So it does not wait, and the stream manager does.

**Mirroring beside etcd's commit, not after it.** That would hide the wait. But the mirror would then hold changes that were never committed, and a reader would need Raft's rules to choose between leaders.
With committed changes only, any two copies of a number agree, and a deposed leader can do no harm.

**Files of its own on each node.** We used log extents instead, with IDs from 2^62 that no inventory lists. They share the journal's syncs, and get its checksums, its scrub and its many disks. The node gained one procedure.

**Three replicas that all must answer,** like any other extent. One slow node would then hold up every failover. With four and a quorum of three, it costs nothing.

## What the tests taught

The mirror is on in nearly all tests of the layers above, and those found more than its own did.

- **Two slow nodes** held an allocation up for 743 ms, where a story of the log's allowed 60. We had given a late replica half a second. One that is needed for the quorum now has 10 ms from when another has the entry.
- **With every disk full,** reads took 18 s, since each confirmation of an owner waited its full second for the mirror. Answers that no write builds on no longer wait.
- **A new cluster** had one replica for its first quarter of a second, so one slow node did stall it.
- **One quick rack** was a quorum by itself, as a review found. With three racks, two replicas that were 10 ms late were both given up, and "all but one" of the last was that one. A rebuild
  without its rack then lacked changes that had been acted on, and saw no gap. A quorum is now two racks at least. And with 100 racks whose disks took 120 ms, each replacement was given up before it could answer, until
  the managers' second of patience ran out. So what a late replica syncs now counts, and it stays for as long as a change waits for it.
- Four of the client's stories need all disks to be equally busy, which the mirror's appends upset. They run without it.

## At full size

