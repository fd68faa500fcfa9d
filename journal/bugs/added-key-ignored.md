# added-key-ignored: a second key that was added to every `node.toml` admitted nobody

## How it showed

After a failover and back, "an edit of a configured key applies to the whole cluster" (`docs/reference/limits.md`), and only rotated keys take the place of configured ones (`docs/reference/configuration.md`).

An independent test of ended access failed an account with one key over and back, and added a second key to every file. All front-ends refused it, in 2 runs of 2 at 50d49dc3. The control has no failover, and passed its one run.

## Cause

The link has filled the row's unused slot with a key that no client has. `followEdit` in `internal/object/account/key_edits.go` follows an edit only if the node's last key is in that slot's history, and the node had none. By the code, a restore fills the slot too, and so does the removal of a second key from the file.

## Fix

The row says which key only fills a slot that the files leave empty, and the history counts that as no key. Adding a key and removing one are then edits like any other, so one old file undoes neither. The row also says which key was rotated, and an added key does not replace that.

## Tests

`TestAnOldConfigurationBringsBackNoKey` and `TestAKeyThatIsAddedToTheConfigurationUndoesNoRotation`, in `internal/object/account`.

## Cost

After a restore or a failover, an added key does replace one that was rotated at the other site, or before format 8.

## Attempts to break it

**Held:** after a failover and back, an independent test on real processes at e58a640f edited every `node.toml` nine times, with rolling restarts. It added a second key, removed it, added it again, swapped the two, and moved the second into the first one's place. After each edit, all front-ends of both sites admitted just the keys in the files. That was one run, with no restore and no rotation.
