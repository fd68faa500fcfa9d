# stale-expiry: an expiry rule went on deleting after its removal

## How it showed

About 600 blobs were deleted after `strake account expire --remove` had returned. A leader that had been stopped for 21 s woke, and
destroyed 112 blobs by a rule that had been removed, although soft delete had been switched on meanwhile.

## Cause

The leader read the accounts once for each step of 1,000 blobs, and nothing checked its deletes against later changes.

## Fix

A change of the rules is put in force as [one of the protection](late-protection.md) is. The ranges turn away a delete that goes by an
older version of the accounts, whoever sends it and however late. The step then ends, and is taken again from the same place if the rule still stands.
A step also ends at its first failure.

## Tests

`TestAStalledLeaderDeletesNothingByWhatHasBeenChanged`, in `internal/object/account`.

## Cost

`strake account expire` logs a write in each range of the account's blobs, and fails while one is out of reach. The rule is stored by then,
so the leader stops at its next step all the same. Any such change delays the account's rules by up to 3 s.

## Tried and failed

Nothing.

## Attempts to break it

A removal was told that there was no such rule, while the request that added it had failed and still waited in the log. The rule then came into force.
It is mended and tested [as for protection](late-protection.md#attempts-to-break-it).
