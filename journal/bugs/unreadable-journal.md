# unreadable-journal: a journal segment that could not be opened at one start was deleted

## How it showed

The storage nodes were run once as root, and then as their own user. Within seconds each had deleted the segments that it was not allowed to read.
Mending the owner came too late: 352 of 400 acknowledged blobs were gone. One passing `EIO` did the same to one node.

## Cause

`disk.IsFault` was taken to mean that the bytes were lost, when it only means that the disk did not give them.

- A segment that could not be opened was released, and one that failed a read was given up from there on.
- A read that failed once, at a batch's header, was repeated unseen, and the batch was skipped as if it had never been written.
- A replica whose file could not be looked up, opened or read was *noted* as damaged, so it had no say in a seal ever again.
- A spill that could not read the journal wrote zeros to the file, and released the segment.

## Fix

A disk whose journal cannot be read in full is opened as a failed one. It names the file, supplies the copies that it can, and notes and removes nothing.

A replica that cannot be read counts as damaged for that run only. Only what is certain is noted: a bad checksum, a short file, a gap, a failed write.

A spill leaves what it cannot read in the journal, until it can be read or the replica has been replaced. If the journal fills up first, the disk has failed.

## Tests

In `internal/stream/extent`: `TestFileThatCannotBeReadAtOneStartIsWholeAtTheNext`, `TestDiskWithAnUnreadJournalIsLeftAsItIsAndSuppliesItsCopies`,
`TestFailedReadOfARunningNodeLosesNothing` and `TestJournalThatFillsBehindUnreadablePiecesFailsTheDisk`.
`TestFileOfUnknownSizeIsNotTakenForEmpty` used to require that a disk with an unreadable segment goes on taking writes, and now requires that it does not.

## Cost

Availability: one unreadable segment at a start takes the whole disk out of service, and not only its logs, until `node.toml` is touched or the node restarts. If the sector stays bad, the disk must be replaced.

## Tried and failed

Nothing. Going on writing beside the unread segment was thought through and dropped: nobody knows which replicas it concerns, so nothing says when it and all later segments may be released.

## Attempts to break it

Every use of `disk.IsFault` was read, and none deletes or notes anything. Power cuts over disks with a volatile cache (12 cuts, 102,000 acknowledged writes) lost nothing.

Together with a full stop of the coordinators, unreadable journals left the cluster waiting even after they were mended. That is told and mended in [mirror-behind](mirror-behind.md).
