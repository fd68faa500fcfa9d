# rebuild-advice: a rebuild told the operator to empty disks that held the only copies

## How it showed

Machines lost their system disks, and kept those with the extents. Their nodes joined the empty cluster that the coordinators had founded, and `strake coordinator rebuild`
said to empty their disks. If all had, it said that there was nothing to rebuild. A disk from an earlier founding was accepted, and its bytes were served.

## Cause

Only the label of `data_dir` named the founding.

## Fix

Every disk's label names it, and so does the name of an empty directory, in case the label is damaged. A node takes it from `known.json`, from `data_dir`, or else from its other disks, before it speaks to anyone. A disk of another founding is failed and left
untouched, and a node whose disks alone disagree does not start. The rebuild, the leader's log, the refusal of a format and the runbook no longer advise emptying anything.

## Tests

`TestRebuildWithEverySystemDiskLost` in `test/coordinators`. `TestANodeTakesItsFoundingFromWhateverItStillHas`, `TestADiskWithADamagedLabelStillNamesItsFounding` and `TestAListedDiskOfAnotherFoundingIsRefused` in `internal/node`.

## Cost

None.

## Tried and failed

Nothing.

## Attempts to break it

Nothing broke. Rebuilds after the loss of three machines' system disks, and of all, kept every blob. No test read the advice itself, so `TestRebuildNamesANodeThatHasJoinedTheEmptyCluster` now does.
