# paused-choice-opens-later-loss: a paused command's choice about access counted for a later loss

## How it showed

It was found by reading, in a search for other steps that [ask once and act later](stalled-renewal-drops-policy.md), and then shown in a test in virtual time. It was not run on real processes.

## Cause

A command accepts its loss, and then tells the leader what is to become of access. The leader took that for the latest loss, whichever that was. So a paused `--keep-access` could open the accounts after a later loss, or replace a later `--renew-access` that was under way. `strake account reopen` had the same gap after its prompt.

## Fix

The choice names the least version that it is for, and the leader records it only if no row may have gone back since. The choice of a command that accepted the loss also gives way to any that is on record, since it was made before the loss. Either way the command reports what it finds.

## Tests

`TestAPausedCommandsChoiceGivesWayToWhatCameAfterIt`.

## Cost

A new call, which a leader of 0.9.0 lacks. A forced seal or the reopening of a range learns its least version just after its order. If it is paused exactly there, its choice still counts for a later loss for which none has been made.
