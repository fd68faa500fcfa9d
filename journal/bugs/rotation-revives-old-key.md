# rotation-revives-old-key: a replaced master key became the master key again

## How it showed

It was found by an independent test of keys and typed files. After a rotation and a rewrite, the coordinators' source was rolled back to its earlier content. The next rotation succeeded, and wrapped every data key with the replaced key.

## Cause

The command took any first key that was not in use for a newer one, and nothing remembered former keys. The leader checked nothing, so an order that had waited could also undo a later rotation.

## Fix

The record of the data keys ends with the IDs of the former master keys, and the leader refuses those inside the change. It also refuses a key that is no longer its newest.
Release 0.9.0 ignores the end of that record, so it is written at any format. Each rotation adds one data key, so counting tells whether 0.9.0 has made rotations that left no ID. Such a cluster takes a key only if the source lists it before the one in use, as the manual always asked. A source that has been rolled back never does. `--key-is-new` is for an operator whose source has lost the key in use.

## Tests

`TestAFormerMasterKeyNeverReturns` in `internal/stream/manager`, `TestARingKnowsWhetherItRemembersEveryMasterKey` in `internal/stream/keyring`, and the end of `TestTheMasterKeyIsReplacedUnderLoad` in `test/operations`. `TestAMasterKeyOfTheLastReleaseStaysReplacedAndTheNextIsSplit`, in `test/upgrade`, begins with a rotation by 0.9.0, and goes back to it.

## What it cost

The record grows by 17 bytes a rotation. There is no way back to a former key, since a new one always serves.
