# Verdicts at format 8

An independent check listed 239 promises of the brief and the manual at 4ec3250f, and held a246c4dd against them. A second one repeated a part of that at e58a640f, and added checks of its own.
These verdicts are about e58a640f, where 212 promises count as kept, 25 as broken, and 2 were not checked. [The known issues](../docs/known-issues.md) say what is open today.

*Kept* means only that the runs named tried the promise, or the part that is named, and did not break it. Many rest on one short run.
An issue that was open at e58a640f counts as a broken promise, and so does a narrower case that the known issues admit. Each row says what its verdict rests on.

| rests on | meaning | kept | broken |
| --- | --- | --- | --- |
| e58a640f | The second check's runs. | 76 | 3 |
| both | The recorder's part was repeated at e58a640f. The rest of the evidence is from a246c4dd. | 16 | 0 |
| a246c4dd or d144e7a3 | **Only the earlier runs.** They were not repeated, though 96 commits lie between a246c4dd and e58a640f. | 120 | 1 |
| no run | An open issue that the second check did not try to show. The row says what else passed. | 0 | 21 |

## The runs at e58a640f

All ran the unchanged program as separate processes, on one shared machine of 32 cores, at load averages of about 25 to 95.

*The recorder* shares no code with Strake. It sends about 1,000 requests a second through 130 s of faults, while ranges split, merge and move, and then judges the record. The tables name its plans and checks. The steps `chaos` run `strake chaos`.
Each step ran once. Gaps are not counted during `havoc`, a rebuild or a kill of all nodes, with two racks or full disks, or while a storage node fails with no leader.

