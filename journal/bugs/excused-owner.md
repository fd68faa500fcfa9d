# excused-owner: an owner with a bad link was excused without limit when its load rose

## How it showed

One server's link fell to 20 Mbit/s while it was quiet, and then one of its keys got busy. It was called limping, but kept the range for up to 60 s, and writes stopped for 10 to 56 s.

## Cause

A verdict is put down to load if no server has carried as much. In a quiet cluster none has, and the excuse had no limit of time.

## The first fix

The excuse was made to run out: after 4 s if tests of bandwidth showed that other links could carry the load, after 30 s with no such test, and after 2 minutes at most. Flushes and replays had excuses of their own.

## Its cost

A range whose load is too much for any server may be failed over for nothing: once early, and then every few minutes, each time with a replay. A link that allows bursts looks wider in a test than it is: with all links at 100 Mbit/s, that move stopped a range for about 4 s.

## Tried and failed

For what is left, a flush was excused for 9 s, and a replay for twice as long as it took. A sick owner still kept its range for 10 to 12 s in two cases of three.
And sound servers lost theirs: `TestALongReplayIsDoneOnceAndCostsItsServerNothing` and two tests in the partition manager failed. So that was undone. Time alone cannot tell the two apart, since the flush itself takes 20 s on a narrow link.

Attempts to break it then found four excuses that still had no limit. With those mended, a sick owner still kept its ranges for up to 35 s, and a second one for 2 minutes.

## The fix

[All excuses are gone](../three-states.md). Only a move tells a sick server from an overloaded one, so the move was made cheap: the owner seals its log, and nothing is flushed or fenced.
A sick owner loses its ranges in 1.3 to 3 s, whatever it is doing, and within 8 s if it is under a surge. A second one loses them within 8 s if the first is still sick.

`TestNothingThatASlowOwnerIsDoingKeepsItsRangeThere`, `TestASlowOwnerUnderASurgeGetsOnlySoLongToSplit`, `TestARangeLeavesASecondFaultyOwnerInTime` and `TestARangeThatMakesEveryOwnerSlowMovesEverMoreSeldom` are the tests.

## The third fix

If a range's last owner recovered as soon as the range left, the range was taken for the cause, and rested for 30 s or more. A next owner that turned slow kept it meanwhile.
In the simulation, with a steady load and the balancer off, writes then waited for 24 to 27 s in four runs, which was nearly all the time that was watched.

Too much load makes every owner serve about as much, whereas a faulty owner serves far less. So the manager now remembers the most that any server has lately served of a range, and the parts of a split inherit that.
A range leaves during its rest if its requests queue at a fail-slow owner that serves under 30% of that, in all its ranges together. The same four runs then had waits of 2.9 to 5.7 s.

`TestARangeLeavesASecondFaultyOwnerThoughTheFirstHasRecovered` and `TestAPartLeavesAFaultyOwnerJustAfterItsSplit` failed before.
Such a move clears that memory, so a range that cripples every owner does not go round. Without that, `TestARangeThatCripplesEveryOwnerCutsOnlyOneRestShort` saw 24 moves in a minute.

The cost is one more move of a range whose throughput has collapsed for a reason of its own.

## The fourth fix

An owner that served half of a steady load kept a range for 30 s. The manager now also remembers what a range was served while it had no queue.
The range leaves during its rest if a fail-slow owner serves under 80% of what is offered, and that offer is at most 1.3 times what it remembers. That never cuts two rests short in a row.

The first case of `TestARangeThatHasJustMovedLeavesAnyFaultyOwner` failed before. The cost is one more move of a range whose requests have become dearer.

## The fifth fix

The cluster now [measures its links' rate](../full-links.md#measuring-the-rate), which tells the two tests at the end of this file apart. A range leaves any fail-slow owner whose link and processors have room, whatever its load and however many owners have queues.
The second case of `TestARangeThatHasJustMovedLeavesAnyFaultyOwner` passes, and the fourth fix is deleted. After four such moves in a row the range rests for four minutes, since it is then the likelier cause. The rest of this file is from before that.

## Limits

A range still stays out its rest at an owner that serves over 30% of what another did, if its load has risen too. So does one at a third faulty owner in a row, if that has never served it well, or if its log has over 16 MiB.
It also stays while over a third of the owners have queues, or their machine is full.

Two of those limits were taken out in turn: that on a load that has risen, and that on many queues. The manager's tests of queues passed without each, and without the first a key that swamps its owner still moved at most once, in ten simulated runs.
Neither change was kept, since there was no time to try it under a cluster-wide overload. There [sound owners are called `limping`](busy-owner-limps.md) too, and [repeated moves](busy-links.md) are among the causes of the longest waits.

Nothing further was tried. Later traces of [busy links](busy-links.md#the-second-fix) showed that most long waits there begin with such a move, so a rule that moves sooner would trade this bug for that one.

A range now leaves four such owners in a row [if their links are known to have room](../full-links.md).

## Attempts to break it

An independent test narrowed the link of a busy range's owner to 0.5 MB/s, and then that of its next owner. The range moved after 2.4 s and 3.9 s, and no read was wrong. With a limit of 0.2 MB/s on each connection instead, the key that it watched kept its owner for the 20 s of each fault, as it did in 4ec3250f.

The second case of `TestARangeThatHasJustMovedLeavesAnyFaultyOwner` is marked as an open bug: the range stays for 60 s at a third faulty owner, and the mark excuses up to two minutes.
No rule of the manager can pass both that and `TestARangeThatCripplesEveryOwnerCutsOnlyOneRestShort`. In each it sees three owners in a row turn slow, serve a fiftieth, and recover as the range leaves. One demands a third move within 8 s, and the other forbids it for a minute.
