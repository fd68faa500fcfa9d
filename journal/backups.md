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

It once failed, and was right. A backup names the files that it would share, and only then checks that their source is still there. A second backup that read that proposal in between trusted it, while a
prune was about to remove those files. An unfinished backup now counts only for what it has copied itself (`TestABackupDoesNotTrustWhatAnUnfinishedOneShares`). A backup that was pruned by its ID while it was being made also showed a whole manifest for a moment, which another could trust.

We first had it pass through a second pending manifest (0556e1b, whose test shows the loss). A review found that worse. A directory's listing can miss a manifest that is being replaced, and with two replacements
both of an ordinary prune's listings could. So `--id` now simply refuses an unfinished backup that no complete one has overtaken. 
That only narrowed the gap. It is closed now that completing a backup writes a mark which names no files: see [the bug](bugs/prune.md).

## One way to store a file

Files are sealed with AES-GCM even without a key. That leaves one code path, and gives a plain backup the same checks against renamed, cut and reordered files.

## The check

`TestBackupsTakenDuringFaultsAgreeWithTheHistory` restores backups that a kill, a pause or a cut interrupted. It adds what they hold to the history, as reads that lasted as long as the backup did, and the
usual search for a linearization does the rest. With those times shifted by 2 s, five of the checks fail.

## Speed

[The figures](../docs/operations/backups.md#how-fast) include an extrapolation to 300 TB. A backup outruns one writer to the same disk, since its files are written side by side. A restore makes 168 MB/s into three copies, which is 1.5 times what one writer
puts there. We do not know why the idle backup was 1,731 MB/s once and 709 the other time: the machines differed.

Under load the p99 at first rose by more than the quarter that we aim for in three backups of six, and by 48% at worst. We blamed the copying, and meant to put it under the disk's scheduler. A table of each second's p99 said otherwise:

| at 50,000 requests/s, where a second's p99 is usually 8 to 11 ms | ms |
| --- | --- |
| the second in which the snapshots are taken | 34; 27 |
| while extents are copied | 7 to 16 |
| while the benchmark removed its last backup, which it did inside the timed part | 20 to 28, for 3 s |

Those runs had timed only a backup's first 7 s, which had both. Their 200 to 400 MB/s were probably made mostly after the load had ended.

A snapshot made every range roll its log and flush in the same second. Ranges already have a moment each in a period of 10 s, which keeps their own flushes apart. **A snapshot now waits for that moment,** so it mostly replaces a flush that was due. The wait shrinks with what the server has to flush, so a quiet cluster has none to speak of. Three runs then gave 1.03, 0.92 and 1.06.

The copying keeps its rule of resting 31 times as long as it works, since no disk's scheduler can see a place that is across a network. Resting 15 times as long made 102 and 136 MB/s in place of 60, at 1.03 and 1.19. That is too near the limit.

## Three faults that a review suspected

All were real, and each has a test that failed first.

- `prune --keep` counted a backup that lacked a file, and so could remove the last whole one. It now counts only those whose files are all listed.
- A backup whose last listing failed removed its own manifest. A prune may just have kept that backup in place of all others, which left none. The manifest now stays, and the error says to verify it.
- A restore parks a row for each chunk of a large blob. Deleting more of those than one command may write dropped the rest silently, after deleting the row whose expiry would have cleared them. That row now goes last.

## Measured speed

Ten nodes ran on one machine of 32 cores, with 3,000 depots, and with the place on the disk that they all share. `bin/suite -only backup` takes such measurements.

| three whole backups of 2 GB beside 50,000 requests/s, each on a fresh cluster | | | |
| --- | --- | --- | --- |
| the requests' p99 in the 10 to 12 s before, in ms | 9.2 | 9.7 | 8.2 |
| during the backup | 9.5 | 9.0 | 8.7 |
| one over the other, which should be at most 1.25 | 1.03 | 0.92 | 1.06 |
| in its worst second | 11.3 | 10.0 | 15.6 |
| MB/s | 62 | 59 | 63 |

A fourth was watched only for its first 9 s, in which it takes its snapshots: 1.17 times, and 28 ms in the worst second. **Removing** 2.7 GB from that same disk doubled the p99 for 3 s, so keep the place elsewhere, or prune at a quiet time.

| with an earlier build, one run on each of two such machines | | |
| --- | --- | --- |
| one writer to that disk | 340 MB/s | 360 MB/s |
| a backup of an idle cluster | 709 MB/s | 1,731 MB/s |
| a restore, with its check, to three copies | 168 MB/s | 159 MB/s |
| the next backup after some load copied | 252 of 3,353 MB, 46 of them compaction's | 1,013 of 4,003 MB, 713 of them compaction's |

**An extrapolation, not a measurement.** Nothing above 4 GB has been backed up, and data of that size is read from memory. A backup under load is paced by each node, and made 6 MB/s on each. A restore was held to 168 MB/s by the machine's disk.

| 300 TB | on 600 machines with a node each, if it scales perfectly |
| --- | --- |
| a first backup, under load | 23 hours |
| a restore | 50 minutes |

Expect the place to be the limit instead. Over one link of 10 Gbit/s a first backup takes 2.8 days, and a restore twice that, since it reads everything once to check it. Over 100 Gbit/s the link would allow 7 and 13 hours.
