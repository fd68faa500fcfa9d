# removals-take-both-front-ends: two removals at once took the last two front-ends

## How it showed

An independent test of maintenance removed the only two front-ends at once. Both commands succeeded, and nothing served. With no fault that happened in 1 run of 3 at 52c4c11c. With one follower among the coordinators paused it happened in 2 runs of 2 at 3f30d1d7. The control runs the commands in turn, and the second was refused in 2 runs of 2.

## Cause

By the code, `checkRoleStays` (`internal/cli/remove.go`) knows of another removal only from the stream manager's state of that node. A node without the extent role has none, so nothing records its removal before it is shut out. This is what [last-live-front-end](last-live-front-end.md) left.

## Fix

From format 8 on, the command announces a front-end to the leader before it shuts it out. The coordinators store that, and answer with all that have been announced before. None of those counts as staying.
A command that is refused withdraws its announcement, and so does `strake node undrain`.

## Tests

`TestAFrontEndIsNotRemovedWhileAnotherCommandRemovesTheOther`, in `test/operations`, which also changes the leader. The script that showed the bug passed in its one run with the first fix.

## Cost

Two procedures, and a small record for each front-end that has been removed. If a command is interrupted just before its last step, its node counts as going until it is removed or undrained. The refusal of another removal names it.

## Tried and failed

The first fix kept the announcements in the leader's memory, for a minute. After a change of leader the test's second removal succeeded.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes started two removals for each of three front-ends at once, and killed the leader 0.12 s later. In the one run two front-ends went, and the third served. Once a fourth had been added the third could be removed, and the fourth could not.
