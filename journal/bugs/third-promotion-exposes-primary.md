# third-promotion-exposes-primary: `--discard` wipes the last primary once a third site has been promoted over it

## How it showed

`--discard` spares a site "that ended the link before the other was promoted" (`docs/reference/sites.md`).

In an independent test on real processes, east was unlinked, and west was then promoted and unlinked. East was linked with north, which was promoted in a drill and stopped. East was unlinked and took a write. A link from west to east with `--discard` then deleted that blob, in 2 runs of 2 at 2b0e7ce8. In the control, east is unlinked before north is promoted, and the command was refused in its one run.

## Cause

This is the twin of [later-promotion-exposes-primary](later-promotion-exposes-primary.md). `wasPrimaryAfter`, in `internal/object/site/link.go`, spared no site whose `Past` is `WasDeposed`, and did not ask who deposed it.

## Fix

The check listed the sites to spare, and each fix had added one. `isCopyFor` now lists those that may be deleted. A site that has taken writes is one only if its last link was with the very site that links to it, which the link's secret shows, and if that link ended in the other's favour. A deposed site keeps that secret when it is unlinked.

That also spares two more: a detached copy of a third site that has been promoted, and a site that was unlinked before format 8.

## Tests

`TestDiscardSparesASiteWhoseLastLinkWasWithAThird` and `TestDiscardSparesASiteThatWasUnlinkedBeforeFormat8`, in `internal/object/site`. The script that showed the bug passed its one run.

## Cost

An old primary needs `--discard-primary` if it is linked from any site but the one that took over from it.

## Limits

An old primary that has been unlinked to read its lost writes may take new ones. A link from the site that was promoted over it deletes those too, as the manual says.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. The manual's steps after a lost primary worked with plain `--discard`, also where the old primary had been deposed before its upgrade was finalized. So did a new link after a drill in which the primary had unlinked first. Each time, the link in the wrong direction was refused.
