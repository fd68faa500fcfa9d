# root-shuts-group-place: a backup by root shuts the nodes out of a place that they reach through its group

## How it showed

An independent test of the fix for [backup-shuts-nodes-out](backup-shuts-nodes-out.md) gave the place to root, with the nodes' group and the mode 2770. Root's backup copied all 40 MiB by itself, and the nodes' user then could not list the place, in 2 runs of 2.

## Cause

A place's files are for their owner's eyes only, and root gives them away only if another user owns the place.

## Left

No fix has been tried. New files could take the group's permissions from the place. But that would show an unencrypted backup to the group of any directory that happens to be writable by one, so it needs a rule for when that is meant.

## Tests

`TestWhatRootPutsInAPlaceOfAGroupCanBeReadByThat` needs root, and is marked as expected to fail.
