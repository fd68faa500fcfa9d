# plain-backups: an encrypted cluster's backup was in the clear unless a key was given

## How it showed

It was found by a review of what the manual admits. `strake backup create --to PLACE` wrote all of an encrypted cluster's data in the clear, and said nothing.

## Cause

A backup must outlast the master key, so it is decrypted, and its own key was optional.

## Fix

The first backup in a place is refused unless it has `--key-file` or `--no-encryption`. The leader is asked whether the cluster is encrypted, since `cluster.json` does not learn of `strake encryption on`. A place that exists keeps its choice, so no scheduled backup stops.
A cluster that is all on loopback is exempt: it is for development, and has its master key beside its data.
Drawing a key unasked was ruled out. It would lie in the cluster's directory, and be lost with the site for whose loss the backup was made.

## Tests

`TestANewPlaceIsInTheClearOnlyIfThatIsChosen`, in `test/backup`.

## What it cost

A script that backs up to a new place each time must give one of the two flags.
