# restored-halves-revive-file: a rename that was restored in parts brought back a deleted file after a step of the calendar

## How it showed

If a file had both names, and the new one has been deleted, whoever finishes its rename "leaves the file at its old name" (`docs/reference/data-lake.md`).

An independent test of the fix for [rename-restored-in-parts](rename-restored-in-parts.md) restored a rename's destination into another cluster, and deleted such a file there. It set the calendar back by 40 s, and restored the source. The rename was finished, and the file was back under its new name. It showed in 2 runs of 2 at 2b0e7ce8. In the control the calendar stays as it is, and that passed its one run.

## Cause

`resumeRename`, in `internal/backup/rename_records.go`, moves the record's `MovesUpTo` by the shift of the source's restore. `admitResumed` compares that with the run times of the destination's departures. So if the source's shift is the greater, a delete that followed the first restore seems to be from before the rename.

## Fix

A restored record also says how much further its destination's run times have been moved than its source's. Whatever is compared with the destination's rows allows for that.

## Tests

`TestARenameThatIsRestoredInPartsWithTwoShiftsRevivesNoFile`, in `test/backup/virtual`.

## Cost

A restored record has one more number.

## Attempts to break it

**Held:** At 933d727c the script that showed it passed. At 60ea8d72 it also passed with the calendar set an hour forward, after one run in which no file had both names. Nothing else was tried.
