# later-promotion-exposes-primary: `--discard` wipes the last primary once that has been promoted over a third site

## How it showed

`--discard` spares a site "that ended the link before the other was promoted" (`docs/reference/sites.md`).

In an independent test of the fix for [later-link-exposes-primary](later-link-exposes-primary.md), east was unlinked, and west was then promoted and unlinked. East was linked with north and failed over to it. North was lost, so east was promoted and unlinked. A link from west to east with `--discard` then succeeded, and deleted a blob that only east had.
That showed in 2 runs of 2 at e58a640f. In the control, north fails over to east before it is lost, and the command was refused in 2 runs of 2.

## Cause

East's `Past` is now `WasPromoted`, which says nothing of its link with west. `wasPrimaryAfter`, in `internal/object/site/link.go`, spares such a site only if the other's is `WasPrimary` or `WasDeposed`. It does not ask whether the other was ever promoted over it.

## Fix

A site whose last link ended with its promotion is always spared, whichever site it took over from.

## Tests

`TestDiscardSparesALastPrimaryThatHasSinceBeenPromotedOverAThirdSite`, in `internal/object/site`.

## Cost

Wiping such a site always needs `--discard-primary`.

## Attempts to break it

**Broke:** In one run of an independent test on real processes at 2b0e7ce8, a site that had been promoted over a live third site was spared, both before it was unlinked and after that and a restart of all its nodes. Once the third site had been promoted over it, it was wiped. That is [third-promotion-exposes-primary](third-promotion-exposes-primary.md).
