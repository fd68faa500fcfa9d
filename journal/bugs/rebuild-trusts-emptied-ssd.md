# rebuild-trusts-emptied-ssd: a rebuild went back in time without asking

## How it showed

An independent test of hard disks paused one node of four, and wrote blobs. The other three then lost their SSDs and kept their hard disks, and the coordinators lost theirs.
`coordinator rebuild` installed the paused node's metadata, which was one change behind, and did not ask for `--accept-data-loss`. With a failed hard disk in two racks it asked, though nothing could be lost.

## Cause

A node counted as read in full if any of its disks remembered a manager, and none had failed. A hard disk remembers one, and never holds the mirror.
A second SSD vouched for an emptied one in the same way. A disk that was replaced while its node ran even took the others' memory over.

## Fix

Only the disks that take the mirror count, and each of them must have been addressed by a manager itself. A hard disk counts if it has a part of the mirror, since it may have changed its class.
A new disk still refuses the managers that its node's others do, but does not store their epoch as its own.

## Tests

`TestNoOtherDiskVouchesForOneThatHasBeenEmptied` and `TestAFailedHardDiskHidesNoneOfTheMirror`.

## Cost

A node that was given another SSD while no coordinator led counts as unread, since that cannot be told from a replacement. Take the disk off its list for the rebuild.

## Limits

The node and the command must both be of this release. A disk that has been taken off a node's list is not missed.
