# long-commit-overwrites: a write in steps overwrote a much later one

## How it showed

In an independent test of 0.9.0, with syncs of 0.4 s, a client sent a Put Block List of 500,000 pieces and gave up without closing. After 11.5 s it committed another list, and got 201.
The first commit began again, and overwrote that 32 s after it had been sent. A Copy Blob did the same after over a minute. Reading then showed that the rename of a large file could too.

## Cause

A request in steps prolongs its life for as long as its client's machine acknowledges interim answers. That shows only that the connection is open.
Nothing took the place of the ten seconds that keep a small write from undoing a later one.

## Fix

Before a write's life is first prolonged, which is when it is about 3 s old, it takes a [baseline](../../internal/object/blob/baseline.go) of its destination. The owner refuses its last step unless the blob still has that state, and the answer is 503.
The check is in the function that every command calls before it replaces a blob. A life that has ended cannot be prolonged, so the baseline is always taken within the first ten seconds.

The baseline covers the container's generation, the ETag, changes of tags and tier, and the uncommitted blocks. If there is no blob it covers the note of absence that copies from outside already used, so a blob that has come and gone is noticed too.

| option | why not |
| --- | --- |
| Compare the ETag. | It misses tags, blocks that were put, a new container, and a blob that has come and gone. |
| Take the baseline at the first step. | A commit of one second would get 503 for a write beside it, which its small form outlasts. |
| Have every write cancel the blob's transfers. | It adds a scan to every ordinary write. |
| Lock the blob from the first step, so that the write takes its place in time. | One request could keep all others from a blob for minutes, and each read would have to wait too. |

An independent test of this fix found that a file's rename in steps still brought back a directory that had been deleted meanwhile, since the baseline covers only the destination's own rows.
Looking at the directory at each prolongation would have left a window of 3 s. So the last step now holds the directory's lock, and is refused if that has gone or has been made anew.

## Limits

The Blob API has no directories, so a recursive delete does not stop a commit or a copy beneath it whose destination does not exist yet. A directory's rename takes no baseline: as before, it replaces files for as long as its client's connection stays open.
A read writes nothing, and neither does a refused request, such as a delete that gets 404. So neither is sure to stop a write in steps whose connection is still open.
An owner of 0.9.0 neither gives a baseline nor checks one, so the fix holds once the nodes have been upgraded. It needs no finalize.

## Tests

`TestAWriteInStepsUndoesNoWriteThatCameAfterItsTime` tries twelve kinds of later write against a commit, a copy and a rename, both midway and just before the last step.
`TestARenameInStepsBringsNoDirectoryBack` and `TestNoDirectoryIsDeletedJustAheadOfTheLastStepOfARenameIntoIt` take the directory away.
`TestAWriteInStepsOutlastsWhatItDoesNotUndo` has leases, snapshots, early writes, and a destination that is absent for minutes.

## Cost

A write that has lasted 3 s sends one more command every 3 s. It now gets 503 if its destination is written while it is between 3 and 10 s old, where it used to succeed. Shorter requests pay nothing.
