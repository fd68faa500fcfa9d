# deleted-account: a deleted account took writes, and its name was then lost

## How it showed

Just after `strake account delete` had returned, a container and a blob were acknowledged. They could be neither read nor removed,
and `strake account create` refused the name for good.

## Cause

The command saw that the account was empty, and deleted its row. Front-ends knew the account for some seconds more, and nothing at the owners turned them away.

## Fix

An empty account can gain only a container, a table, a queue or its services' properties. Those four commands now carry a version of the accounts
in which theirs exists. The delete raises a floor above the version that it read, looks again that the account is empty, and stores its row only
if the version is unchanged. A front-end that is turned away either finds the account gone, and answers 403, or raises the version, which makes the
delete start again. So a delete that is interrupted leaves nothing to undo.

## Tests

`TestADeletedAccountTakesNoWrites`, in `test/auth`, and `TestAnAccountThatIsFilledWhileItIsBeingDeletedStays`, in `internal/object/account`.

## Cost

The delete logs a write in each range that the account's keys overlap, and each of those keeps one floor for the name.

## Tried and failed

Nothing.

## Attempts to break it

Its reproduction passes, and reading found no other command by which a client adds to an empty account. [A restore could](orphaned-restore.md). The accounts' version could go back [in a forced recovery](forgotten-names.md).
