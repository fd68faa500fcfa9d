# hung-disk-at-start: one disk that hung kept its node from starting

## How it showed

A node with several disks did not start while one of them left its calls unanswered. The operator had to take that disk off the list.

## Cause

The node read each disk's label in turn, and then waited for every disk's recovery, without limit.

## Fix

Each disk's label and recovery have a goroutine of their own. Once one disk works, the node starts without those that have left a call unanswered for 5 s, and reports them as failed.
Such a disk cannot be released, since its recovery may yet go on. When that ends it is put into service, as a disk that is added would be.

The label in `data_dir` has the roster, which a node needs before it speaks to anybody. From format 8 on the node keeps a copy beside `node.toml`, and writes that first.
If `data_dir` leaves a call unanswered for 5 s at a start, or its label cannot be read, the node starts from the copy. It cannot know whether the directory holds extents, so it reports it as a failed disk, and nothing else touches it.
If it answers later, its label is checked as at any start, and it is put into service. A `data_dir` that is not mounted is treated alike, if another disk is mounted and none lies within it.
On a node that is also a coordinator the other roles start, and the coordinator has no say until the directory answers.

A node that knows no founding, being new or reinstalled, [opens no disk](#tried-and-failed) while one label hangs or cannot be read. It asks the leader, and takes that founding unless a disk that answers names another. It then starts as any other node does.

## Tests

`TestANodeStartsWithoutADiskThatHangs` and `TestANodeWaitsForItsOnlyDisk`, in `internal/stream/extent`.
For `data_dir`, `TestANodeThatKnowsItsFoundingStartsThoughItsDataDirectoryHangs` and `TestANodeWithOtherDisksStartsThoughItsDataDirectoryIsNotMounted` in `internal/node`, and `TestANodeStartsWithoutADataDirectoryThatHangs` and `TestACoordinatorsOtherRolesStartWithoutADataDirectoryThatHangs` in `test/operations`.
For a node that knows no founding, `TestANodeThatKnowsNoFoundingStartsWithoutAFaultyDisk` there, and `TestANodeWithAHungDiskTakesNoFoundingThatAnotherDiskContradicts` in `internal/node`.

## Cost

A disk that is only very slow at a start counts as failed for a while, so some of its replicas may be copied for nothing.

## Tried and failed

A node that has lost `known.json` asks its disks for its founding. Two ways to spare it the wait for a hung one were tried.

- It went on after 5 s even if no disk had named a founding. With a hung disk and an empty one it then joined another founding, and refused its own disk when that answered.
  That is how [an empty cluster](empty-cluster.md) begins.
- It went on 5 s after any disk had named a founding. That was undone. Nodes in three racks each listed a disk of a cluster that had been given up, and their own disks hung.
  They kept the old founding for good, and refused their own disks even after a restart with those sound. A rebuild asked for `--accept-data-loss`, and a blob was then read with the old cluster's content.
  A node that waits sees both foundings, and refuses to start: `TestANodeTakesNoFoundingFromAStaleDiskWhileItsOwnHangs`, in `internal/node`.

The third way is the one that is now built: open no disk until a leader has named its founding. It keeps stale disks out of a rebuild. It was first rejected, because a new node and a reinstalled one whose only labelled disk hangs
have the same folder, and the same disks that answer. To start the first is to let the second join a wrong founding.

That objection was overrated. A wrong founding arises only by command, and that command refuses while this node is silent, unless the operator names it. The node then does just what it always did if that disk was not mounted instead of hung: it joins, and leaves the disk untouched when it comes back.
A founding that `strake node add` writes into the folder would have told the two apart, but not in Kubernetes, nor for a folder from `strake init`.

## Attempts to break it

A FUSE file system that never answers was mounted over the `data_dir` of a real node, so that every call hung. Without the fix the node had not started after 30 s. With it the node was up in 11 s, took writes and a new disk, and the cluster was healthy once the mount was gone.
That held both with `data_dir` on the list of disks and with it off the list, in one run each.

A disk that answered late, with a replica that had been made again on another disk meanwhile, gave its own up: `TestADiskThatAnswersLateGivesUpWhatWasMadeAgain`.

A label whose reading failed was passed over, so a node took a stale disk's founding for good, as above. A node that knows no founding now refuses to start, and names that label:
`TestANodeTakesNoFoundingWhileOneOfItsLabelsCannotBeRead`, in `internal/node`. It also refuses while one [may not be mounted](empty-cluster.md#fix).

An independent test of maintenance hung a running node's `data_dir` with FUSE at 52c4c11c, replaced a coordinator, restarted the node, and rebuilt the coordinators. The directory then answered. In one run the cluster was healthy 10 s later, and all 2,998 blobs read well. It also found [hung-data-dir-blocks-disks](hung-data-dir-blocks-disks.md).

**Held:** At 04a6f96e an independent test on real processes twice started a node whose `data_dir` was not mounted, and touched `node.toml`. In the one run the node served, left nothing in the mount point, and took the disk back when it was mounted. It also started while a disk that was off its list hung. All 65 blobs were read back.

**Held:** At 2b0e7ce8 an independent test on real processes gave three coordinators all roles. One started while its `data_dir` hung, served reads after 10 s, and stopped in 4 s when told to. All three then started twice with it unmounted, and left nothing in the mount points.
Meanwhile their front-ends served nothing, `coordinator found` was still waiting after 8 s, and a rebuild asked for `--accept-data-loss`. The cluster was healthy 3 s after the mounts, and all 753 blobs were read back. An earlier run had the same outcome, but its probes of those front-ends used the wrong scheme.

## Left

A node that knows no founding, and has a faulty disk, waits until a coordinator leads. So such a node of a cluster that is not founded yet must be named with `strake coordinator found --without`, and a rebuild counts a reinstalled one as down. Both are what that disk's silence calls for.
