# etcd-exit: a coordinator's process ends if etcd cannot make a file, or meets a damaged page

## How it showed

In an independent check, `vanished-disk` removed the leader's files 157 ms before etcd wrote a snapshot, and the process ended with "panic: failed to save snapshot".
Nothing was lost, the longest gap was 0.6 s, and it rejoined when it was started again. But a coordinator whose files are gone is promised to replace them by itself. `strake chaos` has long excused this exit.
In another run `lying-disk` zeroed a page of a running coordinator's database, and it ended with "Page expected to be: 527, but self identifies as 0". That too is excused there, and lost nothing.

## Cause

Etcd panics, on a goroutine of its own, if it cannot write a snapshot. The probe that notices missing files runs once a second. [A shortage of descriptors](descriptors.md#left) can do the same. The database panics on a page that makes no sense.

## Fix

None.

## Tests

`TestAMemberWhoseFilesVanishJustBeforeASnapshotGoesOn` is expected to fail. The damaged page has no test of its own yet.

## Cost

None.

## Tried and failed

Nothing was tried.

## Left

All of it. Etcd panics through its logger, whose hook could note the damage and end only that goroutine. The member would then have to be stopped without that goroutine's help.
