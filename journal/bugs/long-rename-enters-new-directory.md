# long-rename-enters-new-directory: a long rename lands in the successor of a directory that had no mark

## How it showed

An independent test of [the fix for deleted directories](long-rename-revives-directory.md) deleted a rename's destination 11.5 s into it, and created it anew. The first directory existed only as a prefix. The rename got 201, and the new directory had the file, in nine runs of nine.

## Cause

The last step compares the parent's time of creation with the one that it first saw. A directory without a mark has none.

## What is left

It was found too late for a fix to be tested. Refusing whenever the parent has gained a mark would miss a successor that has none either. Marking the parent before the first step would close it, but a refused rename would then leave that mark, and a signature for one file may make none.

## Tests

`TestARenameInStepsEntersNoSuccessorOfAnUnmarkedDirectory` is expected to fail.
