# etcd-exit: a coordinator's process ended if etcd could not make a file, or met a damaged page

## How it showed

In an independent check, `vanished-disk` removed the leader's files 157 ms before etcd wrote a snapshot, and the process ended with "panic: failed to save snapshot".
In another run `lying-disk` zeroed a page of a running coordinator's database, and it ended with "Page expected to be: 527, but self identifies as 0". [A shortage of descriptors](descriptors.md) did the same.
Nothing was lost. But a coordinator with a bad disk is promised to replace its files by itself, and this one stayed down until something started it. `strake chaos` excused these exits.

## Cause

Etcd has no way to fail but to crash. It panics or exits if it cannot make a file. Its database is mapped into memory and has no checksums, so a bad page can make it panic, fault or recurse for ever, on any of several goroutines.
Our own probe and scrub find most damage first, but cannot always.

## Fix

When etcd crashes, the process executes itself afresh. It keeps its ID and the lock on its pid file, so whatever runs it sees nothing but a line in its log. It then rejoins as after any start: from a checked copy, and without trusting its own disk.
Nothing of the old member runs on, so it cannot vote or answer from the damage.

Go copies its report of a crash to a pipe. One thread waits on that pipe in a system call, where a crash does not stop it: [`RestartAtCrash`](../../internal/host/restart_linux.go).
It acts only if the report names a function of etcd's before any of ours. So a broken invariant, or any other panic of Strake's own, still ends the process. So does any crash once the node has been told to stop.
Etcd's exits are turned into such crashes, and so is a member that will not start or stop. A process starts afresh at most once a second.

A coordinator whose files vanish while it is rejoining now begins again. It used to exit, or to wait for ever.

`strake chaos` no longer excuses an exit after `vanished-disk`, `lying-disk`, `flipped-bits` or `misplaced-pages`. A fresh start counts as an exit too, unless that coordinator's disk was being harmed.

## Tests

`TestACoordinatorOutlivesDamageToItsRunningDatabase` and `TestACoordinatorOutlivesALackOfDescriptors` in `test/coordinators`; `TestAMemberWhoseFilesVanishJustBeforeASnapshotGoesOn` and `TestAMemberWhoseFilesVanishWhileItWaitsRejoins` in `internal/coordinator/etcd`;
`TestOnlyAForeignCrashRestartsTheProcess` in `internal/host`; and `TestOnlyABadDiskExcusesAFreshStart` in `internal/chaos/nemesis`.

## Cost

A thread and two descriptors in each coordinator. Any other roles of its process start afresh with it, which their clients see as a failover.
It is the binary now at the node's path that starts, with the configuration as it now is.

## Tried and failed

Nothing. These were rejected on paper:

- **Parking the goroutine in the logger's hook.** The database's own panics and faults do not pass the logger, and nobody can recover from an endless recursion. A parked goroutine also keeps its locks, so the member could never be stopped.
- **A parent process that restarts the node.** Signals, limits and the pid file would each have two processes to go to.

## Left

Off Linux, or with `plain_runtime`, the process ends as before. So it does if its disk refuses writes while it builds its new files: `strake chaos` still excuses an exit after `full-disk` and `failed-fsync`.
A SIGTERM that comes between the crash and the fresh start is lost.
