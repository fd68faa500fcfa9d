# backup-shuts-nodes-out: one backup by root shut the nodes' user out of the place

## How it showed

An independent test of a week's maintenance ran the nodes as their own user, who owned the backups' directory, and `strake backup create` as root. The command copied all 100 MiB by itself, in 2 runs of 2. In one more run, `list` and `prune` then failed for the nodes' user.

## Cause

The command made the place's files and folders for their owner's eyes only, and that was root. A node that cannot read the place takes no part.

## Fix

Root gives what it makes in a place to the owner of the place's directory. A place that root itself makes stays root's, even in another user's directory, since nobody has chosen to show that user the backups.

The first draft went by the place alone. A link that its owner had put there would then have had root make files for that user anywhere, so the directory that really holds a file must be that user's too.

Wider modes would have shown an unencrypted backup to others. Refusing root would have broken every cron job that works today.

## Tests

`TestWhatRootPutsInAPlaceBelongsToItsOwner` and `TestALinkInAPlaceGetsItsOwnerNothingElsewhere`, which need root.

## Cost

None. A place that belongs to root and is shared through its group, a user other than root or the owner, or a file system that refuses root a change of owner, still leaves the nodes out, and the command says only that it works alone.
