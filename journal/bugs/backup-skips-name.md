# backup-skips-name: a backup lacked a container that was live or soft-deleted at every instant

## How it showed

A backup includes "soft-deleted data", and "shows each partition key as of one instant while it ran" (`docs/guarantees.md`). The reference admits that a container which is restored meanwhile is left out.

An account had 1,100 soft-deleted containers of one name, and one more that held a blob. A client undeleted and deleted that one again and again during 25 backups. The backup with the smallest manifest was restored with no warning, and had the container in neither state.

It was found by an independent test of backups and recoveries, and showed in 2 runs of 2.
In the control the container is left alone. That passed 1 run of 1.

## Cause

`listNames` in `internal/backup/create.go` reads the catalog in pages of 1,000. An undelete moves an entry to an earlier key, so a listing misses it if a page ends between the two keys. `keepNamesOf` then drops any name that either of the two listings lacks.

## Fix

A page that starts among a name's soft-deleted generations also has that name's live entry, from the same snapshot. So the page that covers a generation's place has it in either state. The backup keeps the last reading of each.

A name that is created, published or deleted for good during the snapshots is still left out. It was absent at some instant while the backup ran, which is all that is promised.

## Tests

`TestAContainerThatIsUndeletedBetweenPagesIsListed`. The script that first showed it undeleted another generation than the one with the blob, and so also failed whenever that was restored as live. A corrected copy fails at 4ec3250f, and passes now.

## Cost

A listing has one more flag, which a node of an earlier release ignores.

## Attempts to break it

**Held:** At 32f2cb33, in one run of an independent test on real processes, eight of 16,500 containers, near the ends of the catalog's pages, were deleted and undeleted throughout twelve backups. The manifests' sizes showed none missing, and the smallest was restored with all 16,500.
