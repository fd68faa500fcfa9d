# forgotten-withdrawal: a forced recovery brings withdrawn access back if no front-end remembers it

## How it showed

It is what the fixes of [key-comes-back](key-comes-back.md) and [rules-come-back](rules-come-back.md) have left. A test in process shows it for a queue's policy.

## Cause

Once the rows have gone back, only the front-ends' `access.json` records a withdrawal. Rules wait for each listed front-end, but not for one that has been removed, and one that has lost its file has nothing to tell. A front-end is not listed if that entry was lost along with the note. Keys and grants wait for nobody, so they admit until a front-end that remembers has loaded the accounts.

## Fix

One part is fixed. A front-end used to learn of a withdrawn key, grant or issuer up to 3 s after its command had ended, so a power cut in that time left no record at all. The command now has every front-end store it first, and passes over one that takes more than 2 s.

## Tried and failed

A build made keys and grants wait for the roll call as rules do. On real processes, in one run, a cluster of four racks lost one node and most coordinators, and was recovered from one that had missed no write. Every read with the account's key got 503 until the node had been removed. Without the wait it got 200. Two earlier runs had no public container, and so no roll call to wait for.

It was dropped. It shuts all clients out after any disaster that takes one front-end, and the only way on is to remove that node, which forgets the withdrawal just the same. That removal is also refused while the node has an only copy, and the manual advises against it until the loss is known.

## Left

If every front-end that knew has been removed or has lost its file, no fix is possible. Take two runs, of which only one had the withdrawal, and in which the same disks survive. They hold the same bytes, so the cluster must act alike in both. It could only end all keys and rules, also in the run in which nothing had been withdrawn.

While those front-ends are merely down, a key or a grant admits until one of them starts.

## Tests

`TestAFrontEndHasStoredAWithdrawalWhenItsCommandEnds`, in `test/operations`, failed without the fix for 8 rotations of 8. `TestAWithdrawalOutlivesEveryFrontEndThatKnewOfIt`, in `internal/object/withdrawal`, is expected to fail.

## Cost

It needs format 8, for the call `accounts.remember`. A command that withdraws a credential takes up to 2 s longer.

## Attempts to break it

**Held:** This is of the part that is fixed. In an independent test on real processes at b710d358, a grant was revoked, and a stored and a configured key were rotated, all at once while one coordinator was behind. Every node was killed as soon as the commands had ended, and the cluster was recovered from that coordinator. All three got 403 at every front-end, in the one run that reached its end. It did not check that the rows had gone back, and a kill loses nothing from the kernel's cache. An earlier run failed from a mistake in its script.
