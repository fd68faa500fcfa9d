# Only a record deletes, and that record is kept for good

A replica that holds anything is deleted only if a record says that its extent was deleted, or if three others are known to be good. Deleted IDs are
stored as runs, for ever. Any other replica is *unexplained*: it is fenced, kept and reported until an operator drops it.

## The problem

An outside check flipped one bit on one of five coordinators, in the count of a database page. That hid 16 extents' records. Each record had a checksum, and nothing said how many
there should be. A coordinator that restarted copied the damage, came to lead, and took every replica that it had no record of for garbage. All three copies of 16 blobs were gone in seconds, under a healthy verdict.

[The storage format](metadata.md) now notices a missing record. This entry is about the second half, since the next way to lose a record will be one that nobody has thought of.
The manager deleted on an absence in two places: a replica whose extent had no record, and an extent that no set's record listed. The second now needs a flag, which the last set writes as it drops the extent.

## What must still go by itself

1. Replicas of a deleted extent, on a node that was down.
2. The same on a node that confirmed the deletion, and later came back with an old disk.
3. Surplus copies, whose extent was deleted while their node was away. They are on no list of holders.
4. Replicas that were created, by a term that ended before it recorded them.

## Options

**A tombstone for each extent, until every holder has confirmed it.** This is the usual answer, and it fails cases 2 and 3: the tombstone is gone when the replica turns up. Each old disk would then need an operator,
who would learn to drop unexplained replicas without looking.

**A count and a hash of all live IDs.** If they match, every absence is a deletion. It takes a few bytes, but it proves only that the records agree with themselves. State that has gone back as a whole passes, and one mismatch
makes all garbage unexplained at once.

**A bitmap for each block of IDs.** It grows with all the IDs ever used: at 300 extents a second, 2.3 million blocks of 4,096 a year.

**Runs of deleted IDs.** We built this. IDs are given out in order, so runs lie between live extents and there are about as many at most, however old the cluster. A deletion writes one record, and removes one if it joins
two runs. It needs no list of holders, and no confirmations. The price is a B-tree beside the map of extents, of 16 bytes a run.

## Creations that were never recorded

We first meant to record which IDs were in flight, and have the next term call them deleted. That rewrites one more record at each allocation, and it is unsafe in the very case that this work is about:
if all coordinators go back to old copies, IDs that were "never used" hold acknowledged data.

But nobody is told of an extent before it is recorded, so such replicas are empty. The manager fences an unrecorded replica, and deletes it if it then has no bytes. That can destroy nothing, whatever the records say.
The fence is needed anyway, since no takeover would fence a log that has no record.

We first spared empty replicas that were marked damaged. The simulation then left one for good: a node that has lost part of its journal marks every open replica so, even one that was never written to.

Our first test of case 2 passed without the record of deletions. It restored the old disk before the extent had been deleted, which the mutation for this rule showed.

## What is left

An unexplained replica is kept, but nothing turns it back into a record. After a forced recovery even empty ones are reported, since they show that the survivor was behind.
