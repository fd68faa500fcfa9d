# descriptors: a moment without file descriptors failed every disk until an operator acted

## How it showed

With a limit of 4,096 open files, strangers who sent nothing took every node to that limit; with 16,384, one account's idle connections did. A minute after they had gone, all disks were still "failed", and every write got 503.

## Cause

Connections were bounded by memory alone. A directory is opened each time that it is synced, and any error of that was taken for a failed `fsync`, which is final.

A coordinator that inspected its disk during a shortage called it damaged, and remembered that. And etcd ended the process when its purge, every 30 s, could not list a directory.

## Fix

Each kind of descriptor that an outsider can make a node hold has a share of the limit (`admission.Share`), and together they leave at least an eighth for peers and journals.

`disk.IsShortage` tells a sync that was never tried from one that failed. The first is tried again, and meanwhile the name does not count as durable, the replica's note is kept, and the journal removes no further segment. The second is as final as ever.

A coordinator that cannot inspect its disk, or build the next one, asks again later. It does etcd's purge itself, and repeats one that fails. A label that could not be stored is stored later.

## Tests

`TestShortageOfDescriptorsLeavesNoHarm` in `internal/stream/extent`; `TestDiskThatIsInspectedWithoutDescriptorsIsNotCalledDamaged` and `TestPurgingGoesOnAfterAFailure` in `internal/coordinator/etcd`;
`TestALabelIsStoredOnceAShortageOfDescriptorsHasPassed` in `internal/node`; `TestStrangersCannotUseUpTheDescriptors` in `test/hostile`; and `TestShortageOfDescriptorsOnEveryNodeLeavesNoHarm` in `test/slow`, which takes all descriptors from every process for 35 s.

## Cost

With a limit below 49,152 a front-end keeps fewer connections than its memory would allow: half of the limit. Below 16,384 it keeps fewer idle files open.

## Tried and failed

Nothing. Keeping the directories open was dropped unwritten: a sync would then reach a directory that had been replaced, and succeed.

## Attempts to break it

A shortage that began while a disk's contents were being recovered still failed that disk until an operator acted. The recovery now begins again, for up to a minute: `TestShortageOfDescriptorsAtAnyStepOfOpeningADiskLeavesNoHarm`.

Coordinators were starved until etcd ended them, at a snapshot and at a new log segment, two or all three at once. They came back with nothing lost, and no disk was called damaged. Such a coordinator now [starts afresh by itself](etcd-exit.md).
