# Independent checks on the way to 0.10.0

**No run under kills, pauses and cuts lost a confirmed write or gave a wrong answer. The losses that the checks found were in the newest code, and in the fixes themselves.**

All checks were made by models that had not written the code, on real processes. They shared one machine, whose load average was 60 to 240 on 32 cores, so their times say little.

## What was found

| check | find | new since 0.9.0? | state |
| --- | --- | --- | --- |
| clients, and upgrades | [Sound uncommitted blocks were dropped](bugs/short-block.md), and a list then committed older ones | yes | The change was undone. |
| upgrades | [`state-dir-hides-data`](bugs/state-dir-hides-data.md) | yes | fixed |
| upgrades | `old-leader-keeps-says-renewed`, `old-release-frees-held-rule` | yes, from fixes | fixed |
| the core | `slow-disks-stop-restore` | no | fixed |
| the core | A file with `network.link_rate` is refused | yes | It is meant, and the changelog has the step. |
| the fixes of blobs and rules | `expiry-strands-rename`, `long-rename-revives-directory`, `stalled-notice-stays` | other cases of mended kinds | fixed |
| the same | `refused-rename-stops-copy` | yes, from a fix | fixed |
| the fixes of losses and renewals | `final-import-across-loss`, `finalize-leaves-no-date-bound`, `rebuild-misdates-writes` | the last, from a fix | fixed |
| the same | `old-seal-says-renewed`, `old-seal-passes-failover` | the first, from a fix | fixed |
| the fixes of keys and deployment | `rebuild-ends-rotation`, `rebuild-strands-coordinator` | yes, from a fix | fixed |
| the same | `old-addresses-stop-cluster` | yes, from a fix | That fix was undone, so [`restart-needs-dns`](bugs/restart-needs-dns.md) is open. |
| the same | `root-shuts-group-place`, `work-dir-forgets-state` | other cases, and a fix | The first is open. The manual's procedure now avoids the second. |
| the last fixes | `new-leader-passes-audit`, `final-import-loses-messages`, `check-overwrites-archived-blob` | other cases, and a fix | They are fixed, and nobody independent has tried those fixes. |
| the same | [`long-rename-enters-new-directory`](bugs/long-rename-enters-new-directory.md) | another case | fixed |

## What held

- 315,000 requests agreed with a model of all three services under kills, pauses, cuts and splits, with events and the change feed. Three imports of a changing source matched it.
- Directories and backups of formats 2 and 6 to 9 opened whole. The recorder's rolling upgrade from 0.9.0 passed three runs of three, one with power cuts.
- Failovers, promotions, links, restores and imports that were killed lost nothing when they were run again.
- Eleven rounds of disks that were really full gave no wrong answer.
- Twelve promises that had never been checked held in one run each.

## The recorder's runs

These are of 39258d5f, before the fixes, with 50 to 70 s of faults in place of 130. Of 44 runs, 36 passed. Ten steps were not reached, among them `keys`, `narrow` and `two-racks`, and one upgrade was stopped before its verdict.

| Step | Flags | Verdict | Answers of 2xx | Longest gap, s |
| --- | --- | --- | --- | --- |
| havoc-392006 | -duration 70s -flood -backups | passed | 75125 | 0.3 |
| havoc-392007 | -duration 70s -plain -rewrites -hard -large | **failed:** peak-memory(1), 302 MiB | 57904 | 1.7 |
| crash-392013 | -duration 70s -site | passed | 74928 | 3.5 |
| crash-392014 | -duration 70s -racks 4 -rewrites -hard -large -versions | passed | 84306 | 4.1 |
| upgrade-392016 | -duration 70s -power -rewrites | passed | 132459 | 1.4 |
| blackout-392018 | -duration 70s -power -rewrites -hard -large | **failed:** peak-memory(1), 300 MiB | 71272 | 0.8 |
| storm-392020 | -duration 70s -racks 7 -slow -rewrites -hard | passed | 104662 | 1.0 |
| rebuild-392022 | -duration 70s -rewrites -hard -backups | passed | 78310 | 0.6 |
| recover-392023 | -duration 70s -rewrites | passed | 95402 | 0.1 |
| hard-392025 | -duration 70s -plain -large | **failed:** peak-memory(1), 304 MiB | 122703 | 1.6 |
| disks-392032 | -duration 70s | passed | 84460 | 0.4 |
| cold-392035 | -duration 70s -racks 4 | passed | 139726 | 1.5 |
| crash-393011 | -duration 70s -backups | passed | 113324 | 1.1 |
| storm-393019 | -duration 70s -large | **failed:** peak-memory(1), 310 MiB | 78252 | 3.2 |
| cold-393035 | -duration 70s -racks 4 | passed | 153680 | 2.0 |
| journal-393036 | -duration 70s -racks 4 | passed | 140177 | 2.2 |
| stall-394001 | -duration 60s | passed | 73315 | 1.4 |
| havoc-394010 | -duration 60s -site -rewrites | passed | 92037 | 3.3 |
| ops-394026 | -duration 60s -tls | passed | 55636 | 6.8 |
| clocks-394028 | -duration 60s | passed | 67261 | 2.5 |
| leaderless-394029 | -duration 60s | known: leaderless-gap(5) | 74920 | 1.6 |
| links-394030 | -duration 60s | passed | 65298 | 1.6 |
| three-racks-394034 | -duration 60s -racks 3 | passed | 60215 | 2.5 |
| crowd-394038 | -duration 60s -duration 30s | **failed:** peak-memory(1), 130 MiB | 69483 | 4.4 |
| chaos-394039 |  | passed |  |  |
| havoc-395005 | -duration 60s -racks 7 -versions | passed | 74359 | 1.4 |
| stall-396002 | -duration 50s -rewrites -slow -versions | passed | 59665 | 3.8 |
| havoc-396003 | -duration 50s | passed | 45385 | 1.0 |
| havoc-396004 | -duration 50s -lag | passed | 38268 | 1.5 |
| havoc-396009 | -duration 50s -power -plain -rewrites | **failed:** gap(11) | 50991 | 17.1 |
| crash-396012 | -duration 50s -lone-roles -racks 4 | passed | 57738 | 4.7 |
| upgrade-396015 | -duration 50s -rewrites -hard -large | **failed:** peak-memory(1), 304 MiB | 133328 | 3.0 |
| havoc-396009 (again) | -duration 50s -power -plain -rewrites | passed | 54242 | 0.3 |
| idle-then-rack-397042 |  | passed |  |  |
| one-wrong-clock-reboot |  | passed |  |  |
| one-wrong-clock-three |  | passed |  |  |
| one-wrong-clock-glitch |  | passed |  |  |
| log-that-blocks-failover |  | passed |  |  |
| log-that-blocks-storage |  | passed |  |  |
| frozen-disk-logs-kill |  | passed |  |  |
| frozen-disk-both |  | passed |  |  |
| remove-dead-node |  | passed |  |  |
| delete-that-failed |  | passed |  |  |
| lapsed-lease-read |  | passed |  |  |

