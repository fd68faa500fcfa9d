# older-copy-keeps-both: a file that a rename copied before format 8 could keep both its names after a restore

## How it showed

The fix for [restored-rename-keeps-both](restored-rename-keeps-both.md) left it. In the test, the original's rename was finished, and the restored copy kept the file under both names.

## Cause

Before format 8, the digest by which a rename knows its copies includes the container's name and run times. A restore changes those, so the copy is taken for a client's write.

## Fix

A restored record carries the first names of its containers and the sum of all shifts of its timers, through any number of restores. Whoever finishes the rename computes the earlier digest from those.

## Tests

`TestARestoredRenameKnowsACopyFromBeforeFormat8`, `TestADeliveryOutlastsAnUpgradeAndARestore` and `TestARestoredRecordKeepsItsFirstNamesAndTheSumOfItsShifts`.

## Cost

A restored record has three more fields, which need format 8.

## Attempts to break it

**Held:** in one independent run on real processes, 4ec3250f lost the front-end of a rename between two containers, and a lease kept one file under both names. The cluster was upgraded to 2b0e7ce8, finalized and backed up. The containers were restored one by one under new names, those copies likewise into a second cluster, and that one whole into a third, each with another uptime. In all three, and in the original, the old name went once its lease had been released.

**Held:** At 7120567e an independent test on real processes interrupted a rename under 4ec3250f, leased the old names of four files that had both, and upgraded. It restored the container into a cluster whose time was 5,000 s ahead, and from there once more, each time under a new name. Once the leases had been released, both restored containers lost three of the old names. The fourth rightly stayed, since its copy had been deleted. That was one run.
