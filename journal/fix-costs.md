# What the fixes since 4ec3250f cost

Each bug's file has its own cost. This table has those that a user could notice.

| Fixes | Speed | Availability | Formats |
| --- | --- | --- | --- |
| [Overdue writes](bugs/overdue-write.md) | Every write takes one more round trip. | Nothing changes. | None changes. |
| [Renames' claims](bugs/delete-overtakes-rename.md), and [a walk's second pass](bugs/walk-misses-file.md) | A rename waits for one more write, and a walk lists its directory once more. | The rivals of an interrupted rename get 503 for about half a minute, or up to an hour if a lease is in its way. | There is a new kind of row. |
| [Imports' claims](bugs/import-undoes-writes.md) | A client's first write to a key that is being imported visits all the ranges of its collection. | An import needs format 8, and its final pass needs every range that it covers. | The catalog's entries have a new field. |
| [Events in backups](bugs/backup-loses-events.md) | Each batch of events takes one more log record. | Events wait while a backup takes its snapshots. | None changes. |
| [Restores into linked accounts](bugs/restore-tears-secondary.md) | A restore is as slow as the link. | It cannot end while the link is down. | None changes. |
| [The states of a link](bugs/unlinked-secondary.md) | `site unlink` takes up to 9 s longer. | An unlinked secondary serves nothing until it is promoted. Reads get 503 for the last 2 s of a failover. | Links have new fields and messages. |
| [Accounts' skews](bugs/site-timers.md), and [the history of offsets](bugs/longer-rule-expires-rows.md) | An uncertain timer ends late. | Shipments wait for the secondary's range that has the link's progress. | Links, accounts and manifests have new fields. |
| [Refusing older builds](bugs/old-command-erases-settings.md) | Each request makes one more comparison. | Commands of earlier releases stop working at finalize. | A connection has a first frame. |
| [Room for coding](bugs/coding-fills-cluster.md) and [for removals](bugs/remove-ignores-racks.md) | A large backlog is coded in several rounds. | A removal that would only just fit may be refused. | None changes. |
| [Memory for coded reads](bugs/coded-reads-memory.md) and [for searches](bugs/fan-out-memory.md) | A small node makes fewer of them at once. | Nothing changes. | None changes. |
| [Doubt in a rebuild](bugs/rebuild-misses-node.md) | Nothing changes. | With one of three racks lost, a rebuild after a full stop needs `--accept-data-loss`. | An answer has a new field. |
| [A backup's halt](bugs/renamed-away.md) | Renames and events wait for a backup's snapshots. | They can wait for minutes, if one of the account's ranges is down or no coordinator leads. | Ranges log the halt. |
| [Notes of withdrawn access](bugs/rules-come-back.md) | Setting access rules, and creating or deleting a container, take more reads. | A forced recovery that loses [a change of membership](bugs/recovery-revives-group.md) ends the account's user delegation keys. | The accounts' range keeps the notes. |
| [Memberships of groups](bugs/delegation-keeps-group.md) | A member's new token may write the account's row. | That request gets 503 while the accounts' range is out of reach. | Accounts have a new field. |
| [Refusals in even time](bugs/account-probe.md) | An anonymous request's refusal takes at least 150 ms. | Nothing changes. | None changes. |
| [Links after a wrong step](bugs/undone-step-stalls-link.md) | A busy account's Last Sync Time is up to 3 s older. | A Last Sync Time that lies in the future is not shown. | It needs format 8. |
| [Emptying a disk](bugs/undrained-disk.md) | Nothing changes. | A drain or a removal waits while another node empties a disk. | It needs format 8. |
| [Reserves for a time with no leader](bugs/no-leader.md), and [the deputy's measure of room](bugs/deputy-misjudges-room.md) | With no leader, one server calls every extent node each 3 s. | With no leader, garbage waits in the extents that a range cannot do without. | The call needs format 8. |
| [Lone tails](bugs/lone-tail-stalls-failover.md) | A takeover from an ailing node can take a second longer. | A write that was never acknowledged is dropped more often. | None changes. |
| [Joins and rebuilds](bugs/forgotten-nodes.md) | Nothing changes. | With two of four or more racks up, no node joins until an operator acts. After a full stop of three racks, one lost node makes a rebuild ask for `--accept-data-loss`. | None changes. |
| [Checks of drains](bugs/drains-at-once-lose-quorum.md) | Nothing changes. | Two drains at the same moment may both be refused. | None changes. |
| [Configured keys](bugs/old-file-revives-key.md), and [links while they differ](bugs/tie-takes-earlier-key.md) | A front-end may store its account's row before it serves. | An earlier key returns only once no front-end has a later one. A link or a planned failover is refused while the front-ends' keys differ. | Accounts have new fields. |
| [Front-ends' memory of withdrawals](bugs/forgotten-withdrawal.md) | A command that withdraws a credential takes up to 2 s longer. | After a forced recovery, earlier public access gets 503 while a front-end is down. | The call needs format 8. |
| [Gaps in run time](bugs/reboot-revives-sync-time.md) | Showing the Last Sync Time takes one more read. | After an outage that was not counted, a secondary shows no Last Sync Time until the link brings the next. | The record of the time has a new field. |
| [What `--discard` deletes](bugs/third-promotion-exposes-primary.md) | Nothing changes. | More sites need `--discard-primary`. | A deposed site keeps its link's secret. |
| [Other names of imported files](bugs/file-loses-alias.md) | An import sends one more request for each block blob. | Nothing changes. | A blob's type has one more bit. |
| [Copies onto themselves](bugs/self-copy-passes-undelete.md) | A copy from outside reads its destination twice. | It gets 503 if its destination changes meanwhile and may be its source. | The command needs format 8. |
| [Unsent bytes of downloads](bugs/slow-downloads-fill-kernel.md) | Four clients got 115 to 190 blobs of 8 MB a second, against 171 to 197 before the limit, on a busy machine. | A large download gets 503 while long transfers have taken a front-end's places. | None changes. |
| [Flushes that requests wait for](bugs/busy-links.md), and [limits of credit](bugs/uneven-credit.md) | Such a flush takes more of a busy link. In the model of credit, five neighbours in 1,000 miss their bound, where two did. | Nothing changes. | None changes. |

## Measurements

Speed was measured only for the fixes together, on one machine with 32 cores and three storage nodes in three racks. The two commits took turns, with three runs each on new clusters.
Each run was `strake bench depots --rate 30000 --duration 15s`, and then `strake bench rows --reads 1 --duration 8s --warmup 2s`. No answer was wrong, and no request failed. These are medians, with the range in brackets.

| | 4ec3250f | 60ea8d72 |
| --- | --- | --- |
| `depots`: a row read's median, ms | 1.38 (1.38 to 1.44) | 1.41 (1.38 to 1.44) |
| a row write's median | 3.71 (3.52 to 3.78) | 4.35 (4.10 to 4.48) |
| p99 of all requests | 9.5 (6.7 to 13.3) | 8.7 (8.1 to 11.8) |
| the servers' CPU a request, µs | 259 (243 to 273) | 261 (248 to 263) |
| `rows`: reads/s | 161,000 (126,000 to 163,000) | 157,000 (147,000 to 160,000) |
| the servers' CPU a request, µs | 102 (98 to 102) | 104 (99 to 105) |

A write's median rose by about 0.6 ms, or a sixth, which fits its extra round trip. The other ranges overlap, so no other difference is established. Both commits met the latency targets of `depots` at this rate in every run.
[The targets that were missed](../docs/performance.md) stay missed, and were not measured again.

### Earlier comparisons

These had the same method, and no wrong answer. The machine's host was unsteady in the first two.

| | 4ec3250f | 6f1c8e60 |
| --- | --- | --- |
| `depots`: a row read's median, ms | 1.60 (1.28 to 3.39) | 1.34 (1.28 to 1.63) |
| a row write's median | 3.90 (3.20 to 14.08) | 3.33 (3.26 to 3.84) |
| p99 of all requests | 68 (6.5 to 78) | 8.5 (6.1 to 885) |
| the servers' CPU a request, µs | 271 (221 to 280) | 228 (218 to 243) |
| `rows`: requests/s | 162,000 (157,000 to 171,000) | 161,000 (156,000 to 165,000) |
| the servers' CPU a request, µs | 93 (91 to 101) | 101 (98 to 107) |

The machine's host was unsteady, and the ranges overlap, so no difference is established. Reads may take about 8% more CPU. 4ec3250f missed the latency targets of `depots` in two runs, and 6f1c8e60 in one, where all requests stopped for 1.4 s for no known cause.

The same was run again at d711be07, where every write takes one more round trip, with `rows --reads 0 --objects 1 --duration 5s --warmup 1s` added. No answer was wrong. The host was unsteady again.

| | 4ec3250f | d711be07 |
| --- | --- | --- |
| `depots`: a row read's median, ms | 1.50 (1.41 to 2.75) | 1.41 (1.38 to 1.63) |
| a row write's median | 3.84 (3.71 to 10.24) | 4.22 (4.22 to 5.12) |
| p99 of all requests | 30 (13 to 111) | 11 (7.6 to 27) |
| the servers' CPU a request, µs | 260 (242 to 330) | 255 (255 to 263) |
| `rows`: reads/s | 133,000 (109,000 to 148,000) | 153,000 (120,000 to 163,000) |
| writes/s to one row | 67,000 (50,000 to 73,000) | 71,000 (47,000 to 74,000) |

In the steadier runs, a write's median rose by about 0.4 ms, or a tenth. 4ec3250f missed the latency targets of `depots` in two runs, and d711be07 in one.
A third comparison, at 83fd6e92, gave these medians of three runs, with those of 4ec3250f first: 3.58 and 4.35 ms for a write, 261 and 280 µs of CPU for a request of `depots`, and 146,000 and 145,000 reads/s. Its ranges were not kept.
