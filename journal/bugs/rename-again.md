# rename-again: a file that a client had deleted came back after an outage of over a day

## How it showed

Reads are promised to show the latest acknowledged state. A client hung up during a directory's rename, which left a file as both `old/a` and `new/a`. All nodes were killed, and started again in a time namespace that was 25 hours ahead. A delete of `new/a` got 202, and a read got 404. The rename was then finished, and `new/a` was back. [This was admitted](../finishing-renames.md#limits) as a limit.

An independent test of features in pairs showed it with a script, in 2 runs of 2. The control is 23 hours ahead, and the name stayed deleted.

## Cause

`noteDeparture` in `internal/object/blob/resumed.go` leaves no row for a copy that is older than `departureLife`, and its row expires after as long. A rename's record has no such limit while the cluster is down or full, or the account is over its quota.

## Fix

The removal of a rename's copy leaves its row whatever the copy's age. When that row falls due, the collector reads the renames' records, and renews the row if the account has an earlier rename or the records cannot be read.
It removes the row only after two looks, a day apart, have found none.

A restore can store the records only once their containers are visible, so one that stalled for two days lost the row. It now first stores a stand-in for each, which moves nothing and lasts as long as the staged container.
On real processes, a restore stopped at a dead secondary, and was resumed after three restarts of 25 hours each. The deleted name came back without the stand-in, and stayed away with it, in one run each.

A row that never expired was rejected, since it would stay for every moved file that is ever deleted. Giving up on old renames would leave their directories divided.

## Tests

`TestAnOldCopyThatIsDeletedIsNotMadeAgain` and `TestACopyThatWasDeletedLongAgoIsNotMadeAgain`, in `internal/frontend/datalake`. `TestAStalledRestoreHasARecordForTheNotesOfDeletedCopies`, in `test/backup/virtual`.

## Cost

Deleting or replacing a file that a directory's rename once moved writes one more small row, which stays for two days and is written twice. A server that has such rows due reads the records once a minute. The renewed row needs format 8. A restore writes and removes one more record for each rename.

## Attempts to break it

An independent test killed the front-end and the leader early in a merge that was to replace 20,600 files. All of them had been replaced 24 s later.

**Held:** At 7120567e a further test on real processes killed a restore under another name before its container was visible, and resumed it after three restarts of 25 hours each. A copy that had been deleted before the backup stayed deleted, in one run. Each restart was given 12 s, and the test did not check that the collector had looked at the note.
