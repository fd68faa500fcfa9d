# third-promotion-exposes-primary: `--discard` wipes the last primary once a third site has been promoted over it

## How it showed

`--discard` spares a site "that ended the link before the other was promoted" (`docs/reference/sites.md`).

In an independent test on real processes, east was unlinked, and west was then promoted and unlinked. East was linked with north, which was promoted in a drill and stopped. East was unlinked and took a write. A link from west to east with `--discard` then deleted that blob, in 2 runs of 2 at 2b0e7ce8. In the control, east is unlinked before north is promoted, and the command was refused in its one run.

## Cause

This is the twin of [later-promotion-exposes-primary](later-promotion-exposes-primary.md). `wasPrimaryAfter`, in `internal/object/site/link.go`, spares no site whose `Past` is `WasDeposed`, and does not ask who deposed it.

## Fix

It is open.

## Tests

`test/known/scripts/calls/third-promotion-exposes-primary.py`.

## Cost

Nothing has been changed.
