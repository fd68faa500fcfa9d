# suspended-write: a front-end that woke from a suspension sent an old write as a young one

## How it showed

A write reached a front-end just before its machine was suspended for 11 s. A newer write was acknowledged elsewhere meanwhile. The front-end woke, answered 201, and the old write won.
That was seen with real processes whose monotonic clock was held back, and again with their wall clock held back too. In tests of one package, an owner that woke took a write from before, and a front-end accepted a key that had been replaced.

## Cause

[The life of a write](../life-of-a-write.md), and the age of a front-end's copy of the keys, went by the monotonic clock alone, which stands still in a suspended or paused machine.

## Fix

`wait.Pauses` counts the time that the wall clock shows the monotonic one to have missed. It only ever makes something older, so a wrong wall clock can cause a refusal and nothing worse.

- A router takes a pause off the life of every write that arrived before it was noticed, or within a second after, since a client's presence is trusted for that long.
- If the wall clock stood still too, the other end tells. A deadline that rests on a reading of the owner's clock from before the pause is still right. Each new reading brings the cluster's time, and the router compares that with the last before it uses the reading.
- An owner that notices a pause voids every deadline from before it, and treats its pending writes as overdue. It also notices one when a router's estimate of its clock is over half a second ahead.
- The copies of the keys and of the access rules also expire by the wall clock.

## Tests

`TestAWriteIsAsOldAsThePauseThatItWasHeldThrough`, `TestAnOwnerThatWasSuspendedTakesNoWriteFromBefore`, `TestAWriteThatWasPendingThroughASuspensionIsOverdue`, `TestAnOwnerWhoseClocksBothStoodStillLearnsThatFromANewerWrite`,
`TestAFrontEndThatWasSuspendedTrustsNoOldKey`, `TestAnAnswerFromBeforeASuspensionIsOld`. The real processes now refuse the old write. All clocks were emulated: no hypervisor was tried.
`TestAnOwnerWhoseClocksBothStoodStillTakesNoWriteFromBefore` and `TestAFrontEndWhoseClocksBothStoodStillTrustsNoOldKey` show what is left, and are marked as known.

## Cost

When a front-end notices a pause of over 7 s, or a step forward as long of its wall clock or of the cluster's time, it answers writes with 503 for a second. A step of an owner's wall clock has the writes on their way to it sent again.
Each step forward counts, so a front-end whose wall clock flaps by that much every second refuses all writes until a second after that ends. It learns of `strake clock accept` with its next reading of a clock, which may be a minute later.
Each write reads the clocks a few more times. An idle router reads one server's clock about once a minute. The answer to `range.read-clock` has a new form.

## Tried and failed

At first a router kept a reading that had come without the cluster's time, from a server that had just started, and so had nothing to compare the next with. Real processes showed that.

Rejected on paper: `CLOCK_BOOTTIME`, which costs a system call and shows no pause that the wall clock does not; and having an owner ask another machine's clock between a write's arrival and its place in the log,
which would add a round trip to every write and still miss a pause after the answer.

## Attempts to break it

Six clients that never retried wrote 31,000 blobs to real processes on a busy machine, in a build whose routers also went by the injected wall clock. One machine's clock flapped by a minute, then all did, by 0.1 s and by a minute.
Then all stepped five minutes ahead and ten back, and each step was accepted. No write that got 503 was applied, and none that got 201 was missing. Writes were refused only as the cost above says, and never for the small flaps or a step back.

One thing broke. The steps of a clock that flapped by decades added up to more than a duration holds, and the sum turned negative, which would have lengthened a write's life.
No pause now counts for over a minute. `TestNoStepsOfTheWallClockMakeAnythingYounger`.

Letting a step back cancel a step forward would spare the refusals, but could hide a real suspension, and was not done.

## Left

Only for a machine all of whose clocks stood still, as a paused virtual machine's may:

- An owner that was not replaced meanwhile, as when no coordinator leads, takes an overdue write if that comes before any newer one shows it the pause. That includes a write that its own front-end held.
- A front-end trusts its keys until its next refresh, which is within 3 s if it can reach the accounts, and otherwise for what was left of 27 s.
- A front-end cannot tell a pause of under a second, or one before any server has told it the cluster's time, which it asks for as it starts and before its first write.

Stop a node before pausing its machine.
