# rename-race: a rename did not exclude other requests, and a name could become both a file and a directory

## How it showed

With no fault, and two clients. Two renames of one file both got 201. A delete got 202, and the file lived on under its new name. Tags that got 204 were lost, and so were appends that had not been flushed.
One client created the file `x` and another `x/y`, and both succeeded.

## Cause

A rename read its source, copied it, and deleted it if its ETag was the same or it had gone. Tags, tiers and unflushed appends leave the ETag alone. A create checked its parents, wrote, and marked them afterwards.

## Fix

A rename first claims its source, by a row beside the blob's head that every writer looks at. Others wait for up to a second, and then get 503. The final delete needs the claim, which lapses after 10 s and is removed by
whoever then writes, so no clock decides whether a rename succeeded. The copy takes the uncommitted blocks along. A directory's rename or recursive delete claims the directory too, and renews that as it goes.

A create marks its parents first, and no write replaces a blob that it has not seen, so the row of a name decides what it is. Since a directory can be deleted before its new child arrives,
whoever adds a name looks above and beneath it again afterwards, and withdraws with 500 if they clash. A merge of directories stops where a file meets a directory.

## Tests

`race_test.go` in `internal/frontend/datalake` holds one request up ahead of each of its commands in turn, and makes the other meanwhile. The `files` check of `strake chaos` races on files under faults.

## Cost

- A rename takes three writes for each blob, not two. Every write to a blob that exists reads one more row.
- A Data Lake create reads every directory above it twice, and lists beneath a new file. It fails if it cannot mark a parent.
- If a front-end dies during a rename, the sources that it had claimed cannot be written for up to 10 s. Of two recursive deletes of one directory, the second gets 503 until the first has ended.
- Blobs have a new kind of row, and three new commands.

## Tried and failed

We thought of having the loser of two renames remove its copy. That can lose the file if both have one destination, and cannot bring back a file that the copy replaced.

## Attempts to break it

- A file could take the name of an unmarked directory that a rename was bringing. Marking those would have refused a source in which the Blob API has made a name both already. Now each copy is followed by a look
  at the directories between it and the destination, and is withdrawn if one is a file. A survey of the source tells first whether its own names clash, in which case that look is left out.
  `TestNoFileTakesTheNameOfADirectoryThatARenameIsBringing` and `TestARenameKeepsTheShapeOfASourceWhoseNamesClash`.
- A directory's rename, and a rename or a delete of its subdirectory or its destination, both succeeded and divided the files between them. Now the destination is claimed too, and each walk looks for
  claims above and beneath its own before it changes anything. Both may get 503. `TestWalksThatOverlapDoNotDivideADirectory`.
- Properties that were given to an unmarked directory during its rename were acknowledged, and deleted with the source. Such a write now waits for the claim, and may then make the source anew, as an empty directory.
  `TestARenameLosesNoPropertyThatAnUnmarkedDirectoryIsGiven`.

These cost a directory's rename three more writes, and a read for each directory between each file and the destination. There is a new command, which reads a claim.
Files that had only unflushed appends were renamed from range to range amid collections, splits and kills of front-ends, and kept every byte.
