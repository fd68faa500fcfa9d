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
Both now count as not uploaded, which `TestAnUncommittedBlockThatLacksAPieceIsNotCommittedOrMoved` checks.

### One that lacks only its last pieces

This one still committed short, and we first left it so, because its row cannot tell. Take a block of 8 MiB whose second piece was lost, and a whole block of 4 MiB in a backup that had lost other bytes.
The two restores leave the same rows. The list of damaged blobs was only in the restore's state file, which it removes, and no row has the time of the restore. So **any rule that refuses the short block refuses some whole ones**, and the choice is how few.

| option | what it refuses that is whole |
| --- | --- |
| Refuse every block that has no stored length. | Every large block that 0.8.0 has stored and not yet committed, in any cluster. |
| Compare the block's age with the cluster's. | Nothing, but it misses a restore into an older cluster, and one of a single container. |
| **Refuse it only where a restore or a second site has been, and only from format 9.** | Large blocks that 0.8.0 stored in such a range, if they are still uncommitted at finalize. |

A restore's fence is a minimum version, which ranges keep for good through splits and merges. A promoted secondary lacks its primary's fences, so a term above the first counts too. That takes in every account that 0.8.0 has linked, since its links begin at term 2, which is also the term of an earlier release's promoted site.
A block now stores its length, in a field that only a file's appends used, and that 0.8.0 keeps. A block whose last piece has under 64 KiB needs none, since no release has cut a piece so short. An append needs none either, because its flush names the file's length.
The first version also refused the blocks of every sound backup of 0.8.0, which `TestBackupsOfAReleaseAreRestoredAndContinued` commits. A backup has its ranges' fences, so a restore now gives a block its length if there were none.
A refused block counts as not uploaded: Get Block List leaves it out, a rename leaves it behind, and the commit gets `InvalidBlockList`. `TestABlockThatARestoreMayHaveShortenedIsNotCommitted` has the cases. On real nodes, a block that 0.8.0 had restored was refused after finalize, and one that had been put since the upgrade was committed.

The rule waits for format 9 because owners of 0.8.0 store blocks without a length during an upgrade, and would commit a short one anyway.
