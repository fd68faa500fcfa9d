# retention-shows-extra-day: a blob that had just been deleted could show one more day of retention

## How it showed

`TestProtection` failed one whole run of CI in three, at its check of a version that had just been deleted. Its log does not say which value was wrong, so the cause is inferred by reading.

## Cause

A timer starts a little late, so that it cannot end early. A listing that came within that time saw over seven days left of seven, and showed 7 where it otherwise shows 6.

## Fix

The count of days leaves out a minute, which is more than a timer starts late. What is kept, and for how long, is unchanged.

## Tests

`TestATimersLateStartAddsNoDayOfRetention`. `TestProtection` is unchanged.

## A second reading

The log shows two entries, of which the first is marked as deleted. The listing's order and its marks depend on no time, so the days are what is left. A timer starts late by about a heartbeat's round trip, which a busy machine makes longer than the test's two requests.

Of the other timers, only a lease that is breaking shows what is left of it. `x-ms-lease-time` is a second more than was asked for if that round trip takes over half a second. That is right, since the client must wait so long, and no test of a real cluster compares it.