`peak-memory` counts mapped files, and memory without them stayed within the budget of 300 MiB, or 128 for `crowd`. It was not traced further.
The gaps of up to 17 s came before that run's first fault, at a load average of over 200. Its seed was run again, alone, and passed. Starvation is the likely cause, and is not proven.

## Second readings of changed tests

Independent readers compared the tests that had changed with their earlier forms. They found these looser, and the others as strict.

| test | what it now allows | why |
| --- | --- | --- |
| `TestOnlyALossAfterAnUpgradeHasBegunClosesTheAccounts`, `TestNodesWithoutExtentsFindCoordinatorsThatWereAllReplaced` | Empty replicas without a record are dropped before health is demanded. One with bytes still fails. | An interrupted creation may leave them, as the runbook says. The first failed a whole run of CI for that. Starved, it then passed 64 runs of 64. |
| `TestABlockThatARestoreMayHaveShortenedIsNotCommitted` | It is gone, and its case is expected to fail. | The rule that it demanded lost sound blocks. |
| `TestAnUncommittedBlockThatLacksAPieceIsNotCommittedOrMoved` | A rename may carry marks of lost pieces. | The marks are what refuses a later commit. |
| `TestAMasterKeyAmongTheDataIsRefused` | Such a key is reported, and not refused. | The refusal stopped clusters that 0.9.0 had run. |

## The leads

| lead | what became of it |
| --- | --- |
| After a flush, `strake usage` once listed one of 36 tables of 300 kB. | It was [real, and is fixed](bugs/usage-merges-tables.md). |
| With versioning, Set Blob Metadata on a page blob of 270,000 pieces once got 409. | It is a refusal that changes nothing, and the reference now has it. |
| The `BlobCreated` of an imported blob has an outdated ETag. | It is no bug. The event has the ETag of that write, and setting the times is a later one, which the change feed also records. |
| An imported blob's version ID may sort before older ones. | It was [real, and is fixed](bugs/imported-version-sorts-first.md). |
| A failover with losses at both sites advises discarding the secondary. | It was [real, and is fixed](bugs/failover-advises-discarding-only-copy.md). |
| An import cannot finish while a version refers to a lost extent. | By reading, that is so. Its refusal names the blob and is true, and nothing more is lost. |
| The rename of a directory that held the source of a long rename once got 500, and left both directories. | It is an interrupted rename, which is finished later. `TestAFileEndsInOnePlaceIfItsDirectoryIsRenamedAmidItsLongRename` shows both. |
| Replacing every disk during a long outage of the secondary may lose the date bound. | It was [real, and is fixed](bugs/replaced-disks-lose-date-bound.md). |
| A rotation whose first step is interrupted does not make the missing shares again. | By reading, that is so if the leader already has its share. The command then refuses, and the key in use stays. It has not been run or changed. |
| An interrupted `coordinator found --finalize` leaves format 9. | By reading, that is so until `strake upgrade finalize`. The second run says truly that it has changed nothing. |
| A rule may delete the target of a suspended rename's merge. | It was [real, and is fixed](bugs/expiry-strands-suspended-rename.md). |
| Rules may not be held in a full cluster. | By reading, they are. A full cluster takes the write that holds them, and no account opens before that. |
