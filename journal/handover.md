# Handing a range over

**A range that moves is flushed while it serves, until little is left. It then seals that little in its log for the next owner to replay, and does not flush again while requests wait.
A drain starts each move as soon as one ends, and a node that is told to stop gives it 5 s.**

## The problem

A node that was stopped with SIGTERM caused a gap of about 150 ms, against a target of 50. Its log showed two things.

- Between stopping and serving again, a range wrote one more table: an allocation, three syncs and a commit, on the disk and processors that the flushes of its neighbours were using.
- The manager began the next four moves only at its next tick. That is 40 ranges a second at best, and whatever had not moved within 1.5 s was left to a failover.

## Flush or replay

Both were built. `strake bench`'s suite ran `owner-stopped` on them in turn, at 10,000 requests/s on five nodes that shared one virtual machine of 8 cores. Beside each gap is the longest wait in the 5 s before it.

| once it has stopped, the owner | commit | gap, in ms, of three runs |
| --- | --- | --- |
| flushes the rest | c2f4107 | 172 (40), 102 (44), 70 (19) |
| seals its log | b601ff8 | 57 (34), 84 (38), 51 (50) |

The next owner replayed at most 26 KB a range in the run that we read, in under 6 ms. It also learns [what became of the last writes](writes-in-doubt.md). Above 1 MiB of log, as on a server that was too busy
to flush ahead, the owner still flushes. So does a range that splits or merges, since its successors inherit no log.

## What is left

The gap is now four commits to etcd in a row: the seals, the new owner, its epoch, and its first log extent. On that crowded machine the third took 7 to 20 ms. The first three could be one
transaction, since both managers live in one process.
