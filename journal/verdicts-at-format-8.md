# Verdicts at format 8

An independent check listed 239 promises of the requirements and the manual at 4ec3250f, and held a246c4dd against them. A second one repeated a part of that at e58a640f, and a third at 60ea8d72, which is the final program.
These verdicts are about 60ea8d72, where 210 promises count as kept, 27 as broken, and 2 were not checked.

*Kept* means only that the runs named tried the promise, or the part that is named, and did not break it. Many rest on one short run.
Each of the 26 [known issues](../docs/known-issues.md) counts as a broken promise. Each row says what its verdict rests on.

| rests on | meaning | kept | broken |
| --- | --- | --- | --- |
| 60ea8d72 | The runs of the final program. | 143 | 0 |
| 60ea8d72 and another commit | A part, usually the recorder's, ran on the final program. The rest of the evidence is from the other commit. | 15 | 0 |
| a246c4dd | **Only the first check.** It was not repeated, though 209 commits have followed. | 52 | 0 |
| open bug | A known issue, which this check did not try to show. The row says what else passed, at 60ea8d72 unless it names another commit. | 0 | 27 |

## The runs at 60ea8d72

All ran the unchanged program as separate processes, up to four tests at a time, on one machine of 32 cores. Other tests shared it, and its load average was 10 to 180.

*The recorder* shares no code with Strake. It sends about 1,000 requests a second through 130 s of faults, while ranges split, merge and move, and then judges the record. The tables name its plans and checks. The steps `chaos` run `strake chaos`, beside `strake bench depots`.
Each step ran once. Gaps are not counted during `havoc`, a rebuild or a kill of all nodes, with two racks or full disks, or while a storage node fails with no leader.

