# long-manifest-unreadable: a manifest with a list of over 4,194,304 items was written, and could not be read

## How it showed

A comparison of readers' limits with their writers found it, and a test of the decoder showed it. Nothing bounds the number of an account's tables or containers, and a backup's manifest lists them all. No backup of that size was made.

## Cause

Manifests and the state files of restores were decoded with the limit that is meant for messages.

## Fix

They are decoded without it, so such a backup that an earlier release has made can be read too.

## Tests

`TestAManifestWithAListOfAnyLengthIsRead`.

## Cost

None.

## Attempts to break it

An independent test did not set this case up, since it takes over four million names. At 32f2cb33, a manifest and a restore's state file with 16,500 names were read.
