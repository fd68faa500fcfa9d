# late-protection: soft delete was confirmed before it was in force

## How it showed

Of 60 blobs that were deleted through other front-ends just after Set Service Properties had been answered, 38 could not be undeleted.
An upload that had begun before `strake account protect` overwrote a blob 15 s after it, and kept nothing.

## Cause

An account's protection travels with each command. It came from the front-end's copy of the accounts, which is up to 3 s old, or 27 s
under faults, and it was read once, when the request began.

## Fix

A change records the accounts' version in the account's catalog of containers, and raises the floor in every range of its blobs, before it is confirmed.
A front-end that is turned away looks the container up again, learns that version, reads the accounts if its copy is older, and makes the
command anew. A container's delete is checked in the catalog itself, and a permanent delete at the blob's owner. No clock has a part in it.

A request that finds nothing to change does the same, since an earlier one may have failed halfway. So does a restore from a backup.

## Tests

`TestProtectionIsInForceEverywhereOnceItIsConfirmed` and `TestAnUploadThatIsUnderWayHeedsANewProtection`, in `test/blob`,
and `TestAnImportedProtectionShutsOutOlderCopies`, in `internal/object/account`.

## Cost

- A change, and any Set Service Properties with a `DeleteRetentionPolicy`, logs a write in each range of the account's blobs, and fails while one is out of reach.
  Each front-end then looks up each container once more. `strake account protect` no longer waits 4 s.
- Commands on blobs are one byte longer. The catalog has a new row and a new command.

## Tried and failed

Nothing. Waiting for the copies to age was rejected on paper: it bounds neither a stalled front-end nor a command that waits out a failover.

## Attempts to break it

A request to switch soft delete off got 500 and waited in the accounts' log. A request to switch it on then read the old row, found nothing to change, and was confirmed. The first took effect after that.
Such a request now first waits for the accounts' log, and so fails while that range takes no writes. `TestAChangeThatFailedDoesNotOvertakeOneThatLooksNeedless` plays this on a model of the log.
