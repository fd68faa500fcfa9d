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
