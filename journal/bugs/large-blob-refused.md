# large-blob-refused: blocks that had all been accepted could not be committed

## How it showed

Put Block List got `409 BlobTooFragmented` beyond about 806 GiB in blocks of 100 MiB. A block of 4 MiB that had come slowly, beside 400 other slow uploads, could be committed only 22,167 times, which is 87 GiB.

## Cause

One command wrote every piece, and may store 8 MiB. A piece has at most 4 MiB, and a crowded front-end cuts smaller ones.

## Fix

From format 9 such a commit [goes in steps](../large-blobs.md), and so do the block list, a copy and a download. A snapshot shares the blob's rows.

## Tests

The tests that have `VeryManyPieces` in their names commit, list, download, copy, import, snapshot, restore and replicate blobs of over 262,144 pieces, and commit one across an upgrade. `TestTheStepsOfACommitMayBeRepeatedAndOvertaken` loses answers, and replaces a block halfway.
On real nodes, 20,000 blocks of 100 MiB were committed and read back, and so were 50,000 of the crowded block. Each list repeated one block.

## A block that a restore had shortened

Reading this code raised a suspicion, which was right. A restore by 0.8.0 dropped lost pieces from the row of an uncommitted block too.
One that lacked a piece in its middle was committed with a gap, which then failed to read. One that lacked its first piece, and so its ID, was joined to the block before it by a rename.
[short-block](short-block.md) says what became of both, and of one that lacks only its end.
