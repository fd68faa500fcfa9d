# both-rebooted-end-timers: a lease ends early at a secondary that is promoted just after both sites have rebooted

## How it showed

"After an outage, timers end late and never early" (`docs/guarantees.md`).

In an independent test of the fix for [rebooted-secondary-ends-timers](rebooted-secondary-ends-timers.md), both sites stored their time at the same moment. The primary stopped, and another account kept one of the secondary's ranges busy for 18 s. All the machines of both sites were then rebooted. The primary granted a lease of 15 s, and was lost.
The promoted site took a write without the lease after about 3 s, in 3 runs of 3 at e58a640f. In the control the other account is idle, and the write got 412 in its one run.

## Cause

`followClock`, in `internal/object/site/clock.go`, asks for the ranges' leads only if the range with the link's progress is out of step with the primary. Here both sites go back to about the same run time, so that range is in step. The skew stays as it was, and the busy range is ahead of the primary.

## Fix

A front-end asks all the ranges for their leads at each reading, until it has once seen none. It may have outlived the outage, or a range may not answer. So a promotion without the primary also sets the account's run time back by the greatest lead of its ranges, in the step that ends the link. A planned failover is refused while there is a lead, as before.

Asking all ranges at every reading, for good, was rejected. Every server sends such readings, and one range that was down would stop the whole link.

## Tests

`TestAPromotionAllowsForARangeThatIsAhead`, in `internal/object/site`.

## Cost

If the skew had allowed for the lead already, timers end late by up to twice the lead.

## Attempts to break it

**Held:** At 2b0e7ce8 an independent test on real processes repeated the case with a lease, a hidden message and a message's lifetime, each of 20 s. It also killed and restarted the busy range's owner just before the promotion.
In the one run all three ended after 56 s. That is late by twice the lead of 18 s, as the cost says.
