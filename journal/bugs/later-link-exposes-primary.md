# later-link-exposes-primary: `--discard` wiped the last primary once that had been linked with a third site

## How it showed

`--discard` spares a site "that ended the link before the other was promoted" (`docs/reference/sites.md`).

In an independent test of links between sites, east was unlinked while west was out of reach, and west was then promoted and unlinked. East was linked with north and unlinked again, and took a blob. A link from west to east with `--discard` succeeded, and deleted that blob.
That showed in 2 runs of 2 at 50d49dc3, one with a cut link and one with stopped sites. In the control there is no north, and the command was refused in its one run.

## Cause

`wasPrimaryAfter` in `internal/object/site/link.go` compares the sites' `EndedAt`, which the end of any later link overwrites. East then seems to have ended its link with west after the promotion.

## Fix

A site keeps the secret of the link that it ended last. It yields only to a site that was promoted out of that very link.

## Tests

`TestDiscardSparesALastPrimaryThatHasSinceHadAThirdSite`, in `internal/object/site`.

## Cost

A lost primary that has since been linked with a third site needs `--discard-primary`.

## Attempts to break it

**Broke:** At e58a640f, an independent test on real processes had east promoted over the third site, and `--discard` then wiped it: [later-promotion-exposes-primary](later-promotion-exposes-primary.md). East was spared while it was still linked with the third site, and after a planned failover to that site and back.
