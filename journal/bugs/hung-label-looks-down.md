# hung-label-looks-down: `strake coordinator list` called a working coordinator down

## How it showed

In an independent test of the fix for [hung-label-keeps-old-keys](hung-label-keeps-old-keys.md), a coordinator's label hung while a node was removed. The list called it down, and `strake status` said that the cluster was healthy.

## Cause

The list's call also spreads the membership, and is answered only once that has been stored. The coordinator went on voting meanwhile.

## Fix

The list asks one that has not answered again, with no membership. It shows the true state, with a note on the disk. Commands that count who has stored a change still wait.

## Tests

`TestACoordinatorWhoseLabelHangsIsNotListedAsDown`, in `test/operations`.

## Cost

The list takes up to a second longer if a coordinator is silent.
