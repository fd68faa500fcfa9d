# discarded-note-ends-access: a change in a discarded copy made a public container private

## How it showed

The fix of [rules-come-back](rules-come-back.md) is to change nothing in a recovery that has lost nothing.

An independent test of ended access promoted a secondary for a drill, and deleted a public container there. It linked the site again with `--discard`, and failed over to it. The container was public. After a forced recovery from a coordinator that was up to date, it was private, and anonymous reads got 403.
That showed in 2 runs of 2 at 50d49dc3. The control deletes nothing, and passed its one run. One earlier run of each could not be set up, since the script lacked an `unlink`.

## Cause

`Site.wipe` in `internal/object/site/link.go` leaves the account's notes of withdrawn access, both in their row and at the front-ends. The seed brings rules that are older than the note, so they are narrowed once the range's least version is above zero.
By the code, the same goes for stored policies and for a deposed primary's lost writes, and a site that has ever had a recovery needs no further one.

## Fix

A note has the term of the account's link. A wipe stores a note that voids all those of earlier terms, wherever it is merged with them. That one stays at its site.

## Tests

`TestANoteOfADiscardedCopyTakesNothingFromTheNextOne` in `internal/object/withdrawal`, and `TestAWipeEndsTheNotesOfWhatItDeletes` in `internal/object/site`.

## Cost

None.

## Attempts to break it

**Held:** in an independent test on real processes at e58a640f, a drill withdrew public access and the stored policies of a container and a queue. That site had a forced recovery before `link --discard`, and all its front-ends were killed just after. All three were in force after a failover to it.
Access that a true primary had withdrawn, before or after the drill, stayed withdrawn through a failover back and a recovery there. That was one run, whose recoveries lost nothing. An earlier one could not be set up, since the script set policies without the account's key.
