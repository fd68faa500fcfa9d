# lost-blob-wedges-seed: after a forced seal had given up one blob, the secondary was wiped and could not be filled again

## How it showed

After a forced seal, `docs/reference/limits.md` says to run `unlink` and then `link --discard`, which fills the secondary again.

The primary lost two disks of three, the third had a bad block in one blob, and the operator forced the seals. The secondary still served that blob. `link --discard` wiped it with no warning, and the seed then never ended, even 60 s after a client had deleted the blob. So the account had no second copy. The status advised mending "the link, or the other cluster".

It was found by an independent test of backups and recoveries, and showed in 2 runs of 2. Two more could not be set up, since no seal waited.
In the control there is no bad block. That passed 1 run of 1.

## Cause

The seed puts the blob's row in the outbox, and `flush` in `internal/object/site/ship.go` fails at each try to read its bytes. The entry outlives the blob, and holds up all later ones of its range. `Link` in `internal/object/site/pair.go` wipes without asking whether the primary can read all that it has.

## Fix

The status names the blob whose bytes cannot be read. Once that has been deleted or replaced, the seed leaves its rows out. It then ends only after the entries that replace them have arrived.

Passing over a blob that still exists would give a secondary that lacks it, under a Last Sync Time that says otherwise. So the seed waits for the operator.

`link --discard` still deletes the secondary's copy as it is told to, without reading all of the primary first. The reference says to copy any such blob back before that.

## Tests

`TestASeedPassesLostBytesOnceTheirRowHasGone` in `internal/object/site`.

## Cost

Such a seed takes one more round of deliveries. Leaving rows out [needs format 8](undone-step-stalls-link.md#the-end-of-a-seed).

## Attempts to break it

In an independent test on real processes at 50d49dc3, new metadata on the lost blob did not make the seed pass over it, in one run. Deleting its container showed [deleted-container-wedges-seed](deleted-container-wedges-seed.md).
