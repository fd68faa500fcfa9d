# feed-repeats-change: the change feed had a change twice

## How it showed

The manual admitted it: the feed held each change once, "unless a failure delays a repeat for over an hour". While that was being mended, a test found a second way, with no failure at all. After the restore of a backup that was made during uploads, the feed had a change twice.

## Cause

A spool had a row for each change that it had seen, and discarded those after an hour by its own calendar. It let every older change pass, since that might be a backlog and not a repeat. So an owner that was paused for an hour, or that died with so old a backlog, got a second copy in. A step of the calendar forward shortened the hour.

A backup pauses deliveries between their steps, so it may have a change both in its blob's outbox and in the spool. A restore loaded the ranges in any order, and an entry is forwarded as soon as it is loaded.

## Options

| option | why not, or why |
| --- | --- |
| A row for each blob, with its last stamp | It is exact, but a row stays for good for every blob that has ever changed. |
| A last stamp for each range | A range delivers in the order of stamps only within a partition key, and splits and merges change the ranges. |
| A horizon from the ranges' watermarks, and drop all that is below it | It loses events. A horizon that 0.8.0 has raised by age may be above a backlog, and one that is restored may be above the new cluster's stamps. |
| **The same horizon, and the sender checks what is below it** | A change is dropped only on its own range's word that the entry has gone. A wrong horizon can then cost a read, and never an event. |
| For a restore: hold changes back until their container is published | We meant to, but the entries of an abandoned restore would then block their range's outbox for 30 days, and `link --discard` waits for that outbox. |
| **For a restore: load the feed's seen rows first** | It needs no state, and loading them twice is harmless. |

## Fix

Every ten minutes the leader takes a watermark of each account whose spools have seen rows, and raises their horizons to it (`internal/object/events/repeats.go`). It leaves alone an account that is being restored, whose entries may not have been loaded yet.
A spool that is offered an earlier change answers with its horizon. The sender asks the blob's present owner whether the entry still waits, and offers only those that do.

## Tests

`TestTheFeedsSpoolTakesEachChangeOnceWhateverTimePasses`, `TestAChangeThatWaitsBelowTheHorizonIsSpooledOnce` and `TestASpoolForgetsNothingWhileItsAccountIsBeingRestored`, in `internal/object/events`.
`TestARestoreHasAnEventForEachChangeAndForNoOther` and `TestTheLeaderHasAnIdleSpoolForgetWhatItHasSeen`, in `test/backup/virtual`.

## Cost

Each range of an account that has had events logs one more record every ten minutes. An idle account costs one read. A spool keeps about ten minutes of seen rows, where it kept an hour, but keeps them all for as long as any of the account's ranges has a backlog.
Horizons rise only from format 9 on, since an owner of 0.8.0 lets all that is below one pass. Until then the rows pile up, at about 30 bytes and the spool's name for each change.

## Attempts to break it

**Held.** An independent test in virtual time isolated owners, or held their connections one way for 20 s, around each of three tenth minutes, when the leader trims. Ranges were moved, split and merged meanwhile. In six seeds of about 11,500 changes, the feed had each acknowledged one exactly once.
So it did in the three runs on real processes that [tried the Last Sync Time](sync-time-passes-write.md#attempts-to-break-it), two of them with nodes of 0.8.0. Neither test was shown to fail on the old code, and none kept an owner stopped in the middle of a delivery for a whole trim.
