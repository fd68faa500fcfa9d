# etcd-exit: a coordinator's process ends if etcd cannot make a file

## How it showed

In an independent check, `vanished-disk` removed the leader's files 157 ms before etcd wrote a snapshot, and the process ended with "panic: failed to save snapshot".
Nothing was lost, the longest gap was 0.6 s, and it rejoined when it was started again. But a coordinator whose files are gone is promised to replace them by itself. `strake chaos` has long excused this exit.

## Cause

Etcd panics, on a goroutine of its own, if it cannot write a snapshot. The probe that notices missing files runs once a second. [A shortage of descriptors](descriptors.md#left) can do the same.

## Fix

None.

## Tests

`TestAMemberWhoseFilesVanishJustBeforeASnapshotGoesOn` is expected to fail.

## Cost

None.

## Tried and failed

Nothing was tried.

## Left

All of it. Etcd panics through its logger, whose hook could note the damage and end only that goroutine. The member would then have to be stopped without that goroutine's help.
