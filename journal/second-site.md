# A second site

## The problem

Strake had only backups, from which 300 TB would take five days to restore. Windows Azure Storage replicates each account to another cluster.

## Options

| design | verdict |
| --- | --- |
| Ship the logs | Logs are hedged across extents, end in doubtful tails, mix accounts, and are dropped at each checkpoint. Not built. |
| Ship checkpoints | It adds nothing to a write, but sends every compaction over the link, and loses minutes of writes. Not built. |
| Put each command's writes in [the outbox](outbox.md) | Chosen. It is per account, lags by seconds, and lets the sites differ in shape. A prototype appended 1.9 times the bytes. |

**Seeding.** The first plan was a backup and a restore with the pump stopped. That needs storage that both sites reach, and an outbox that holds days of writes.
Writing each row again, unchanged, puts the seed in the same order as the clients' writes, and needs neither. Its costs are one more write of every row at the primary,
and that blobs which shared bytes no longer do at the secondary. A change that borrows bytes from a row that has not been seeded is refused, and sent again with its bytes.

**The Last Sync Time** is a row of the account, so it is replicated like the rest. Because it is written every 3 s, a cut link shows in the outbox's age even if the account is idle.

**Catalogs** cannot be copied as they are. The secondary raises its own minimum versions, so its catalog's version is its own, and closures stay at their site.

A lease that stops the primary when it cannot reach the secondary was left out. It would turn an outage of the secondary into one of the account.

## What went wrong

- The secondary at first refused any change from its own future, so that ETags would rise after a promotion. But two new clusters' times differ by more than the link's 40 ms, even on one machine. Each batch ended with
  an entry that was too new, so whole batches failed again and again, and the Last Sync Time fell 42 s behind. No test in virtual time showed it, since those clusters agree too well.
  The secondary now allows 2 s, and a promotion waits as long. That took a planned failover from 0.5 s to 2.5 s.
- A front-end that had not yet heard that its site was a secondary answered a write with 404, from a catalog that was behind. A refusal is a read, so the role is now checked after it too.
- A delete raises the catalog's version when it begins, and its closure stays at the primary. A lookup at the secondary between the two ends was cached for good. Every change to a catalog now raises the version there.
- Faults lost nothing, but an operator's slips did: `link --discard` with the directories swapped deleted the only copy. A link now has a lineage, and repeats its checks once the second site is frozen.
- A promoted site that had been linked elsewhere no longer knew its old primary, which so never froze. It now keeps the old secrets.
- A range's list of pending entries overflowed at 1 MiB into intervals that must be scanned. By arithmetic, a busy range would overflow again during each such scan. Four lists on a server may now take 16 MiB. This was not measured.

## Figures

Two clusters of three nodes shared 8 cores with the generator, with a proxy that added 80 ms between them. The load was `depots`, with 1,000 depots, at 12,000 requests/s. This is one run.

| | measured | target |
| --- | --- | --- |
| age of the Last Sync Time, over 50 s with a split | 1 to 4.5 s | 15 s |
| planned failover, there and back | 2.6 s and 2.4 s | 30 s |
| the primary's cores, linked and then unlinked | 3.44 and 3.28 | |
| the secondary's cores | 1.07 | |

An account that is not replicated pays 123 instructions a request, of 375,000, in the code for sites. Cachegrind counted them over three nodes under `depots`.

## The speed of a seed

A first seed of 1.4 GB under that load had not ended after 30 s, and we suspected a stall. There is none. These are single runs over the same 80 ms, on a busy machine.

| what was seeded | time | rate while it sent |
| --- | --- | --- |
| 3,000 blobs of 300 KB, idle | 12 s | 100 MB/s |
| 20,000 blobs of 16 KB, idle | 11 s | 51 MB/s |
| 200,000 rows of 1 KiB, idle | 16 s | 17 MB/s |
| 1.1 GB of `depots`, under 12,000 requests/s, all on 8 cores | 41 s | 40 MB/s, with the clients' writes |
| 0.8 GB of `depots`, under 8,000 requests/s, on 16 shared cores and in memory | 16 s | 60 MB/s, likewise |

The idle rates are about those of one range, which has one delivery under way at a time: up to 32 MiB of blobs or 2 MiB of rows. Up to 32 intervals are seeded at once. No large cluster has been seeded.

Clients feel a seed. In the last run their p99 rose from about 5 ms to 557 ms at the link, and fell to 35 ms by the seed's end. On 8 cores, which were then nearly all busy, it reached 1.9 s, with some 503s.
The guess was that the seed's own commands were the cause. So commit bab20ead paused after each step, by the square of that step's time. The seed then took 32 s in place of 16, and the p99 still reached 467 ms, so the pauses were removed. The cause is not established.