| plan and seed | attempts | longest gap that counts | load at its end | result |
| --- | --- | --- | --- | --- |
| `stall` 750000 | 136,068 | 3.7 s | 55 | passed |
| `havoc` 750001 | 101,646 | 4.6 s | 72 | passed |
| `rebuild` 750002 | 149,346 | 1.7 s | 54 | passed |
| `ops` 750003 | 163,768 | 1.1 s | 60 | passed |
| `clocks` 750004 | 153,331 | 1.8 s | 89 | passed |
| `cold` 750005 | 192,701 | 3.1 s | 165 | passed |
| `chaos` 750006 | 91,437 | 2.0 s | 72 | [failed](#failed-runs) |
| `chaos` 750007 | 106,676 | 1.2 s | 84 | passed |
| `chaos` 750008 | 109,167 | 3.1 s | 145 | passed |
| `chaos` 750009 | 93,425 | 28.3 s | 123 | passed |
| `crash` 750010 | 187,639 | 1.5 s | 27 | passed |
| `journal` 750011 | 281,079 | 2.4 s | 71 | passed |
| `leaderless` 750012 | 148,627 | 1.3 s | 135 | passed |
| `links` 750013 | 163,924 | 1.0 s | 11 | passed |
| `disks` 750014 | 149,744 | 1.8 s | 50 | passed |
| `two-racks` 750015 | 169,168 | 3.8 s | 71 | passed |
| `havoc` 750016 | 80,306 | 1.6 s | 53 | passed |
| `havoc` 750017 | 132,545 | 0.6 s | 68 | passed |
| `havoc` 750018 | 129,206 | 0.3 s | 89 | passed |
| `crash` 750019 | 145,955 | 1.7 s | 91 | passed |

Eleven scripted steps also ran once, and all passed: `idle-then-rack`, three of `one-wrong-clock`, two of `log-that-blocks`, two of `frozen-disk`, `remove-dead-node`, `delete-that-failed` and `lapsed-lease-read`.

The scripts that had shown these bugs ran once each, and passed: [deputy-misjudges-room](bugs/deputy-misjudges-room.md), [removals-take-both-front-ends](bugs/removals-take-both-front-ends.md), [rebuild-wants-removed-node](bugs/rebuild-wants-removed-node.md), [log-disk-counts-as-room](bugs/log-disk-counts-as-room.md), [sync-time-stays-ahead](bugs/sync-time-stays-ahead.md), [lone-tail-stalls-failover](bugs/lone-tail-stalls-failover.md), [restored-rename-keeps-both](bugs/restored-rename-keeps-both.md), [link-takes-old-file](bugs/link-takes-old-file.md), [discarded-note-ends-access](bugs/discarded-note-ends-access.md), [restored-copy-half-renamed](bugs/restored-copy-half-renamed.md), [partial-reboot-revives-sync-time](bugs/partial-reboot-revives-sync-time.md).
The other evidence comes from 13 short scripts, which ran once and passed, and from the power cuts below.

The gap of `chaos` 750009 came on three racks, while one was cut off and then another could not sync. That step allows 30 s, since writes need three racks.
`depots` got no wrong answer and no failure beside any step `chaos`. Its longest waits there were 2.2, 11.3, 11.5 and 33.6 s, in the order of the seeds. The steps do not judge those, and the two of about 11 s were not examined.

### The main job

`strake bench depots` ran for 30 s at 1,000 requests a second, on five racks. After 12 s the storage node with the most ranges was killed, and stayed dead. **None of the 30,000 requests failed, and none got a wrong answer.**
It missed its targets for latency, and its longest wait was 11.5 s, which is over the promised 10 s. The load average was then about 90. The answers were prompt for five seconds after the kill, and fell behind in the last seven.
To tell whether the machine was the cause, it ran once more, at a load average of about 16. Again none of 30,000 failed or was wrong, every target was met, and the longest wait was 0.13 s.

### Failed runs

- `chaos` with seed 750006 passed all its own checks, but its step fails on any panic in a log. Etcd panicked on the leader, 0.7 s after bits of its files had been flipped. That coordinator started afresh, and voted again 1.3 s later, as [etcd-exit](bugs/etcd-exit.md) intends.
- The script of [power cuts](#the-second-check-at-e58a640f) failed. All 2,061 writes were read back right after its eight cuts, but its search of the disks found 60 small ones on no disk at all. That search cannot see into the log's compressed batches.
  With values that do not compress, all 1,917 writes of another run were found on three racks. A third run unpacked only the batches that had a Huffman code, and failed with 4 writes unfound. Two more unpacked every kind, and passed: all 4,314 writes were on three racks, 15 of which the plain search had missed. No run lost a write.
- Four new scripts were first tried on a build from shortly before 60ea8d72, in five runs, of which three failed by the checks' own mistakes. That of S16 used a host name that is allowed, that of I4 wanted 401 where the refusal was 403, that of G4 looked for a key that did not exist, and that of U6 twice expected plain bytes in a backup that has no key.

## The second check, at e58a640f

The same 31 steps ran with seeds from 730000, and 30 passed. Fourteen scripts that had shown bugs passed too, and the other evidence came from short scripts, most of which ran once.

**Power cuts** were emulated. Each node's data was on an ext4 image, which was shut down without a flush. That loses the kernel's cache, but not a drive's, and it spared the files beside `node.toml`.
One script cut all nodes eight times, in six of them just after a write that was in doubt had been read, and searched the disks for each write's bytes. The recorder also ran with every kill a power cut: `crash` 730101, `havoc` 730102 on seven racks, `rebuild` 730103 and `journal` 730104. All four passed.

These runs failed:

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

The manual at e58a640f also promised these things, which it did not at 4ec3250f. They have no verdicts, and what it has promised since was not listed.

- **[Guarantees](../docs/guarantees.md):** An owner hears two other racks before each write, so E12 covers a whole range. A wrong wall clock can only have a write refused. A rename's 500 waits until its record is 2.5 s old.
- **[Maintenance](../docs/operations/maintain.md):** A running node empties a disk that is taken off its list. N3's check tried that.
- **[Recovery](../docs/reference/recovery.md):** Withdrawn keys, grants, issuers, copy sources, policies and public access are withdrawn again after a forced recovery; S3 and S4 tried two of those. Later writes are safe at once, unless the command names unfenced nodes. A rebuild asks before it relies on two racks of which one has restarted.
- **[Backups](../docs/reference/backups.md):** A backup's events match its changes. A restore finishes an unfinished rename. It names blobs that had lost bytes, and `prune` keeps the last backup from before that loss. Restored snapshots share their bytes. At a primary, names appear only once the secondary has their rows.
- **[Import](../docs/reference/import.md):** No pass undoes a client's change, and passes may overlap. M4 to M6 tried a part of that.
- **[Data Lake](../docs/reference/data-lake.md):** An interrupted rename keeps its source from other requests, and is finished over a quota. Deleting its destination cancels it.
- **[Events](../docs/reference/events.md):** No segment of the feed before `lastConsumable` gains a file, and `--keep` leaves the newest. Snapshots and versions have events of their own.
- **[Sites](../docs/reference/sites.md):** The Last Sync Time waits for events. `unlink` and `promote` tell the other site. `link --discard` spares the last primary, and `link` replaces the secret. A command that does not fit the states changes nothing. A secondary has its primary's run time.
- **[Access](../docs/operations/access.md):** A token that lacks a group takes that group's roles from its holder's delegation keys.

## B: The requirements

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| B1 | A success is on three racks | kept | Recorded: `replicas`, `two-racks`; and as D9. | 60ea8d72 |
| B2 | It survives any crash | kept | Recorded: read-backs after kills of any or all nodes; and after D9's power cuts. | 60ea8d72 |
| B3 | It survives a lost rack | kept | Recorded: plans `crash`, `cold`, `journal`, `two-racks`. | 60ea8d72 |
| B4 | Each object is linearizable | kept | Recorded: `rows`, `blobs`, `pages`, `leases`, `queues`, `names`; and as C12. | 60ea8d72 |
| B5 | Each batch is linearizable | kept | Recorded: `rows`. | 60ea8d72 |
| B6 | Reads show the latest state | kept | Recorded: `rows`, `blobs`, `pages`, `cold`. | 60ea8d72 |
| B7 | Conditional updates lose nothing | kept | Recorded: `rows`, `blobs`. | 60ea8d72 |
| B8 | One server changes a range | kept | Recorded: `range-map`, `rows`. | 60ea8d72 |
| B9 | A stale owner's writes are rejected | kept | Recorded: `life`, `rows`, with stalls and cuts. | 60ea8d72 |
| B10 | A message is delivered at least once | kept | Recorded: `queues`. | 60ea8d72 |
| B11 | It is hidden for its timeout | kept | Recorded: `queues`, to 0.5 s. | 60ea8d72 |
| B12 | It reappears unless deleted | kept | Recorded: `queues`. | 60ea8d72 |
| B13 | A range refuses for at most 10 s | **broken** | Open: [narrow-owner-stays](bugs/narrow-owner-stays.md), [patient-leader](bugs/patient-leader.md), [narrowed-split](bugs/narrowed-split.md), [busy-links](bugs/busy-links.md), [three-racks](bugs/three-racks.md). The script of [lone-tail-stalls-failover](bugs/lone-tail-stalls-failover.md) passed. | open bug |
| B14 | No wrong answer as ranges change | kept | Recorded: `rows`, `blobs`, `queues`, beside splits, merges and moves. | 60ea8d72 |
| B15 | A surge of 60,000 requests/s is split | not checked | It needs many machines. At e58a640f, at a tenth of that rate, ranges split and moved, and none of 750,000 requests failed or was wrong. That saturated five nodes, and the longest wait was 11.3 s. |  |
| B16 | A stalled server's appends are fenced | kept | Recorded: plan `stall`. | 60ea8d72 |
| B17 | Repair agrees on lengths under writes | kept | Recorded: `replicas` after lost racks, at a small size. | 60ea8d72 |
| B18 | 600 servers, 300 TB, 150,000 requests/s | not checked | It needs many machines. No part of it was tried. |  |

## D: Durability

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| D1 | A second rack may go after repair | kept | Recorded: step `idle-then-rack`, plan `cold`. | 60ea8d72 |
| D2 | Checksums run end to end | kept | Recorded: plan `disks`; `strake chaos` with lying disks. | 60ea8d72 |
| D3 | Snapshots and copies outlive their source | kept | Recorded: `copies`; `strake chaos` with versions. | 60ea8d72 |
| D4 | A download keeps its extents | kept | A deleted blob of 64 MiB was read over a minute, cut off from the coordinators. | a246c4dd |
| D5 | An uncertain seal waits for an operator | kept | With one old replica left, `seal-waiting` showed and reads got 503. | a246c4dd |
| D6 | Seals are safe with one old disk | kept | Recorded: plan `disks`; `strake chaos` with old disks. | 60ea8d72, a246c4dd |
| D7 | A missing record deletes nothing | kept | After a forced recovery, 50 extents and fragments from after the survivor's copy were all there minutes later. | a246c4dd |
| D8 | Only unused extents are deleted | kept | Recorded: nothing was missing after collections. | 60ea8d72 |
| D9 | No answer rests on an undurable write | kept | In three runs of eight power cuts, all 6,231 writes that had been acknowledged or read were on three racks' disks. Two more [failed](#failed-runs), as their search missed compressed writes. | 60ea8d72 |
| D10 | Repair starts by itself | kept | Recorded: `nodes`; its times were not checked. | 60ea8d72 |
| D11 | Missing replicas are found in ten minutes | kept | A removed file was back after 21 s; the scrub was not checked. | a246c4dd |
| D12 | `verify` finds and repairs damage | kept | Six overwritten bytes were found and repaired; resuming was not tried. | 60ea8d72 |
| D13 | A foreign disk is refused untouched | kept | Another node's disk; other clusters and foundings were not tried. | a246c4dd |
| D14 | Empty disks begin no empty cluster | kept | 503 before `found`, and with emptied coordinators; a second `found` changed no epoch. | a246c4dd |

## C: Consistency

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| C1 | Any 4xx is true at one instant | **broken** | Open: [prefix-missed-across-ranges](bugs/prefix-missed-across-ranges.md). The recorded refusals of rows, blobs, queues and names were true. | open bug |
| C2 | No pause makes a read stale | kept | Recorded: `rows`, `blobs`; three reads at an owner that woke with paused clocks. | 60ea8d72, a246c4dd |
| C3 | Ranges cover all keys once | kept | Recorded: `range-map` of `strake chaos`. | 60ea8d72 |
| C4 | ETags and timestamps never go back | kept | Recorded: `etags`, `etags-rise`; receipts were not compared. | 60ea8d72 |
| C5 | A page is a snapshot | kept | Recorded: `rows`, for tables only. | 60ea8d72 |
| C6 | Listings miss and repeat nothing | **broken** | Open: [prefix-missed-across-ranges](bugs/prefix-missed-across-ranges.md). The recorder's `listings` passed. So did paged walks by both APIs under kills. | open bug |
| C7 | Searches by tags are never stale | kept | Recorded: `listings`, `blobs`. | 60ea8d72 |
| C8 | A deleted name is gone, and free | kept | Recorded: `names`. | 60ea8d72 |
| C9 | A lease has one holder, and ends | kept | Recorded: `leases`, `lease-state`. | 60ea8d72 |
| C10 | An append lands once | kept | Recorded: `appends`. | 60ea8d72 |
| C11 | Page writes are whole | kept | Recorded: `pages`. | 60ea8d72 |
| C12 | Copies are complete, and undo no write | kept | Under kills, copies of blobs of three types onto themselves undid no write. | 60ea8d72 |

## E: Errors and the life of a write

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| E1 | A 4xx was not applied | kept | Recorded: `outcomes`. | 60ea8d72 |
| E2 | A 503 was not applied | kept | Recorded: `outcomes`, `answers`; the flood. | 60ea8d72, a246c4dd |
| E3 | A 500 is applied at most once | kept | Recorded: `etags`, `appends`, `queues`. | 60ea8d72 |
| E4 | Failures get only the listed answers | kept | Recorded: `answers`; the flood. | 60ea8d72, a246c4dd |
| E5 | Each answer is its request's | kept | Recorded: `pipeline`. | 60ea8d72 |
| E6 | A write lives for at most 10 s | kept | Recorded: `life`; four writes to a front-end with paused clocks got 503. | 60ea8d72, a246c4dd |
| E7 | A hang-up withdraws a write | kept | Recorded: `life`; eight hang-ups while the owner's clocks were paused. | 60ea8d72, a246c4dd |
| E8 | None lands 10 s after a close | kept | Recorded: `life`; no client's link was delayed. | 60ea8d72 |
| E9 | A 500 has taken its place or never will | kept | Recorded: `life`; three 500s while the owner's clocks were paused. | 60ea8d72, a246c4dd |
| E10 | So has the delete of a name | kept | Recorded: `names-life`, step `delete-that-failed`. | 60ea8d72 |
| E11 | A failover is no reason for a 500 | kept | Every write through three killed owners got 204. | 60ea8d72 |
| E12 | A paused machine's overdue write comes first | kept | None followed a later write, in six pauses of 9 to 14 s with clocks; the count of such writes was not checked. | a246c4dd |
| E13 | What was applied is not refused | kept | No refused write of the flood showed afterwards; the part on 403 was not checked. | a246c4dd |

## A: Availability

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| A1 | At most 10 s with three racks up | **broken** | Open: [narrow-owner-stays](bugs/narrow-owner-stays.md), [patient-leader](bugs/patient-leader.md), [small-quorum](bugs/small-quorum.md), [busy-links](bugs/busy-links.md), [first-lookup-refused](bugs/first-lookup-refused.md). [The runs](#the-runs-at-60ea8d72) give the gaps. | open bug |
| A2 | One cut link of three stops no range | kept | Each link was cut for 5 s, and every front-end went on writing. | 60ea8d72 |
| A3 | Quiet keys are read with two racks | kept | Twelve blobs were read after their owner's node was killed. | 60ea8d72 |
| A4 | A small request is answered in 10 s | kept | Recorded: `answer-time`, which excuses a frozen front-end; at most 9.7 s in the flood. | 60ea8d72, a246c4dd |
| A5 | A node rejoins without help | **broken** | Open: [hung-disk-at-start](bugs/hung-disk-at-start.md). The recorder's `nodes` passed. | open bug |
| A6 | Maintenance fails no request | kept | Recorded: plan `ops`. Restarts, an addition and a removal failed no write. The script of [removals-take-both-front-ends](bugs/removals-take-both-front-ends.md) passed. | 60ea8d72 |
| A7 | Ranges serve without coordinators | **broken** | Open: [no-leader](bugs/no-leader.md), [small-hangs](bugs/small-hangs.md), [full-disk-stops-leaderless-writes](bugs/full-disk-stops-leaderless-writes.md). The plan `leaderless` passed. | open bug |
| A8 | Front-ends outlive the accounts' range | kept | No write failed in 45 s without it or a leader. | a246c4dd |
| A9 | A front-end gets round a cut link | kept | Recorded: plan `links`; as A2, at every front-end. | 60ea8d72, a246c4dd |
| A10 | An unreachable owner loses its ranges | kept | Recorded: plan `links`, with busy owners only. | 60ea8d72 |
| A11 | A slow node is reported and relieved | **broken** | Open: [excused-owner](bugs/excused-owner.md), [narrow-owner-stays](bugs/narrow-owner-stays.md). At a246c4dd, an owner behind a delay of 0.3 s was relieved in 2 s. | open bug |
| A12 | Overload is not taken for failure | **broken** | Open: [busy-owner-limps](bugs/busy-owner-limps.md). So are the [failovers with no fault](full-size.md) on 600 nodes. [needless-move](bugs/needless-move.md) is fixed, and was not tried here. | open bug |
| A13 | An unheard node keeps its replicas at first | kept | After 25 s it still had 16 of 30, which is a weak check. | a246c4dd |
| A14 | A bad disk is noticed, and left out | **broken** | Open: [hung-disk-at-start](bugs/hung-disk-at-start.md). The steps `frozen-disk` passed. | open bug |

## O: Overload and space

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| O1 | The heaviest is shed first | **broken** | Open: [uneven-credit](bugs/uneven-credit.md). At a246c4dd, in the flood another account got no error. | open bug |
| O2 | An overloaded range is split | **broken** | Open: [narrowed-split](bugs/narrowed-split.md). At e58a640f, B15's surge was split. | open bug |
| O3 | Short processors delay no heartbeat | kept | The flood caused splits, and no failover. | a246c4dd |
| O4 | Slow transfers delay no small request | kept | Beside 3,000 slow uploads and 1,000 slow downloads, a node of 400 MiB served every small request within 2 s. | 60ea8d72 |
| O5 | Memory stays within the budget | **broken** | Open: [flood-passes-budget](bugs/flood-passes-budget.md). [collector-memory](bugs/collector-memory.md) is fixed, and was not tried here. | open bug |
| O6 | Large answers take at most twice that | kept | 600 clients took a node of 256 MiB to 243; large batches were not tried. | a246c4dd |
| O7 | Overwrites take bounded disk | **broken** | Open: [kept-garbage](bugs/kept-garbage.md). At a246c4dd, plain overwrites took 943 MiB of the 978 allowed. | open bug |
| O8 | A full cluster reads and deletes | **broken** | Open: [full-cluster](bugs/full-cluster.md). At a246c4dd, plain reads and deletes passed. | open bug |
| O9 | A quota stops writes in 20 s | kept | Recorded: `quota`. It also held under moves, under kills and with no leader. | 60ea8d72 |
| O10 | The last tenth is left to others | **broken** | Open: [full-disk-stops-leaderless-writes](bugs/full-disk-stops-leaderless-writes.md). With equal disks and no leader, the largest account got 403 while another could write. The script of [deputy-misjudges-room](bugs/deputy-misjudges-room.md) passed. | open bug |
| O11 | Overload queues, or refuses at once | **broken** | Open: [uneven-credit](bugs/uneven-credit.md). At a246c4dd, the flood's median 503 took 0.14 s or less. | open bug |
| O12 | Repair leaves a tenth free; queues are bounded | kept | Four racks were over 70% full, and one died. Repair left a tenth of each disk free. The bounds of queues were not checked. | 60ea8d72 |

## T: Time

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| T1 | No wrong clock ends a timer early | kept | Recorded: plan `clocks`, steps `one-wrong-clock`; an accepted step of a day ended no timeout. | 60ea8d72, a246c4dd |
| T2 | Timers are right to 250 ms | kept | Three timeouts of 2 s were right to 0.3 s. | 60ea8d72 |
| T3 | After an outage timers end late | kept | A timeout of 25 s took 28 s across an emulated reboot of all, with clocks two days ahead. | a246c4dd |
| T4 | The calendar follows no step | kept | All clocks moved by a day, and timestamps did not; drift was not checked. | a246c4dd |
| T5 | Doubt is reported, and gives 503 | kept | Both showed, though front-ends followed the report about 2 s late; keys were not tried. | a246c4dd |
| T6 | The calendar steps only when told | kept | It stepped at `clock accept`; synchronised clocks were not tried. | a246c4dd |
| T7 | A lease shown as over stays so | kept | Recorded: `lease-state`. | 60ea8d72 |
| T8 | No time without a majority | kept | One rebooted machine of three gave `time-unknown`. | a246c4dd |
| T9 | A paused owner starts no early timer | kept | Six timeouts of 8 s that began as it woke took 8.0 to 10.1 s. | a246c4dd |
| T10 | A restore keeps timers' ends | kept | A timeout of 50 s was within 0.6 s, in three runs. | a246c4dd |

## K: Coordinators and recovery

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| K1 | A bad disk does not vote | kept | An old and an empty disk elected nobody in 15 s. | a246c4dd |
| K2 | Missing records are replaced | kept | A coordinator with zeroed pages took another's state. | a246c4dd |
| K3 | A leader that cannot work resigns | kept | Recorded: steps `frozen-disk`. | 60ea8d72 |
| K4 | A leader with bad links gives way once | **broken** | Open: [patient-leader](bugs/patient-leader.md). At a246c4dd, one that was cut off from the storage nodes did so. | open bug |
| K5 | Replacing one loses nothing | kept | Recorded: plan `ops`; rival replacements were not tried. | 60ea8d72 |
| K6 | A rebuild loses nothing | kept | Recorded: plan `rebuild`. | 60ea8d72 |
| K7 | It gives every range a new owner | kept | Recorded: plan `rebuild`. | 60ea8d72 |
| K8 | It can do without racks | kept | Recorded: plan `rebuild`; two missing racks were not tried. The script of [rebuild-wants-removed-node](bugs/rebuild-wants-removed-node.md) passed. | 60ea8d72 |
| K9 | It asks before risking loss | kept | It refused two unread racks, and two branches. | a246c4dd |
| K10 | It finds all nodes; a dry run only reads | kept | A dry run changed no epoch; an old `cluster.json` was not tried. | a246c4dd |
| K11 | Old copies do nothing until rebuilt | kept | They noticed, every write succeeded meanwhile, and a rebuild lost none. | 60ea8d72 |
| K12 | A forced recovery reports what it forgot | kept | Twelve under load: every loss was reported, and a current survivor lost nothing; later writes stayed in the nine that judged them. | a246c4dd |
| K13 | It leaves one owner, and no mixture | kept | In those twelve, each range held a prefix of its writes, and no conditional update won twice; newer extents stayed, as in D7. | a246c4dd |
| K14 | A log with a gap stays closed | kept | One run: 503 under two leaders, and after `reopen` exactly the writes before the gap. | a246c4dd |
| K15 | Two recoveries are not mixed | kept | The other branch stayed down, a rebuild refused to mix them, and the chosen one had all 390 writes; in seven runs, after one [unexplained failure](#earlier-failed-runs). | a246c4dd |

## L: Data Lake

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| L1 | Races lose nothing | kept | Recorded: `renames`, `appends`; `files` of `strake chaos`. | 60ea8d72 |
| L2 | Writes to a file are atomic | kept | Recorded: `appends`. | 60ea8d72 |
| L3 | Appends are durable, and flushed anywhere | kept | 500 were flushed elsewhere after their front-end was killed; seven days were not waited. | 60ea8d72 |
| L4 | An append replaces no other | kept | Recorded: `appends`. | 60ea8d72 |
| L5 | One of two renames succeeds | kept | Recorded: `renames`, `begun-rename`. | 60ea8d72 |
| L6 | A renamed file always has a name | kept | Recorded: `renames`, which looks only at the end. | 60ea8d72 |
| L7 | It keeps tags and unflushed appends | kept | A tag and 500 appends. | 60ea8d72 |
| L8 | A moving directory is locked | kept | A rival rename and delete got 503 after its front-end was killed. | a246c4dd |
| L9 | Obstacles are refused beforehand | kept | A lease refused a rename and a delete, and nothing changed. | 60ea8d72 |
| L10 | A delete stops at a hang-up | kept | It stopped with 5,936 of 6,000 left, and a retry finished; `100 Continue` was not checked. | a246c4dd |
| L11 | A path made during a delete stays | kept | 100 races. | 60ea8d72 |
| L12 | No name is a file and a directory | kept | 100 races. | 60ea8d72 |
| L13 | A begun rename is finished | **broken** | Open: [create-only-retry-refused](bugs/create-only-retry-refused.md). Two renames of 1,500 files were finished after kills. [rename-given-up](bugs/rename-given-up.md) is fixed, and its linked account was not tried here. | open bug |
| L14 | It moves no file written since | kept | One such file stayed. | a246c4dd |
| L15 | A finished rename gets 404 | **broken** | Open: [create-only-retry-refused](bugs/create-only-retry-refused.md). One plain retry got `SourcePathNotFound`. | open bug |
| L16 | Parents are marked; no empty segments | kept | One request for each. | 60ea8d72 |

## P: The protocol

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| P1 | Microsoft's SDKs and other tools work | kept | Only a block upload and a download by Python's SDK, with checksums. | 60ea8d72 |
| P2 | Operations work as in Azure | **broken** | Open: [old-blob-has-alias](bugs/old-blob-has-alias.md), [lost-bytes-refuse-upload](bugs/lost-bytes-refuse-upload.md). New blobs had no alias, and retaining flushes were exact. | open bug |
| P3 | No length gets 411 | kept | Put Blob. | 60ea8d72 |
| P4 | Bad metadata and names get 400 | kept | Two requests. | 60ea8d72 |
| P5 | A part never stands for the whole | kept | An empty `snapshot` and an empty `versionid`. | 60ea8d72 |
| P6 | Empty or untested conditions get 400 | kept | Three requests. | 60ea8d72 |
| P7 | XML is read whole or refused | kept | One message; ambiguous paths were not tried. | 60ea8d72 |
| P8 | The largest sizes work | kept | 50,000 blocks and an append of 100 MiB; 5 GiB and 4,000 MiB were not tried. | a246c4dd |
| P9 | Block IDs, ranges and weak ETags | kept | `If-Range` and a weak ETag; block IDs were not tried. | 60ea8d72 |
| P10 | Checksums are checked both ways | kept | MD5 both ways, and CRC64 on a write; no structured bodies. | 60ea8d72 |
| P11 | Filters compare numbers by value | kept | One filter over four types and a missing property. | 60ea8d72 |
| P12 | 413 for large change sets; archived blobs | kept | Archiving only. | 60ea8d72 |

## S: Access

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| S1 | Each request needs a credential | **broken** | Open: [account-probe](bugs/account-probe.md). The recorder's `tenants` passed. | open bug |
| S2 | Accounts are kept apart | kept | Recorded: `tenants`, for writes. | 60ea8d72 |
| S3 | A replaced key stops at once | **broken** | Open: [forgotten-withdrawal](bugs/forgotten-withdrawal.md), [unlisted-holder-admits-old-key](bugs/unlisted-holder-admits-old-key.md). The recorder's `revocation` passed. A forced recovery with its front-ends up revived no key. The script of [link-takes-old-file](bugs/link-takes-old-file.md) passed. | open bug |
| S4 | So do policies, public access and CORS | **broken** | Open: [forgotten-withdrawal](bugs/forgotten-withdrawal.md). The recorder's `revocation` passed. A forced recovery with its front-ends up revived no public access. The script of [discarded-note-ends-access](bugs/discarded-note-ends-access.md) passed. | open bug |
| S5 | Transfers under way stop | kept | An upload, at a rotation. | 60ea8d72 |
| S6 | A new key works at once | kept | Recorded: `grants`. | 60ea8d72 |
| S7 | A failed rotation finishes by itself | kept | All three kinds of change failed while a range's nodes were stopped. Each took hold once those woke, though the leader and the front-end had been killed. | 60ea8d72 |
| S8 | A signature grants only what it signs | kept | Three other uses of a blob's signature; line feeds were not tried. | 60ea8d72 |
| S9 | The stricter term holds; key ranges | kept | Permissions, expiry and a table's range. | a246c4dd |
| S10 | `sip` goes by the connection | kept | `X-Forwarded-For` was ignored; no trusted proxy was set. | 60ea8d72 |
| S11 | Copies fetch only from listed hosts | kept | Another port and a redirect were not fetched. | a246c4dd |
| S12 | Nodes use mutual TLS 1.3 | kept | Three internal ports refused TLS 1.2, and a caller with no certificate. | a246c4dd |
| S13 | Idle strangers make way | kept | Requests were served beside 2,000 idle connections, at the Blob port only. | a246c4dd |
| S14 | The admin port needs its token | kept | 401 without it, and 403 for another origin. | a246c4dd |
| S15 | Secrets are never logged | kept | Recorded: `secrets`. | 60ea8d72 |
| S16 | The emulator's key stays local | kept | 403 for another host name, and for another site's page. | 60ea8d72 |
| S17 | A removed node is shut out | kept | It stopped and would not start, and `--rotate-keys` ended the key; its certificate was not tried alone. | a246c4dd |

## I: Signing in

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| I1 | Only valid tokens pass | kept | A wrong key, audience, issuer and expiry got 401. | 60ea8d72 |
| I2 | An issuer's outage stops no token | kept | Even at a restarted front-end. | a246c4dd |
| I3 | The ten roles are Azure's | kept | A reader could not delete, or read a queue. Earlier: ten roles by eleven operations, and one scope. | 60ea8d72, a246c4dd |
| I4 | Revocations hold when they succeed | **broken** | Open: [forgotten-withdrawal](bugs/forgotten-withdrawal.md). All three commands were in force at every front-end. | open bug |
| I5 | Delegation follows its signer's roles | **broken** | Open: [delegation-keeps-group](bugs/delegation-keeps-group.md). A revoked role ended its signature. | open bug |
| I6 | A key's last use is shown | kept | One key. | a246c4dd |

## R: Retention and expiry

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| R1 | Protected blobs cannot change | kept | Recorded: `holds`; `write-once` of `strake chaos`. | 60ea8d72 |
| R2 | No wrong clock ends a period | kept | An accepted step of a day, against a period of an hour. | a246c4dd |
| R3 | A period covers all, and locks | kept | An older blob, shortening and an append. | 60ea8d72 |
| R4 | A protected container stays | kept | 409; a new container was not tried. | 60ea8d72 |
| R5 | Settings bind uploads under way | kept | An upload begun before a period got 409. | 60ea8d72 |
| R6 | Soft delete brings things back | kept | A deleted blob and an overwritten one; no container. | 60ea8d72 |
| R7 | Versioning keeps everything | kept | Three versions; no hold. | 60ea8d72 |
| R8 | Turning it off leaves what was kept | kept | Those of R6 and R7, straight afterwards. | 60ea8d72 |
| R9 | Rules delete by prefix and age | kept | A rule of 3 s deleted no sooner, and left a lease, a snapshot and another prefix. | 60ea8d72 |
| R10 | Rows expire, and none early | kept | Recorded: `expiry`. | 60ea8d72 |
| R11 | A removed rule deletes nothing | kept | One blob that was due 3 s later. | 60ea8d72 |

## V: Events

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| V1 | Each change has its event | kept | Recorded: `events`, for puts and deletes. | 60ea8d72 |
| V2 | No other has one | kept | Recorded: `events`. | 60ea8d72 |
| V3 | A blob's events are in order | kept | Recorded: `events`. | 60ea8d72 |
| V4 | Events wait for their destination | kept | 40 waited for a deleted queue; the report was not awaited. | 60ea8d72 |
| V5 | One lasting message for each | kept | Those 40. | 60ea8d72 |
| V6 | Webhooks are retried, one at a time | kept | Three retries came in time, and an event that got 400 was set aside. | 60ea8d72 |
| V7 | The feed has each change once | kept | Its files named each of 40 blobs once, and it refused a write. | 60ea8d72 |
| V8 | A replacement takes the backlog | kept | 40 of 40. | 60ea8d72 |
| V9 | A restore delivers the backlog | kept | 40 of 40. | 60ea8d72 |

## G: A second site

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| G1 | No write waits for the link | kept | Writes waited at most 0.04 s through a seed and a stall of 5 s. | 60ea8d72 |
| G2 | The secondary shows a prefix | kept | 124 scans of one partition, while nodes were killed and stalled, and ranges moved. The case of [undone-step-stalls-link](bugs/undone-step-stalls-link.md), which is fixed, was not tried again. | 60ea8d72 |
| G3 | The Last Sync Time is true | kept | It was true in G2's scans. The script of [sync-time-stays-ahead](bugs/sync-time-stays-ahead.md) passed. The script of [partial-reboot-revives-sync-time](bugs/partial-reboot-revives-sync-time.md) passed. | 60ea8d72 |
| G4 | It covers settings and keys | kept | A hold and a replaced key. | 60ea8d72 |
| G5 | The secondary only reads | kept | 403 and 503. | 60ea8d72 |
| G6 | A planned failover loses nothing | kept | One, under 742 writes. | 60ea8d72 |
| G7 | A promotion loses only late writes | kept | One; ETags rose, and the old primary stopped. | 60ea8d72 |
| G8 | Lost writes show after `unlink` | kept | One blob. | 60ea8d72 |
| G9 | `--discard` deletes only a copy | kept | It refused a cluster that was never linked. | 60ea8d72 |
| G10 | Site commands can be run again | kept | One killed failover. | 60ea8d72 |
| G11 | No renames; `Diverged` after recoveries | kept | Renames only. | 60ea8d72 |
| G12 | Run times agree; anonymous reads end | kept | Anonymous reads only. | a246c4dd |

## X: Erasure coding

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| X1 | Writes go to three racks first | kept | New blobs were not coded; the recorder's `replicas` on seven racks. | 60ea8d72, a246c4dd |
| X2 | Fragments survive three racks | kept | 3+3 only, with three of seven nodes killed, of which one held the bytes that were read. | 60ea8d72 |
| X3 | Replicas go only after a proof | kept | Faulty encoders replaced nothing. | a246c4dd |
| X4 | Missing fragments are decoded | kept | Recorded: `havoc` on seven racks; as X2. | 60ea8d72 |
| X5 | Seven racks code by themselves | kept | 3+3 was chosen, and took 2.005 times the size once `erasure on` had shortened the wait. | a246c4dd |
| X6 | `erasure off` restores copies | kept | 12 MiB, with ample room. | 60ea8d72 |
| X7 | Forgotten fragments are adopted | kept | One forgotten conversion was adopted, and its blobs read right. | a246c4dd |

## U: Backups

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| U1 | A backup holds all that came before | kept | Recorded: `backup`, for rows, block blobs and queues. | 60ea8d72 |
| U2 | Each object is as of one instant | kept | Recorded: `backup`. | 60ea8d72 |
| U3 | ETags, times and holds are kept | kept | Recorded: `etags`. A restore kept an ETag, a time, a hold and a period. | 60ea8d72 |
| U4 | A renamed file has a name | kept | Six backups, of which three were stalled, had every file, beside renames and killed nodes. | 60ea8d72 |
| U5 | It holds no secrets | kept | No key or public access came back; its files were not decoded. | 60ea8d72 |
| U6 | `--key-file` encrypts everything | kept | No key, a wrong key and a changed choice were refused. | 60ea8d72 |
| U7 | A damaged backup changes nothing | kept | One flipped bit; room and time were not tried. | 60ea8d72 |
| U8 | Interrupted runs resume | kept | Recorded: `backup`; a killed restore. | 60ea8d72, a246c4dd |
| U9 | Names appear at the end; none is replaced | kept | An existing table was refused; no restore was killed. | 60ea8d72 |
| U10 | Pruning harms no kept backup | kept | Recorded: `backup`, beside prunes. | 60ea8d72 |
| U11 | `--keep` counts by cluster | kept | Two clusters in one place. | 60ea8d72 |
| U12 | `verify` reads every byte | kept | One flipped bit. | 60ea8d72 |
| U13 | One table or container can be restored | kept | One table, with its timestamps; shared bytes were not measured. | 60ea8d72 |

## M: Import

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| M1 | Each run makes the sides equal | kept | The sides were equal after random changes of blobs, killed passes and killed nodes; no tables. | 60ea8d72 |
| M2 | Properties and snapshots are kept | kept | In that run; holds and times were not compared. | 60ea8d72 |
| M3 | `--final` proves agreement | **broken** | Open: [small-blocks-fail-import](bugs/small-blocks-fail-import.md). It failed after a client's changes, and succeeded once the sides were equal. | open bug |
| M4 | Messages move safely, in order | kept | Three overlapping passes moved 1,500 messages in order. | 60ea8d72 |
| M5 | Whatever is skipped is named | kept | All five blobs that a client had changed were named. | 60ea8d72 |
| M6 | Clients' writes are left alone | kept | `--overwrite` left a client's put and append. | 60ea8d72 |
| M7 | `--prefix` picks only its part | kept | One prefix. | a246c4dd |

## F: Formats and upgrades

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| F1 | 38e9842 is upgraded while serving | kept | Seven nodes in a random order, under writes. | 60ea8d72 |
| F2 | A node can go back until finalize | kept | A storage node and a coordinator. | 60ea8d72 |
| F3 | Finalize serves, and can be repeated | kept | It ran twice under writes, and was not interrupted. | 60ea8d72 |
| F4 | New features wait for finalize | kept | Retention was refused; the times of revocations were not checked. | 60ea8d72 |
| F5 | Format 2 is migrated whole | kept | An ETag, a snapshot, a lease, a block and a receipt; it was not interrupted. | a246c4dd |
| F6 | Old backups are restored | kept | One container, of format 6. | 60ea8d72 |
| F7 | An unknown format is refused | kept | A disk labelled format 99 was refused, and no file changed. | a246c4dd |
| F8 | No command or flag is removed | kept | All 306 flags of 38e9842's commands; JSON and metrics were not compared. | 60ea8d72 |

## N: Running a cluster

| id | promise | verdict | evidence | rests on |
| --- | --- | --- | --- | --- |
| N1 | The verdict is true everywhere | kept | The command and the dashboard agreed at all three levels, and so did a write. Recorded: `verdict`. | 60ea8d72 |
| N2 | `/readyz` means that all roles serve | kept | 503 at a slow node, and 200 at a sound one. | a246c4dd |
| N3 | New nodes and disks are used | kept | A disk was exchanged under writes, and an added node got replicas; ranges were not awaited. The script of [log-disk-counts-as-room](bugs/log-disk-counts-as-room.md) passed. | 60ea8d72 |
| N4 | Unsafe drains are refused | kept | A drain that would leave two racks was refused; shared extents were not tried. | a246c4dd |
| N5 | Removal copies all, or is refused | kept | Recorded: plan `ops`, step `remove-dead-node`; removing one of three racks was refused. | 60ea8d72, a246c4dd |
| N6 | Renewing certificates fails nothing | kept | Recorded: plan `ops`; three renewals under writes. | 60ea8d72, a246c4dd |
| N7 | Doubtful racks are refused | kept | `init` only. | a246c4dd |
| N8 | Doubtful settings are refused | kept | A setting, a size and a period. | a246c4dd |
| N9 | No request waits for a log | kept | Recorded: steps `log-that-blocks`, for the nodes' own logs. | 60ea8d72 |
| N10 | `strake up` restarts its nodes | kept | It came back with its data, and restarted a killed node; no copied directory was tried. | a246c4dd |
| N11 | The balancer keeps clients' addresses | kept | `sip` told two clients apart at three front-ends, also after one was killed, and each access log had the client. With `--masquerade` both had the balancer's address. | 60ea8d72 |
| N12 | Only an empty account is deleted | kept | One with a container was refused. | 60ea8d72 |
| N13 | No open bug loses data or answers wrongly | **broken** | Open: [forgotten-withdrawal](bugs/forgotten-withdrawal.md), [unlisted-holder-admits-old-key](bugs/unlisted-holder-admits-old-key.md), [prefix-missed-across-ranges](bugs/prefix-missed-across-ranges.md), [delegation-keeps-group](bugs/delegation-keeps-group.md), [old-blob-has-alias](bugs/old-blob-has-alias.md), [create-only-retry-refused](bugs/create-only-retry-refused.md), [account-probe](bugs/account-probe.md). | open bug |
