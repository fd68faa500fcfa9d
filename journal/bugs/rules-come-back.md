# rules-come-back: a forced recovery brought back policies and public access that had been withdrawn

## How it showed

[key-comes-back](key-comes-back.md) recorded it as a limit. On real processes, a public container was made private while one coordinator was down, and the cluster was recovered from that one. An anonymous request had got 403, and now got 200.

## Cause

The rules are rows of the account, and go back with their range. Nothing else recorded the withdrawal.

## Fix

A front-end that has set a resource's rules, or deleted a resource that had any, makes a note of what is left, dated by the resource's range (`internal/object/withdrawal`). It stores the note beside the accounts. Every front-end copies all notes to its `access.json` within 3 s, and stores them again if the rows lose them. A primary sends them to its secondary.

Once a range has had a recovery or a forced seal, its rules admit nobody before they have been compared with the notes. Rules that are older than their note lose what it does not list. The stored rules are then mended, in the background, and before any request that would give them a new date. A queue's row had no such date, and now has one.

Two other designs were rejected. Dropping all rules after a recovery, as a restore does, would destroy settings in one that lost nothing. Keeping the notes in the account's own row would have every front-end reload all accounts at each change, and could starve an operator's rotation.

## Tests

`TestARecoveryBringsBackNoPublicAccess` in `test/coordinators`, `TestWithdrawnRulesAdmitNobodyWhenTheirRangeGoesBack` in `internal/frontend`, `TestTheSecondaryHearsOfWithdrawnAccess` in `internal/object/site`, and those of `internal/object/withdrawal`.

## Cost

It needs format 8. Setting rules takes three to six more reads and one more write. It waits for that write for at most 1 s, and succeeds without it. Deleting a resource, creating a container and setting its metadata take at least one more read. So does each look-up of rules that grant something, which a front-end makes about once a second for a resource in use. None of this was timed.

After a recovery, a front-end admits nobody by such rules until it has reached the accounts' range once.

## When the notes may be incomplete

The first fix admitted by old rules in two cases: if 1,000 later notes had displaced theirs, and while every front-end that had it was down. Both now fail closed.

- Before old notes are dropped, all the account's ranges log how far that goes, [1,000 notes ahead](one-lost-write-ends-all-rules.md). A range that lacks this mark after a loss has gone back further than the notes reach, and loses all its rules (`horizon.go`). A recovery that has lost nothing still changes nothing. Keeping every note would have no bound.
- After a loss, earlier rules admit nobody, with 503, until each front-end that keeps notes has stored them again or has been removed (`roll_call.go`). Rules that are set afterwards admit at once. A rebuild that needs no `--accept-data-loss` skips the wait.

`TestRulesStayWithdrawnOnceTheirNoteHasBeenDropped` and `TestEarlierRulesWaitForTheFrontEndThatMayKnowBetter` show these. The wait takes some seconds even if all front-ends are up, and a container with such rules takes no new metadata meanwhile. What is left is [forgotten-withdrawal](forgotten-withdrawal.md).

## Limits

A policy that was changed in a lost write is removed, even if the change had widened it. Until the stored rules are mended, which takes 3 s for every 128 notes, their owner still sees the old ones. A secondary goes on showing them. CORS rules admit nobody by themselves, and still go back.

## Attempts to break it

In an independent test on real processes at 50d49dc3, four tables, two queues and three containers lost their rules or were deleted, and a recovery gave up those writes. Two of the tables had capitals in their names. All nine admitted nobody at any front-end, at once and 10 s later, in one run. A discarded copy showed [discarded-note-ends-access](discarded-note-ends-access.md).

In an independent test on real processes at 50d49dc3, a recovery at a secondary brought back a public container that had been deleted. It admitted nobody, also after a promotion and a change of its metadata, in one run.

## Attempts to break it

An independent test found [discarded-note-ends-access](discarded-note-ends-access.md). It also saw, by reading, that a delete left no note if its first attempt failed after taking effect, and its retry got 404. Such a retry now makes one, and the test in `internal/frontend` has that case.

**Broke:** The two parts that fail closed were tried in an independent test on real processes at 2b0e7ce8. The roll call held in one run. A rebuild that lost nothing, with one front-end removed and another down, left a container public within 3 s. After a recovery, that container got 503 until the missing front-end had been removed, and 200 within 2 s of that. One whose delete had been undone admitted nobody throughout.
The horizon showed [one-lost-write-ends-all-rules](one-lost-write-ends-all-rules.md) and [secondary-misses-notes](secondary-misses-notes.md).
