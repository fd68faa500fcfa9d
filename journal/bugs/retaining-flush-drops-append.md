# retaining-flush-drops-append: past a file's limit, a flush dropped an append that it was to retain

## How it showed

An append that was acknowledged can be flushed within seven days (`docs/reference/data-lake.md`).

An independent test of the fix for [append-never-flushed](append-never-flushed.md) gave a file of 49,996 blocks four appends with gaps, and then filled those. Two flushes with `retainUncommittedData` took seven of the eight. The last was then gone, and its flush got 400 `InvalidFlushPosition`. It showed in 2 runs of 2 at 2b0e7ce8. In the control the file is ten blocks shorter, and that passed its one run.
In one other run, an append with `flush=true` and `retainUncommittedData` succeeded past the limit, and its repeat got that 400 too.

## Cause

`flush`, in `internal/object/blob/file.go`, clears the ID of a block that lies past the limit. `unstage` then deletes by that ID, so the row stays while the stage's count falls. A later flush counts the row again, takes the stage for used up, and drops it. `admitRepeat` needs the cleared ID and sum too.

## Fix

The ID is cleared only in the file's own copy of the piece. An append with `flush=true` is refused past the limit even if it retains the others, since its repeat could not be recognised. The same append and flush succeed as two requests.

## Tests

`TestFlushesPastAFilesLimitRetainEveryLaterAppend`.

## Cost

None.

## Attempts to break it

**Held:** At 7120567e the script that showed it passed. Then an independent test on real processes sent 2,800 random appends and retaining flushes to 40 files of 49,990 to 50,000 blocks, with renames, snapshots and kills of the range's owner. Every acknowledged append without a gap before it could be flushed, and read back right.
