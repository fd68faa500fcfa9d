# rename-across-link: a rename went on after `site link`, and a promotion lost its files under both names

## How it showed

"The secondary has all that was acknowledged before the Last Sync Time" (`docs/operations/sites.md`). The reference says to finish renames before `link`, but nothing checks that.

The front-end that was renaming a directory of 4,000 files was killed. `site link` succeeded, and the secondary was seeded. The owner of the new names then lost its link to the secondary, and another front-end finished the rename. After the loss of the primary and a promotion, only 32 files were left under either name.

It was found by an independent test of backups and recoveries, and showed in 2 runs of 2 of a script.
In the control the rename ends before the link is made. That passed 1 run of 1.

## Cause

Only a new request for a rename is refused (`internal/frontend/datalake/service.go`). `FinishRenames` in `resume.go` does not heed the link, and `Link` in `internal/object/site/pair.go` does not look for renames. Copies and deletes cross the link separately.

## Fix

A seed does not end while the account has the record of a rename, nor until all that was written before the last one went has been delivered. A rename that learns of the link only while it stores its record withdraws that, and is refused. One that had begun may go on with its continuations.

A rename of format 6 has no record, and is not waited for.

No seed waits for a rename that a restore brings into an account that is linked already, or for one that has been suspended. So from format 8, whoever finishes a rename in a linked account deletes a file only once no change of its copy waits in the outbox.
One attempt makes the copies, and a later one the deletes. The outbox's watermark cannot decide this, since an entry's stamp is later than its write's timestamp.

## Tests

`TestASeedEndsOnlyAfterTheAccountsRenames`, in `internal/object/site`, and `TestARestoredRenameDeletesNoFileWhoseCopyTheOtherSiteLacks`, in `test/sites`.

## Cost

A seed may wait for an interrupted rename, for up to an hour if a lease is in its way. The leader's log says so.
In a linked account, the files of such a rename have both names for about 15 s, or for as long as the link is down.

## Attempts to break it

In one independent run on real processes at 8517c60a, an account was linked while a lease held up a rename. The seed waited, and the last move's events named `RenameFile`. A backup with that rename was then restored under another name. The secondary's first listing had all 608 blobs, and both sites agreed once that rename had been finished too.

**Held:** in one independent run on two real sites at 2b0e7ce8, the leases that had suspended three renames were released with the secondary down. The first one's file kept both names for the 35 s of that outage, and had only the new one at both sites afterwards. A planned failover came between the copy and the delete of the other two. The new primary finished one, and left the file of the other, whose copy a client had deleted, at its old name. No promotion came between a copy and its delete.
