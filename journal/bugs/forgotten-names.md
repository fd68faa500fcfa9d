# forgotten-names: after a forced recovery, writes were acknowledged into a container that did not exist

## How it showed

The coordinators were recovered from a survivor that was behind, and the catalog forgot a container. Once every range was served again, a front-end
that had it cached acknowledged an upload to it. In a test of one range, a row that was written to a table whose delete the catalog had forgotten was gone after the next flush.

## Cause

A catalog's version, and the accounts', went back with their rows, while caches and the floors of other ranges did not. So a cache could be above every later floor,
a floor could be above the catalog, which stops its names, and a generation could be given out twice. A discard hides later writes too until it is flushed.

## Fix

Both versions go on from the recovery's least epoch, as IDs do, and a range refuses a guard from before that. A range whose log has a floor from before the recovery is flushed as it opens.

## Tests

`TestNoWriteGoesToAContainerThatARecoveryHasForgotten`, in `test/coordinators`, and `TestADiscardFromBeforeARecoveryTakesNoLaterWrite`, in `internal/partition/server`.

## Cost

After a recovery or a rebuild, each front-end looks up each name once more, so no name is served until its catalog's range is. Guards are up to 5 bytes longer,
new generations have 13 digits or more, and some ranges flush once before they serve.

## Tried and failed

Nothing. For what is left, having a front-end raise the catalog's version was rejected on paper: it would let writes in under a discard that is not yet flushed.

## Left

`strake extent force-seal` and `strake range reopen` can also make a range go back, and raise no such epoch. If that range holds a catalog or the accounts, the causes above still apply.
Names get 503 until as many have been created as the catalog forgot changes, and a front-end takes writes for a forgotten name until it is restarted.
`TestATableIsServedThoughItsFloorHasOutlivedTheCatalogsVersion` shows the first.
