# Backups

**Decision.** A backup is a snapshot of each range and copies of the sealed extents that those need. A restore reads the rows out of the copies and writes them afresh. A file is named for the backup that copied it, so pruning needs no lock.

## What to copy

| option | why not |
| --- | --- |
| rows, through the API | Every backup reads all 300 TB to find what is new, and ETags, leases and queue receipts cannot be written back. |
| the managers' state and every extent, logs too | One instant for the whole cluster, but the logs are open and short-lived, and it restores only into the same shape. |
| **a checkpoint of each range, and its extents** | chosen: what is new is known from IDs alone, and no row is decoded |

The price is that rewriting counts as change. Compaction's part is reported, so that an operator can see it. Ranges are not taken at one instant, which Azure does not promise across partition keys either.

Ranges split, merge and move while they are asked, so the command does not collect ranges but covers the key space: each answer fills an interval, and what is left is asked for again.
One pin at the stream manager keeps every extent, since a list of millions would have to be sent before it was known.

## How to restore

Putting the extents back as they are would be quicker, and we began that way on paper. But rows name extents by ID, so the new cluster would have to take over the old IDs, and one table could never be put into a live cluster.
Writing rows afresh serves both cases with one mechanism, and drops the garbage. It fills a hidden generation of each name, and publishes it last. A worker that was given up for lost could wake and put an old row over a client's write, so
all ranges are first told to refuse the restore's writes.

## Pruning beside a backup

We first planned lock files. A lock that a dead process leaves needs a clock to break, and a prune that has only stalled would then wake and delete files that a new backup had just decided to share.
With names that are never used twice, a file that no manifest names can never be wanted again, and any plan to delete it stays right. `TestPruningNeverHarmsABackupThatIsKept` runs two backups and two prunes with random stalls.

## One way to store a file

Files are sealed with AES-GCM even without a key. That leaves one code path, and gives a plain backup the same checks against renamed, cut and reordered files.

## The check

`TestBackupsTakenDuringFaultsAgreeWithTheHistory` restores backups that a kill, a pause or a cut interrupted. It adds what they hold to the history, as reads that lasted as long as the backup did, and the
usual search for a linearization does the rest. With those times shifted by 2 s, five of the checks fail.

## Speed

[The figures](../docs/backups.md#how-fast) are from two runs, and include an extrapolation to 300 TB. A backup outruns one writer to the same disk, since its files are written side by side. A restore makes 168 MB/s into three copies, which is 1.5 times what one writer
puts there. We do not know why the idle backup was 1,731 MB/s once and 709 the other time: the machines differed.

Under load the p99 rose by more than the quarter that we aim for in three backups of six, and by 48% at worst. Each was compared with only 7 s without one in the later run, where those baselines themselves ran from 8.5 to 10.8 ms. The place shares the cluster's
one disk, which it would not in use. We did not try a longer rest between copies.

## Three faults that a review suspected

All were real, and each has a test that failed first.

- `prune --keep` counted a backup that lacked a file, and so could remove the last whole one. It now counts only those whose files are all listed.
- A backup whose last listing failed removed its own manifest. A prune may just have kept that backup in place of all others, which left none. The manifest now stays, and the error says to verify it.
- A restore parks a row for each chunk of a large blob. Deleting more of those than one command may write dropped the rest silently, after deleting the row whose expiry would have cleared them. That row now goes last.
