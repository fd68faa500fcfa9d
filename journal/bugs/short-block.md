# short-block: an uncommitted block that a restore by 0.8.0 has shortened commits short

It is open. A restore by 0.8.0 or earlier dropped the lost pieces of an uncommitted block, and reported the blob as incomplete. Reading that code showed what follows.

## A block with a gap

One that lacks its first piece, or one in its middle, shows that in its row. Release 0.9.0 took it for not uploaded.
Two independent tests of upgrades showed what is wrong with that. A list that names the block as `Latest` then takes the committed block with that ID, so the commit gets 201 and the blob has a mixture that no client wrote.

Such a block now stays as [a mark](../../internal/object/blob/broken_block.go). It is not listed, a rename takes it along, and a list that would choose it gets `InvalidBlockList` until it is put again.
`TestABrokenBlockIsNeverPassedOverForTheCommittedOne` checks that, in one command and in steps. Before format 9 a rename cannot store the mark, and leaves the block behind.

## A block that lacks only its end

Take a block of 8 MiB whose second piece was lost, and a whole block of 4 MiB. The two restores leave the same rows. No release stored a block's length, and the list of damaged blobs was only in the restore's state file, which it removes.
So **any rule that refuses the short block refuses some whole ones.**

| option | what it refuses that is whole |
| --- | --- |
| Store the length from now on, and refuse every block that has none. | Every large block that an earlier release has stored and not yet committed. |
| Do that only in ranges where a restore or a second site has been. | The same, in every linked account and in every cluster that has had a restore. |
| Do it only where 0.8.0 has restored. | Little, but it cannot be built. Restores by 0.8.0 and 0.9.0 leave the same fences and the same marks, and neither has a time. |
| Compare the block's age with the cluster's. | Every large block that a sound restore by 0.9.0 has brought. It also misses a restore into an older cluster. |

We built the second, and it never reached a release. The same two tests found that finalizing then dropped confirmed blocks of 0.9.0, as did restoring a sound backup of a linked account. With the fault above, Python's SDK stored mixed content and reported success.
That loses many sound blocks in plain use, to catch one that a failed restore has already named and that expires a week after the blob's last block was put. So the rule was taken out again, with the stored length.

A later look went through 0.8.0's source for any other trace. The row of the blob's stage counts blocks but no bytes, only a block that was appended to a file has a checksum, and a crowded front-end ends a piece at any length from 64 KiB on. So the shape of the last piece says nothing either, and no fix is possible.

`TestAWholeBlockCommitsWhereARestoreOrALinkHasBeen` keeps it out, and `TestABlockThatARestoreHasShortenedIsNotCommitted` is expected to fail.
