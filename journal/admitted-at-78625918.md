# What became of the losses and wrong answers that 0.9.0 admitted

An independent reader listed every way in which 78625918 admits that it can lose confirmed data or answer wrongly, whether it calls that a bug, a limit or an assumption. Each was looked at again here, and the earlier [verdicts](admitted-at-4ec3250f.md) were not taken on trust.
The verdicts rest on reading and on the arguments that are given. No new experiment was made for them. [short-block](bugs/short-block.md), [the Last Sync Time](last-sync-time.md) and [the master key](encryption.md) have their own entries.

## Those that take only ordinary faults, or none

### backup-skips-name

A backup leaves out a table or a container that is created, or whose restore ends, while the snapshots are taken. This is no bug.
A backup holds what was acknowledged before it began, and no write to such a name was. A name that existed then is in the first listing, and is dropped only if it is deleted for good before the second.
Strake itself can move older data into a new name only by a rename. The backup notices that, and takes the account again: `TestABackupHasAFileThatIsRenamedIntoANewContainerOrOutOfADeletedOne`.

Keeping such names was considered. A restored one would come back with some of its rows, as if it were whole, which `TestABackupLeavesOutATableWhoseRestoreEndsDuringIt` forbids. A created one would have only the rows that its ranges' snapshots happened to catch, so a client that copies into it and deletes the original would gain nothing that it could rely on.

### feed-reader-stranded

A reader of the change feed that stays away for longer than the feed is kept gets nothing, and no error. No server can fix that while it deletes what the operator has told it to.
Python's reader never sends its token. It lists the year's segments, and then one segment's files, and passes over every name until it meets the token's. A reader that has been given a start time sends the same listings, and must be answered.

| Option | Why not |
| --- | --- |
| Keep an empty file under each name that has expired | A token may name any file that was ever written, so the feed would grow by up to 17,280 blobs a day for good. Every new reader would download them all. |
| Keep only the segments' manifests, one an hour | The reader would go on at the next hour, and never learn that it had missed changes. That hides a gap behind progress, which is worse than a standstill. New readers would also make two requests for each hour of the account's past. |
| Leave something under the name that makes the reader fail | New readers would meet it too. |
| Keep files until every reader has passed them | The server cannot know its readers. |

The feed is kept for good unless an operator gives `--keep`. The reference says what a reader that has fallen so far behind must do.
This verdict was [later overturned](bugs/feed-reader-stranded.md), in favour of the second option.

### The others

| Fault | Verdict |
| --- | --- |
| A write that its client gave up on without closing, or whose hang-up is delayed, is applied within 10 s | No fix is possible. The server has received just what a waiting client sends. The history stays linearizable, since that client had no answer. |
| A backup has a later write and lacks an earlier one to another range | It is no bug, since no common instant has ever been promised. One could be had by stopping all writes while the snapshots are taken, which is up to minutes. That would break the promise of 10 s at every backup. |
| A backup at a secondary has a write without its event | It is no bug, since that write is after the Last Sync Time, and a promotion has the same limit. It could be closed by replicating each event with its write, and its delivery too. That is a new design of the link, and was not attempted. |
| A directory is seen half renamed or half deleted | It is no bug. Names are flat and lie in many ranges, the reference says that the walk is not atomic, and the answer is 500. The rename is finished later. [One way](bugs/cooling-strands-rename.md) in which it was not has been fixed. |
| A conditional retry finishes a rename, and gets 404 | The answer is true: the first try has moved the source, and its own outcome was unknown. A retry gets the same whenever the first try's answer is lost. With 201, two exclusive renames could both succeed, and [nothing tells a retry from a rival](bugs/exclusive-retry-refused.md#options). |
| A directory goes with its last file | No fix is possible beside the promise that a signature for one file makes no other blob. Only such a signature leaves the parents unmarked. |
| A delete's API is told by `User-Agent` | No fix is possible at a path-style address. Two SDKs that need different answers send requests that [differ in nothing else](bugs/json-delete-misrouted.md#attempts-to-break-it). An address with the service in its host needs no guess. |
| A file from before format 8 gets 404 as `/a` | No fix is possible, since its row does not say that it is a file, and [a guess took other blobs](bugs/old-blob-has-alias.md). It can always be read as `a`. |
| Put Block ignores conditions, and a read ignores a suffix range or a malformed date | It is no bug. Azure's reference has none of these, HTTP lets a server ignore a range and tells it to ignore a date that it cannot read, and the answer's 200 says that it is whole. |
| Appends, pages, tags and a container's delete raise no event | It is no bug. [Azure's list](https://learn.microsoft.com/en-us/azure/event-grid/event-schema-blob-storage) names Put Blob, Put Block List and Copy Blob for a creation, and Delete Blob for a delete. |
| Two of Python's tests of table statistics fail | It is the SDK's fault. Version 12.7.0 puts the secondary's host and path in the place of the host, and keeps the primary's path behind that. Serving it would take a signature for one path as good for another. |
| The heat map draws a range's old heat beside each of its parts | It is no wrong answer. The old range is drawn as one block, with no rule between the rows, and the tooltip names its first key. Which of its keys were busy was never measured. |

## Those that take more

| Fault | Verdict |
| --- | --- |
| A write that was given up on comes late through a proxy, or a proxy sends one twice | No fix is possible. The proxy sends [what a new request would](bugs/proxied-write.md#why-no-server-can-fix-it), and clients may repeat a request's ID for different writes. |
| Every machine that a write meets is paused with its clocks | No fix is possible, since each sees what it would with no pause. |
| A monotonic clock jumps, a kernel wrongly calls its clock synchronised, or most of the founding machines have a wrong calendar | No fix is possible where most clocks agree on the wrong time, since there is no other witness. Holding one machine's run time back after a jump has still not been tried. |
| Timers end late after an outage that no clock has counted, at one site or two | No fix is possible. Counting it would end them early whenever the clock was wrong, which loses data. |
| Two racks have old disks, three of five coordinators have, or a rebuild can read only an old disk of a mirror that was down to two racks | No fix is possible. All that can be read is as if the later writes had never been made. Waiting for every copy would let one dead node close the cluster for good. |
| A rack and two more nodes are lost before repair | That is all three copies of some extents. Only more copies would help. |
| Bytes that a forced seal gave up are deleted when their disk returns late | An operator has ordered that loss. Keeping them would [leave live data at two copies](bugs/given-up-deleted.md#limits). |
| Two forced recoveries, or two foundings, know nothing of each other | No fix is possible. The second can read nothing of the first, and each takes an operator's word that the rest is gone. |
| A promotion loses the writes after the Last Sync Time, and the old primary takes writes until the sites meet | That is what asynchronous replication means. The old primary cannot tell a promotion from a cut link, during which it must go on. |
| Extents stay at two reachable copies in a cluster that is over nine tenths full | Nothing is lost. The absent node has the third, and removing that node has it made again. |
| An empty mount point is taken for a new disk when `known.json` is lost | No fix is possible, since that is just what a reinstalled machine looks like. The result is one old disk, which the promises cover. |
| Soft-deleted containers get new version IDs in a restore | It is no bug. The ID is the container's generation, which must be new in the cluster that is restored into. Their order and times are kept. |
| IDs repeat after every disk has been put back from snapshots | No fix is possible, since nothing is left that knows what was given out. |
| `node add` gives a name out again from an old description | No data depends on it, and two nodes of one name are reported. |
| Faults whose fixes need a later format stay until `upgrade finalize` | Storing the new form sooner would break the step back to the earlier release. |