| plan and seed | attempts | longest gap that counts | result |
| --- | --- | --- | --- |
| `stall` 730000 | 166,356 | 0.6 s | passed |
| `havoc` 730001 | 104,279 | 0.2 s | passed |
| `rebuild` 730002 | 162,057 | 0.1 s | passed |
| `ops` 730003 | 176,587 | 1.3 s | passed |
| `clocks` 730004 | 157,101 | 1.5 s | passed |
| `cold` 730005 | 220,608 | 1.2 s | passed |
| `chaos` 730006 | 104,510 | 1.4 s | passed |
| `chaos` 730007 | 88,176 | 5.6 s | passed |
| `chaos` 730008 | 91,239 | 4.2 s | passed |
| `chaos` 730009 | 96,183 | 8.5 s | passed |
| `crash` 730010 | 173,917 | 1.4 s | passed |
| `journal` 730011 | 290,630 | 1.3 s | passed |
| `leaderless` 730012 | 132,697 | 1.2 s | passed |
| `links` 730013 | 156,734 | 13.7 s | [failed](#failed-runs) |
| `disks` 730014 | 154,876 | 1.7 s | passed |
| `two-racks` 730015 | 169,171 | 0.8 s | passed |
| `havoc` 730016 | 129,070 | 1.5 s | passed |
| `havoc` 730017 | 182,355 | 0.2 s | passed |
| `havoc` 730018 | 187,671 | 0.3 s | passed |
| `crash` 730019 | 147,144 | 1.7 s | passed |

Eleven scripted steps also ran once, and all passed: `idle-then-rack`, three of `one-wrong-clock`, two of `log-that-blocks`, two of `frozen-disk`, `remove-dead-node`, `delete-that-failed` and `lapsed-lease-read`.

**Power cuts** were emulated. Each node's data was on an ext4 image, which was shut down without a flush. That loses the kernel's cache, but not a drive's, and it spared the files beside `node.toml`.
One script cut all nodes eight times, in six of them just after a write that was in doubt had been read, and searched the disks for each write's bytes. The recorder also ran with every kill a power cut: `crash` 730101, `havoc` 730102 on seven racks, `rebuild` 730103 and `journal` 730104. All four passed.

Fourteen scripts that had shown bugs ran once each, and all passed. The other evidence comes from new scripts, most of which ran once.

### Failed runs

- `links` with seed 730013 failed `gap`, and became [lone-tail-stalls-failover](bugs/lone-tail-stalls-failover.md), which lists the runs that followed.
- The check of O10 failed with no leader, and became [deputy-misjudges-room](bugs/deputy-misjudges-room.md). Its first run had ended before the disks were nearly full.
- B15's wait of 11.3 s came at a load average of about 50, and was not examined.
- Two runs of N11's check and one of S7's could not set their cases up, by their own mistakes. The first of U4's passed without renaming anything. They passed once mended.

## The earlier runs, at a246c4dd

The same 31 steps ran with seeds from 630000, and 30 passed. The other evidence came from short scripts, of which three need a description.

- **The flood** ran three times. Four nodes of 128 MiB shared one processor, and 3,000 clients wrote rows of 30 kB, for 25 s to one key and 25 s to many.
- **Paused clocks** were emulated. One node ran under QEMU's user mode, was stopped ten times for 0.7 to 14 s, and had that time taken off all its clocks. In five of the pauses no coordinator ran.
- **Forced recoveries** ran twelve times, under one ordered writer of rows, blobs and messages. Seven needed a forced seal, and in four of those no earlier write was left, so that they could show no mixture.

### Earlier failed runs

- `chaos` with seed 630009 passed all its checks, but its step fails on any panic in a log. Etcd panicked on a coordinator whose disk was being made to lie, as [etcd-exit](bugs/etcd-exit.md) describes. Its gap of 14.5 s came while one of three racks could not sync.
- The first of ten runs with two branches failed one check, that the other branch's nodes log their refusal and keep all their files. They did stay down, and no write was lost. That run did not record which part failed, and seven later ones passed. **Its cause is unknown.**
- The other two of those ten did not reach their case. After the first recovery, a front-end did not serve for 90 s in one, and `strake status` took over 120 s in the other. The machine was then out of memory, at a load average of up to 170.
- Three forced recoveries failed a check that wanted every write from before the survivor's copy. They had needed a forced seal, which may give those up, so the check now excuses that.
- Four runs of a forgotten conversion could not read their blobs, as one other extent was lost. In the two that were examined the fragments had been adopted, and the range stayed closed. The manual allows that after a checkpoint, but the extent was not identified. A fifth run let the range idle for 100 s before the survivor's copy, and passed.
- One check of T5 got 200 two seconds after the doubt was reported. It now waits for the front-ends.
- The first runs of the flood and of slow transfers failed, and became [flood-passes-budget](bugs/flood-passes-budget.md) and [slow-crowd-refuses-small](bugs/slow-crowd-refuses-small.md).
- Checks of D11, F7, I6, M3, N3, S8, S16 and U6 failed or crashed by their own mistakes, such as a label with a wrong checksum. They passed once mended, and that of S8 lost its case of a line feed.

## Promises beyond the list

The manual at e58a640f also promises these things, which it did not at 4ec3250f. They have no verdicts.

- **[Guarantees](../docs/guarantees.md):** An owner hears two other racks before each write, so E12 covers a whole range. A wrong wall clock can only have a write refused. A rename's 500 waits until its record is 2.5 s old.
- **[Maintenance](../docs/operations/maintain.md):** A running node empties a disk that is taken off its list. N3's check tried that.
- **[Recovery](../docs/reference/recovery.md):** Withdrawn keys, grants, issuers, copy sources, policies and public access are withdrawn again after a forced recovery; S3 and S4 tried two of those. Later writes are safe at once, unless the command names unfenced nodes. A rebuild asks before it relies on two racks of which one has restarted.
- **[Backups](../docs/reference/backups.md):** A backup's events match its changes. A restore finishes an unfinished rename, which two open bugs broke. It names blobs that had lost bytes, and `prune` keeps the last backup from before that loss. Restored snapshots share their bytes. At a primary, names appear only once the secondary has their rows.
- **[Import](../docs/reference/import.md):** No pass undoes a client's change, and passes may overlap. M4 to M6 tried a part of that.
- **[Data Lake](../docs/reference/data-lake.md):** An interrupted rename keeps its source from other requests, and is finished over a quota. Deleting its destination cancels it.
- **[Events](../docs/reference/events.md):** No segment of the feed before `lastConsumable` gains a file, and `--keep` leaves the newest. Snapshots and versions have events of their own.
- **[Sites](../docs/reference/sites.md):** The Last Sync Time waits for events. `unlink` and `promote` tell the other site. `link --discard` spares the last primary, and `link` replaces the secret. A command that does not fit the states changes nothing. A secondary has its primary's run time.
- **[Access](../docs/operations/access.md):** A token that lacks a group takes that group's roles from its holder's delegation keys.

## B: The brief

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| B1 | A success is on three racks | kept | Recorded: `replicas`, `two-racks`. After power cuts, each write's bytes were on three racks' disks. | e58a640f |
| B2 | It survives any crash | kept | Recorded: read-backs after kills and power cuts of any or all nodes. | e58a640f |
| B3 | It survives a lost rack | kept | Recorded: plans `crash`, `cold`, `journal`, `two-racks`. | e58a640f |
| B4 | Each object is linearizable | kept | Recorded: `rows`, `blobs`, `pages`, `leases`, `queues`, `names`; and as C12. | e58a640f |
| B5 | Each batch is linearizable | kept | Recorded: `rows`. | e58a640f |
| B6 | Reads show the latest state | kept | Recorded: `rows`, `blobs`, `pages`, `cold`. | e58a640f |
| B7 | Conditional updates lose nothing | kept | Recorded: `rows`, `blobs`. | e58a640f |
| B8 | One server changes a range | kept | Recorded: `range-map`, `rows`. | e58a640f |
| B9 | A stale owner's writes are rejected | kept | Recorded: `life`, `rows`, with stalls and cuts. | e58a640f |
| B10 | A message is delivered at least once | kept | Recorded: `queues`. | e58a640f |
| B11 | It is hidden for its timeout | kept | Recorded: `queues`, to 0.5 s. | e58a640f |
| B12 | It reappears unless deleted | kept | Recorded: `queues`. | e58a640f |
| B13 | A range refuses for at most 10 s | **broken** | This check found [lone-tail-stalls-failover](bugs/lone-tail-stalls-failover.md). Open: [patient-leader](bugs/patient-leader.md), [narrowed-split](bugs/narrowed-split.md), [busy-links](bugs/busy-links.md). | e58a640f |
| B14 | No wrong answer as ranges change | kept | Recorded: `rows`, `blobs`, `queues`, beside splits, merges and moves. | e58a640f |
| B15 | A surge of 60,000 requests/s is split | not checked | It needs many machines. At a tenth of that rate, ranges split and moved, and none of 750,000 requests failed or was wrong. That saturated five nodes, and the longest wait was 11.3 s. |  |
| B16 | A stalled server's appends are fenced | kept | Recorded: plan `stall`. | e58a640f |
| B17 | Repair agrees on lengths under writes | kept | Recorded: `replicas` after lost racks, at a small size. | e58a640f |
| B18 | 600 servers, 300 TB, 150,000 requests/s | not checked | It needs many machines. No part of it was tried. |  |

## D: Durability

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| D1 | A second rack may go after repair | kept | Recorded: step `idle-then-rack`, plan `cold`. | e58a640f |
| D2 | Checksums run end to end | kept | Recorded: plan `disks`; `strake chaos` with lying disks. | e58a640f |
| D3 | Snapshots and copies outlive their source | kept | Recorded: `copies`; `strake chaos` with versions. | e58a640f |
| D4 | A download keeps its extents | kept | A deleted blob of 64 MiB was read over a minute, cut off from the coordinators. | a246c4dd |
| D5 | An uncertain seal waits for an operator | kept | With one old replica left, `seal-waiting` showed and reads got 503. | a246c4dd |
| D6 | Seals are safe with one old disk | kept | Recorded: plan `disks`; `strake chaos` with old disks. | both |
| D7 | A missing record deletes nothing | kept | After a forced recovery, 50 extents and fragments from after the survivor's copy were all there minutes later. | a246c4dd |
| D8 | Only unused extents are deleted | kept | Recorded: nothing was missing after collections. | e58a640f |
| D9 | No answer rests on an undurable write | kept | After eight power cuts, all 1,914 writes that had been acknowledged or read were on three racks' disks. Of those, 24 had been read but never acknowledged. | e58a640f |
| D10 | Repair starts by itself | kept | Recorded: `nodes`; its times were not checked. | e58a640f |
| D11 | Missing replicas are found in ten minutes | kept | A removed file was back after 21 s; the scrub was not checked. | a246c4dd |
| D12 | `verify` finds and repairs damage | kept | Six overwritten bytes were found and repaired; resuming was not tried. | a246c4dd |
| D13 | A foreign disk is refused untouched | kept | Another node's disk; other clusters and foundings were not tried. | a246c4dd |
| D14 | Empty disks begin no empty cluster | kept | 503 before `found`, and with emptied coordinators; a second `found` changed no epoch. | a246c4dd |

## C: Consistency

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| C1 | Any 4xx is true at one instant | kept | Recorded: refusals of rows, blobs, queues and names; `fresh-signature`. | e58a640f |
| C2 | No pause makes a read stale | kept | Recorded: `rows`, `blobs`; three reads at an owner that woke with paused clocks. | both |
| C3 | Ranges cover all keys once | kept | Recorded: `range-map` of `strake chaos`. | e58a640f |
| C4 | ETags and timestamps never go back | kept | Recorded: `etags`, `etags-rise`; receipts were not compared. | e58a640f |
| C5 | A page is a snapshot | kept | Recorded: `rows`, for tables only. | e58a640f |
| C6 | Listings miss and repeat nothing | kept | Recorded: `listings`. Eighty paged walks by both APIs under kills, with delimiters and empty segments, were exact; versions were not listed. The script of [unlisted-names](bugs/unlisted-names.md) passed. | e58a640f |
| C7 | Searches by tags are never stale | kept | Recorded: `listings`, `blobs`. | e58a640f |
| C8 | A deleted name is gone, and free | kept | Recorded: `names`. | e58a640f |
| C9 | A lease has one holder, and ends | kept | Recorded: `leases`, `lease-state`. | e58a640f |
| C10 | An append lands once | kept | Recorded: `appends`. | e58a640f |
| C11 | Page writes are whole | kept | Recorded: `pages`. | e58a640f |
| C12 | Copies are complete, and undo no write | kept | Under kills, 1,542 copies of blobs of three types onto themselves undid none of 2,859 writes. The script of [listed-self-copy](bugs/listed-self-copy.md) passed. | e58a640f |

## E: Errors and the life of a write

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| E1 | A 4xx was not applied | kept | Recorded: `outcomes`. | e58a640f |
| E2 | A 503 was not applied | kept | Recorded: `outcomes`, `answers`; the flood. | both |
| E3 | A 500 is applied at most once | kept | Recorded: `etags`, `appends`, `queues`. | e58a640f |
| E4 | Failures get only the listed answers | kept | Recorded: `answers`; the flood. | both |
| E5 | Each answer is its request's | kept | Recorded: `pipeline`. | e58a640f |
| E6 | A write lives for at most 10 s | kept | Recorded: `life`; four writes to a front-end with paused clocks got 503. | both |
| E7 | A hang-up withdraws a write | kept | Recorded: `life`; eight hang-ups while the owner's clocks were paused. | both |
| E8 | None lands 10 s after a close | kept | Recorded: `life`; no client's link was delayed. | e58a640f |
| E9 | A 500 has taken its place or never will | kept | Recorded: `life`; three 500s while the owner's clocks were paused. | both |
| E10 | So has the delete of a name | kept | Recorded: `names-life`, step `delete-that-failed`. | e58a640f |
| E11 | A failover is no reason for a 500 | kept | 10,795 writes through three killed owners all got 204. | a246c4dd |
| E12 | A paused machine's overdue write comes first | kept | None followed a later write, in six pauses of 9 to 14 s with clocks; the count of such writes was not checked. | a246c4dd |
| E13 | What was applied is not refused | kept | No refused write of the flood showed afterwards; the part on 403 was not checked. | a246c4dd |

## A: Availability

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| A1 | At most 10 s with three racks up | **broken** | This check found [lone-tail-stalls-failover](bugs/lone-tail-stalls-failover.md). Open: [patient-leader](bugs/patient-leader.md), [small-quorum](bugs/small-quorum.md), [busy-links](bugs/busy-links.md). | e58a640f |
| A2 | One cut link of three stops no range | kept | Each link was cut for 16 s, and the longest wait was 2.1 s. | a246c4dd |
| A3 | Quiet keys are read with two racks | kept | One read after the owner's node was killed. | a246c4dd |
| A4 | A small request is answered in 10 s | kept | Recorded: `answer-time`, which excuses a frozen front-end; at most 9.7 s in the flood. | both |
| A5 | A node rejoins without help | **broken** | Open: [hung-disk-at-start](bugs/hung-disk-at-start.md). The recorder's `nodes` passed. | no run |
| A6 | Maintenance fails no request | **broken** | Open: the rest of [removals-take-both-front-ends](bugs/removals-take-both-front-ends.md). Restarts, an addition and a removal failed none of 5,458 writes. The script of [last-live-front-end](bugs/last-live-front-end.md) passed. | no run |
| A7 | Ranges serve without coordinators | **broken** | Open: [no-leader](bugs/no-leader.md). The plan `leaderless` passed, and so did K11. | no run |
| A8 | Front-ends outlive the accounts' range | kept | No write failed in 45 s without it or a leader. | a246c4dd |
| A9 | A front-end gets round a cut link | kept | Recorded: plan `links`; as A2, at every front-end. | both |
| A10 | An unreachable owner loses its ranges | kept | Recorded: plan `links`, with busy owners only. | e58a640f |
| A11 | A slow node is reported and relieved | **broken** | Open: [excused-owner](bugs/excused-owner.md). At a246c4dd, an owner behind a delay of 0.3 s was relieved in 2 s. | no run |
| A12 | Overload is not taken for failure | **broken** | Open: [failovers with no fault](full-size.md) on 600 nodes, and the rest of [needless-move](bugs/needless-move.md). Every node stayed `up` in B15's surge; narrow links were not tried. | no run |
| A13 | An unheard node keeps its replicas at first | kept | After 25 s it still had 16 of 30, which is a weak check. | a246c4dd |
| A14 | A bad disk is noticed, and left out | **broken** | Open: [hung-disk-at-start](bugs/hung-disk-at-start.md). The steps `frozen-disk` passed. | no run |

## O: Overload and space

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| O1 | The heaviest is shed first | **broken** | Open: [uneven-credit](bugs/uneven-credit.md). At a246c4dd, in the flood another account got no error, and waited at most 2.0 s. | no run |
| O2 | An overloaded range is split | **broken** | Open: [narrowed-split](bugs/narrowed-split.md). B15's surge was split. | no run |
| O3 | Short processors delay no heartbeat | kept | The flood caused splits, and no failover. | a246c4dd |
| O4 | Slow transfers delay no small request | kept | Beside 3,000 slow uploads and 1,000 slow downloads, a node of 400 MiB served all 135 small requests within 0.08 s. The script of [slow-crowd-refuses-small](bugs/slow-crowd-refuses-small.md) passed. | e58a640f |
| O5 | Memory stays within the budget | **broken** | The earlier check found [flood-passes-budget](bugs/flood-passes-budget.md), which is still open. So is [collector-memory](bugs/collector-memory.md). | d144e7a3 |
| O6 | Large answers take at most twice that | kept | 600 clients took a node of 256 MiB to 243; large batches were not tried. | a246c4dd |
| O7 | Overwrites take bounded disk | **broken** | Open: [kept-garbage](bugs/kept-garbage.md). At a246c4dd, plain overwrites took 943 MiB of the 978 allowed. | no run |
| O8 | A full cluster reads and deletes | **broken** | Open: [full-cluster](bugs/full-cluster.md). At a246c4dd, plain reads and deletes passed. | no run |
| O9 | A quota stops writes in 20 s | kept | Recorded: `quota`. Under moves, under kills and with no leader, the last write was taken within 5.6 s. | e58a640f |
| O10 | The last tenth is left to others | **broken** | This check found [deputy-misjudges-room](bugs/deputy-misjudges-room.md), with no leader. With a leader the promise held. | e58a640f |
| O11 | Overload queues, or refuses at once | **broken** | Open: [uneven-credit](bugs/uneven-credit.md). At a246c4dd, the flood's median 503 took 0.14 s or less. | no run |
| O12 | Repair leaves a tenth free; queues are bounded | kept | Four racks were 71% full, and one died. Repair stopped with a fifth of each disk free, and said so. The bounds of queues were not checked. | e58a640f |

## T: Time

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| T1 | No wrong clock ends a timer early | kept | Recorded: plan `clocks`, steps `one-wrong-clock`; an accepted step of a day ended no timeout. | both |
| T2 | Timers are right to 250 ms | kept | Twelve timeouts were at most 13 ms late. | a246c4dd |
| T3 | After an outage timers end late | kept | A timeout of 25 s took 28 s across an emulated reboot of all, with clocks two days ahead. | a246c4dd |
| T4 | The calendar follows no step | kept | All clocks moved by a day, and timestamps did not; drift was not checked. | a246c4dd |
| T5 | Doubt is reported, and gives 503 | kept | Both showed, though front-ends followed the report about 2 s late; keys were not tried. | a246c4dd |
| T6 | The calendar steps only when told | kept | It stepped at `clock accept`; synchronised clocks were not tried. | a246c4dd |
| T7 | A lease shown as over stays so | kept | Recorded: `lease-state`. | e58a640f |
| T8 | No time without a majority | kept | One rebooted machine of three gave `time-unknown`. | a246c4dd |
| T9 | A paused owner starts no early timer | kept | Six timeouts of 8 s that began as it woke took 8.0 to 10.1 s. | a246c4dd |
| T10 | A restore keeps timers' ends | kept | A timeout of 50 s was within 0.6 s, in three runs. | a246c4dd |

## K: Coordinators and recovery

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| K1 | A bad disk does not vote | kept | An old and an empty disk elected nobody in 15 s. | a246c4dd |
| K2 | Missing records are replaced | kept | A coordinator with zeroed pages took another's state. | a246c4dd |
| K3 | A leader that cannot work resigns | kept | Recorded: steps `frozen-disk`. | e58a640f |
| K4 | A leader with bad links gives way once | **broken** | Open: [patient-leader](bugs/patient-leader.md). At a246c4dd, one that was cut off from the storage nodes did so. | no run |
| K5 | Replacing one loses nothing | kept | Recorded: plan `ops`; rival replacements were not tried. | e58a640f |
| K6 | A rebuild loses nothing | kept | Recorded: plan `rebuild`. | e58a640f |
| K7 | It gives every range a new owner | kept | Recorded: plan `rebuild`. | e58a640f |
| K8 | It can do without racks | **broken** | Open: [rebuild-wants-removed-node](bugs/rebuild-wants-removed-node.md). The plan `rebuild` passed; two missing racks were not tried. | no run |
| K9 | It asks before risking loss | kept | It refused two unread racks, and two branches. | a246c4dd |
| K10 | It finds all nodes; a dry run only reads | kept | A dry run changed no epoch; an old `cluster.json` was not tried. | a246c4dd |
| K11 | Old copies do nothing until rebuilt | kept | They noticed, all 1,024 writes succeeded meanwhile, and a rebuild lost none. The script of [outdated-leader-closes-ranges](bugs/outdated-leader-closes-ranges.md) passed. | e58a640f |
| K12 | A forced recovery reports what it forgot | kept | Twelve under load: every loss was reported, and a current survivor lost nothing; later writes stayed in the nine that judged them. | a246c4dd |
| K13 | It leaves one owner, and no mixture | kept | In those twelve, each range held a prefix of its writes, and no conditional update won twice; newer extents stayed, as in D7. | a246c4dd |
| K14 | A log with a gap stays closed | kept | One run: 503 under two leaders, and after `reopen` exactly the writes before the gap. | a246c4dd |
| K15 | Two recoveries are not mixed | kept | The other branch stayed down, a rebuild refused to mix them, and the chosen one had all 390 writes; in seven runs, after one [unexplained failure](#earlier-failed-runs). | a246c4dd |

## L: Data Lake

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| L1 | Races lose nothing | kept | Recorded: `renames`, `appends`; `files` of `strake chaos`. | e58a640f |
| L2 | Writes to a file are atomic | kept | Recorded: `appends`. | e58a640f |
| L3 | Appends are durable, and flushed anywhere | kept | 3,000 were flushed elsewhere after their front-end's disk was lost; seven days were not waited. | a246c4dd |
| L4 | An append replaces no other | kept | Recorded: `appends`. | e58a640f |
| L5 | One of two renames succeeds | kept | Recorded: `renames`, `begun-rename`. | e58a640f |
| L6 | A renamed file always has a name | kept | Recorded: `renames`, which looks only at the end. | e58a640f |
| L7 | It keeps tags and unflushed appends | kept | A tag and 3,000 appends. | a246c4dd |
| L8 | A moving directory is locked | kept | A rival rename and delete got 503 after its front-end was killed. | a246c4dd |
| L9 | Obstacles are refused beforehand | kept | A lease refused a rename and a delete, and nothing changed. | a246c4dd |
| L10 | A delete stops at a hang-up | kept | It stopped with 5,936 of 6,000 left, and a retry finished; `100 Continue` was not checked. | a246c4dd |
| L11 | A path made during a delete stays | kept | 200 races. | a246c4dd |
| L12 | No name is a file and a directory | kept | 200 races. | a246c4dd |
| L13 | A begun rename is finished | **broken** | Open: the rest of [rename-given-up](bugs/rename-given-up.md), in a linked account. Four renames of 1,500 files were finished within 18 s of a kill of their front-end or of all nodes; no hour was waited. | no run |
| L14 | It moves no file written since | kept | One such file stayed. | a246c4dd |
| L15 | A finished rename gets 404 | kept | One retry got `SourcePathNotFound`. | a246c4dd |
| L16 | Parents are marked; no empty segments | kept | One request for each. | a246c4dd |

## P: The protocol

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| P1 | Microsoft's SDKs and other tools work | kept | Only a few calls of Python's SDKs. | a246c4dd |
| P2 | Operations work as in Azure | kept | Only the two cases that were broken: three kinds of blob had no alias, and retaining flushes of 5,000 appends were exact. The script of [alias-takes-plain-blob](bugs/alias-takes-plain-blob.md) passed. | e58a640f |
| P3 | No length gets 411 | kept | Put Blob. | a246c4dd |
| P4 | Bad metadata and names get 400 | kept | Three requests. | a246c4dd |
| P5 | A part never stands for the whole | kept | Five requests. | a246c4dd |
| P6 | Empty or untested conditions get 400 | kept | Four requests. | a246c4dd |
| P7 | XML is read whole or refused | kept | Two messages; ambiguous paths were not tried. | a246c4dd |
| P8 | The largest sizes work | kept | 50,000 blocks and an append of 100 MiB; 5 GiB and 4,000 MiB were not tried. | a246c4dd |
| P9 | Block IDs, ranges and weak ETags | kept | Stray bits, `If-Range` and a weak ETag. | a246c4dd |
| P10 | Checksums are checked both ways | kept | MD5 both ways, and CRC64 on a write; no structured bodies. | a246c4dd |
| P11 | Filters compare numbers by value | kept | Four filters over five types, and one long integer. | a246c4dd |
| P12 | 413 for large change sets; archived blobs | kept | Archiving only. | a246c4dd |

## S: Access

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| S1 | Each request needs a credential | kept | Recorded: `tenants`, for writes. | e58a640f |
| S2 | Accounts are kept apart | kept | Recorded: `tenants`, for writes. | e58a640f |
| S3 | A replaced key stops at once | **broken** | Open: the rest of [old-file-revives-key](bugs/old-file-revives-key.md). The recorder's `revocation` passed, and a forced recovery revived no key. The script of [key-edit-not-undone](bugs/key-edit-not-undone.md) passed. | no run |
| S4 | So do policies, public access and CORS | **broken** | Open: the rest of [rules-come-back](bugs/rules-come-back.md). The recorder's `revocation` passed, and a forced recovery revived no public access. | no run |
| S5 | Transfers under way stop | kept | An upload and a download, at a rotation. | a246c4dd |
| S6 | A new key works at once | kept | Recorded: `grants`. | e58a640f |
| S7 | A failed rotation finishes by itself | kept | All three kinds of change failed while a range's nodes were stopped. Each was in force within 8 s of their waking, though the leader and the front-end had been killed. | e58a640f |
| S8 | A signature grants only what it signs | kept | Five other uses of a blob's signature; line feeds were not tried. | a246c4dd |
| S9 | The stricter term holds; key ranges | kept | Permissions, expiry and a table's range. | a246c4dd |
| S10 | `sip` goes by the connection | kept | `X-Forwarded-For` was ignored; no trusted proxy was set. | a246c4dd |
| S11 | Copies fetch only from listed hosts | kept | Another port and a redirect were not fetched. | a246c4dd |
| S12 | Nodes use mutual TLS 1.3 | kept | Three internal ports refused TLS 1.2, and a caller with no certificate. | a246c4dd |
| S13 | Idle strangers make way | kept | Requests were served beside 2,000 idle connections, at the Blob port only. | a246c4dd |
| S14 | The admin port needs its token | kept | 401 without it, and 403 for another origin. | a246c4dd |
| S15 | Secrets are never logged | kept | Recorded: `secrets`. | e58a640f |
| S16 | The emulator's key stays local | kept | 403 for another host name, another site's page and a cluster from `init`. | a246c4dd |
| S17 | A removed node is shut out | kept | It stopped and would not start, and `--rotate-keys` ended the key; its certificate was not tried alone. | a246c4dd |

## I: Signing in

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| I1 | Only valid tokens pass | kept | A wrong key, audience, issuer and expiry got 401. | a246c4dd |
| I2 | An issuer's outage stops no token | kept | Even at a restarted front-end. | a246c4dd |
| I3 | The ten roles are Azure's | kept | Ten roles by eleven operations, and one scope. | a246c4dd |
| I4 | Revocations hold when they succeed | kept | All three commands, at every front-end. | a246c4dd |
| I5 | Delegation follows its signer's roles | **broken** | Open: the rest of [delegation-keeps-group](bugs/delegation-keeps-group.md). Its first script passed. | no run |
| I6 | A key's last use is shown | kept | One key. | a246c4dd |

## R: Retention and expiry

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| R1 | Protected blobs cannot change | kept | Recorded: `holds`; `write-once` of `strake chaos`. | e58a640f |
| R2 | No wrong clock ends a period | kept | An accepted step of a day, against a period of an hour. | a246c4dd |
| R3 | A period covers all, and locks | kept | Older blobs, shortening and appends. | a246c4dd |
| R4 | A protected container stays | kept | 409, and a new one had no period. | a246c4dd |
| R5 | Settings bind uploads under way | kept | An upload begun before a period got 409. | a246c4dd |
| R6 | Soft delete brings things back | kept | A deleted blob, an overwritten one and a container. | a246c4dd |
| R7 | Versioning keeps everything | kept | Three versions, one under a hold. | a246c4dd |
| R8 | Turning it off leaves what was kept | kept | Those of R6 and R7, after a collection. | a246c4dd |
| R9 | Rules delete by prefix and age | kept | A rule of 5 s took 6.1 s, and left a lease and a snapshot. | a246c4dd |
| R10 | Rows expire, and none early | kept | Recorded: `expiry`. | e58a640f |
| R11 | A removed rule deletes nothing | kept | One blob that was due a second later. | a246c4dd |

## V: Events

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| V1 | Each change has its event | kept | Recorded: `events`, for puts and deletes. | e58a640f |
| V2 | No other has one | kept | Recorded: `events`. | e58a640f |
| V3 | A blob's events are in order | kept | Recorded: `events`. | e58a640f |
| V4 | Events wait for their destination | kept | 41 waited for a deleted queue, and `events-delayed` showed. | a246c4dd |
| V5 | One lasting message for each | kept | Those 41. | a246c4dd |
| V6 | Webhooks are retried, one at a time | kept | Retries came within 5.06 s, and an event that got 400 was set aside. | a246c4dd |
| V7 | The feed has each change once | kept | Python's reader got 41 of 41, and no file changed. | a246c4dd |
| V8 | A replacement takes the backlog | kept | 41 of 41. | a246c4dd |
| V9 | A restore delivers the backlog | kept | 41 of 41, and the feed's files. | a246c4dd |

## G: A second site

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| G1 | No write waits for the link | kept | 764 writes through a seed and a stall of 10 s. | a246c4dd |
| G2 | The secondary shows a prefix | **broken** | Open: the rest of [undone-step-stalls-link](bugs/undone-step-stalls-link.md). At a246c4dd, 30 scans of one partition passed. | no run |
| G3 | The Last Sync Time is true | **broken** | Open: [sync-time-stays-ahead](bugs/sync-time-stays-ahead.md). At a246c4dd it was true of 764 rows. | no run |
| G4 | It covers settings and keys | kept | A hold and a replaced key. | a246c4dd |
| G5 | The secondary only reads | kept | 403 and 503. | a246c4dd |
| G6 | A planned failover loses nothing | kept | One, under writes. | a246c4dd |
| G7 | A promotion loses only late writes | kept | One; ETags rose, and the old primary stopped. | a246c4dd |
| G8 | Lost writes show after `unlink` | kept | One blob. | a246c4dd |
| G9 | `--discard` deletes only a copy | kept | It refused a cluster that was never linked. | a246c4dd |
| G10 | Site commands can be run again | kept | One killed failover. | a246c4dd |
| G11 | No renames; `Diverged` after recoveries | kept | Renames only. | a246c4dd |
| G12 | Run times agree; anonymous reads end | kept | Anonymous reads only. | a246c4dd |

## X: Erasure coding

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| X1 | Writes go to three racks first | kept | New blobs were not coded; the recorder's `replicas` on seven racks. | both |
| X2 | Fragments survive three racks | kept | 3+3 only, with three of its nodes killed. | a246c4dd |
| X3 | Replicas go only after a proof | kept | Faulty encoders replaced nothing. | a246c4dd |
| X4 | Missing fragments are decoded | kept | Recorded: `havoc` on seven racks; as X2. | both |
| X5 | Seven racks code by themselves | kept | 3+3 was chosen, and took 2.005 times the size once `erasure on` had shortened the wait. | a246c4dd |
| X6 | `erasure off` restores copies | kept | 24 MiB, with ample room. | a246c4dd |
| X7 | Forgotten fragments are adopted | kept | One forgotten conversion was adopted, and its blobs read right. | a246c4dd |

## U: Backups

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| U1 | A backup holds all that came before | kept | Recorded: `backup`, for rows, block blobs and queues. | e58a640f |
| U2 | Each object is as of one instant | kept | Recorded: `backup`. | e58a640f |
| U3 | ETags, times and holds are kept | kept | Recorded: `etags`; a restored table's timestamps; holds were not tried. | both |
| U4 | A renamed file has a name | kept | Six backups, of which three were stalled, had every file beside 4,199 renames and killed nodes. | e58a640f |
| U5 | It holds no secrets | kept | No key or webhook was in its decoded files; no key or public access came back. | a246c4dd |
| U6 | `--key-file` encrypts everything | kept | No blob could be read with the empty key; a changed choice and an empty flag were refused. | a246c4dd |
| U7 | A damaged backup changes nothing | kept | One flipped bit; room and time were not tried. | a246c4dd |
| U8 | Interrupted runs resume | kept | Recorded: `backup`; a killed restore. | both |
| U9 | Names appear at the end; none is replaced | kept | A killed restore showed no container, and an existing table was refused. | a246c4dd |
| U10 | Pruning harms no kept backup | kept | Recorded: `backup`, beside prunes. | e58a640f |
| U11 | `--keep` counts by cluster | kept | Two clusters in one place. | a246c4dd |
| U12 | `verify` reads every byte | kept | One flipped bit. | a246c4dd |
| U13 | One table or container can be restored | kept | One table; shared bytes were not measured. | a246c4dd |

## M: Import

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| M1 | Each run makes the sides equal | kept | The sides were equal after 908 changes of blobs and 241 passes, of which 34 were killed; no tables. The script of [import-misses-tier](bugs/import-misses-tier.md) passed. | e58a640f |
| M2 | Properties and snapshots are kept | kept | In that run; holds and times were not compared. The script of [import-lone-snapshot](bugs/import-lone-snapshot.md) passed. | e58a640f |
| M3 | `--final` proves agreement | kept | It failed after a client's changes, and succeeded once the sides were equal. The script of [import-misses-tier](bugs/import-misses-tier.md) passed. | e58a640f |
| M4 | Messages move safely, in order | kept | Three overlapping passes moved 1,500 messages in order. The script of [overlapping-moves](bugs/overlapping-moves.md) passed. | e58a640f |
| M5 | Whatever is skipped is named | kept | All five blobs that a client had changed were named. The script of [import-lone-snapshot](bugs/import-lone-snapshot.md) passed. | e58a640f |
| M6 | Clients' writes are left alone | kept | `--overwrite` left a client's put and append. The script of [overwrite-takes-appends](bugs/overwrite-takes-appends.md) passed. | e58a640f |
| M7 | `--prefix` picks only its part | kept | One prefix. | a246c4dd |

## F: Formats and upgrades

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| F1 | 38e9842 is upgraded while serving | kept | Seven nodes in a random order under writes, with a longest wait of 0.6 s. | a246c4dd |
| F2 | A node can go back until finalize | kept | A storage node and a coordinator. | a246c4dd |
| F3 | Finalize serves, and can be repeated | kept | It was killed after 60 ms and run again, under writes. | a246c4dd |
| F4 | New features wait for finalize | kept | Retention was refused; the times of revocations were not checked. | a246c4dd |
| F5 | Format 2 is migrated whole | kept | An ETag, a snapshot, a lease, a block and a receipt; it was not interrupted. | a246c4dd |
| F6 | Old backups are restored | kept | Format 6 only. | a246c4dd |
| F7 | An unknown format is refused | kept | A disk labelled format 99 was refused, and no file changed. | a246c4dd |
| F8 | No command or flag is removed | kept | All 306 flags of 38e9842's commands; JSON and metrics were not compared. | a246c4dd |

## N: Running a cluster

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| N1 | The verdict is true everywhere | kept | The command, the dashboard and the metric agreed at all three levels, and so did a write. Recorded: `verdict`. The script of [twin-called-down](bugs/twin-called-down.md) passed. | e58a640f |
| N2 | `/readyz` means that all roles serve | kept | 503 at a slow node, and 200 at a sound one. | a246c4dd |
| N3 | New nodes and disks are used | **broken** | Open: [log-disk-counts-as-room](bugs/log-disk-counts-as-room.md). A disk was exchanged under writes. An added node got replicas, but no range in a short, light load. The script of [failed-data-dir-stays](bugs/failed-data-dir-stays.md) passed. | no run |
| N4 | Unsafe drains are refused | kept | A drain that would leave two racks was refused; shared extents were not tried. | a246c4dd |
| N5 | Removal copies all, or is refused | kept | Recorded: plan `ops`, step `remove-dead-node`; removing one of three racks was refused. | both |
| N6 | Renewing certificates fails nothing | kept | Recorded: plan `ops`; three renewals under writes. | both |
| N7 | Doubtful racks are refused | kept | `init` only. | a246c4dd |
| N8 | Doubtful settings are refused | kept | A setting, a size and a period. | a246c4dd |
| N9 | No request waits for a log | kept | Recorded: steps `log-that-blocks`, for the nodes' own logs. | e58a640f |
| N10 | `strake up` restarts its nodes | kept | It came back with its data, and restarted a killed node; no copied directory was tried. | a246c4dd |
| N11 | The balancer keeps clients' addresses | kept | `sip` told two clients apart at three front-ends, also after one was killed, and each access log had the client. With `--masquerade` both had the balancer's address. | e58a640f |
| N12 | Only an empty account is deleted | kept | One with a queue was refused. | a246c4dd |
| N13 | No open bug loses data or answers wrongly | **broken** | Open: [sync-time-stays-ahead](bugs/sync-time-stays-ahead.md), [rename-restored-in-parts](bugs/rename-restored-in-parts.md), [older-copy-keeps-both](bugs/older-copy-keeps-both.md), [delegation-keeps-group](bugs/delegation-keeps-group.md). | no run |
