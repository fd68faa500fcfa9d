# unlisted-holder-admits-old-key: a replaced key could return while a front-end that had the later one was down

## How it showed

A replaced key "returns to its place only when no front-end has a later one there instead" (`docs/reference/limits.md`).

An independent test on real processes replaced a configured key at six front-ends in turn, and stopped the last. The other five started with their old files, and all admitted the replaced key, in 2 runs of 2 at b710d358. The control stops the first instead, and got 403 in its one run.

## Cause

The account's row listed only five holders of a key. A front-end that was down could not take the place of one that left the list, so nothing recorded that it had the later key.
Behind that, keys had two sources, and no rule can order an edit against an old file.

## Fix

An edit replaces no key any more. A file only seeds an account, and one that disagrees stops its node. [Keys have one home](../one-home-for-keys.md) has the options, the wrong guesses and the step from format 8.
The history of edits, the holders, the watcher and their model test are deleted. What reads 0.8.0's record of them lies in `internal/object/account/seed_format8.go`.

## Tests

`TestAFileOnlySeedsAnAccount`, `TestNoFileBringsBackAKey` and the others in `internal/object/account/seed_test.go`. On real processes: `TestOnlyACommandChangesAKey`, `TestAnUpgradeStopsNoKeyAndBringsNoneBack` and `TestUpChangesTheKeyOfAClusterThatHasRun`.

## Cost

It breaks the documented way of replacing a key in `node.toml`. Nodes of 0.8.0 keep the bug until they are upgraded.

## Attempts to break it

An independent test ran each of these once, on real processes, and asked every front-end with every key.

- Two linked sites of 0.8.0 had a key replaced by an edit. The replaced key got 403 at both sites with mixed nodes, after going back, with only the primary finalized, with both finalized, and with the old files put back. An upgraded node with the old file stopped, also after 0.8.0 had run there again with that file.
- Nodes of 0.8.0 had their files edited while an upgraded one ran. That one went on admitting the old key until its restart, as the unedited nodes of 0.8.0 did, and `finalize` was refused and named it. The command of 0.8.0 left the format at 8.
- A key that was rotated at format 8 stayed replaced after going back to 0.8.0, and after finalize.
- A key file worked in UTF-8 and UTF-16 with a byte order mark, with CRLF inside the key. One in UTF-16 with no mark, one in quotes and an empty one were refused. A `node.toml` with a mark and CRLF started.
- A restore into a cluster whose files named replaced keys ended those, and the nodes started again with the same files.

Two cases failed: [forgotten-key-stops-nodes](forgotten-key-stops-nodes.md), and an edited key that [stayed in `cluster.json`](renewed-key-restored.md).
