# long-rename-enters-new-directory: a long rename lands in the successor of a directory that had no mark

## How it showed

An independent test of [the fix for deleted directories](long-rename-revives-directory.md) deleted a rename's destination 11.5 s into it, and created it anew. The first directory existed only as a prefix. The rename got 201, and the new directory had the file, in nine runs of nine.

## Cause

The last step compares the parent's time of creation with the one that it first saw. A directory without a mark has none.

## Fix

However a directory goes, every blob that it held goes too. So before its life is first prolonged, the rename notes [some anchors](../../internal/frontend/datalake/same_parent.go): the directory's mark, or else the names and times of creation of its first 256 blobs.
Its last step, which holds the directory's lock, needs one of them to remain. Each later prolongation takes new anchors if an old one remains and no walk is under way, so a directory may turn all its files over.

| option | why not |
| --- | --- |
| Refuse whenever the parent has gained a mark. | It misses a successor that has none either. |
| Mark the parent before the first step. | A refused rename would leave that mark, and a signature for one file may make none. |
| Leave a note on each directory above, which a delete or a rename removes. | It is a new stored row that 0.9.0 would not remove, and it misses a directory that goes with its last file. |
| Look for any blob that is older than the request. | It compares the clocks of two ranges. |

## Tests

`TestARenameInStepsEntersNoSuccessorOfAnUnmarkedDirectory` ends the directory in four ways and makes it anew in three, midway and during the last part. All 24 cases failed before.
`TestARenameInStepsEntersAnUnmarkedDirectoryThatHasLasted` has changes that must not stop the rename.

## Cost

A rename that has lasted 3 s looks at its directory every 3 s. It gets 503 needlessly if a directory without a mark lasts, but all its anchors are deleted or renamed over within one such interval. Nothing is stored or sent anew.
