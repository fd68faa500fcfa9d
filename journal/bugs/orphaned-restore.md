# orphaned-restore: a restore succeeded into an account that had been deleted meanwhile

## How it showed

An account's only table was being restored, and `strake account delete` took the account for empty. The restore then reported success. Nobody could read or remove the table, and so the account's name could not be used again.

## Cause

A table or a container is hidden until it is published. The command that publishes it was not among [those that a deleted account turns away](deleted-account.md).

## Fix

It now carries the same guard. So either the delete finds the table, or the restore fails and says that there is no such account.

## Tests

`TestARestorePutsNothingIntoAnAccountThatIsDeletedMeanwhile`, in `test/backup`, and `TestOfAGuardedCommandAndADeleteOfItsAccountOneSucceeds`, in `internal/object/account`.

## Cost

A restore reads the accounts once more.

## Tried and failed

Nothing. Rejected on paper: counting a hidden table as data. A restore that was given up would then keep its account for 30 days.

## Attempts to break it

By reading, and nothing broke. An account that only the front-ends name passes the guard, as does one that the restore has made.
