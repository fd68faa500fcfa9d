# retention-shows-extra-day: a blob that had just been deleted could show one more day of retention

## How it showed

`TestProtection` failed one whole run of CI in three, at its check of a version that had just been deleted. Its log does not say which value was wrong, so the cause is inferred by reading.

## Cause

A timer starts a little late, so that it cannot end early. A listing that came within that time saw over seven days left of seven, and showed 7 where it otherwise shows 6.

## Fix

The count of days leaves out a minute, which is more than a timer starts late. What is kept, and for how long, is unchanged.

## Tests

`TestATimersLateStartAddsNoDayOfRetention`. `TestProtection` is unchanged.
