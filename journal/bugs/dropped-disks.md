# dropped-disks: `strake up` dropped disks that had been listed by hand

## How it showed

Disks were added to the nodes of a local cluster in their `node.toml`, as the documents say. After the next `strake up` the cluster did not serve, and the verdict pointed to `force-seal`, which gives data up.

## Cause

`strake up` wrote each `node.toml` anew, from its flags and the layout alone.

## Fix

It keeps each node's `data_dir`, `disks` and `log_disk`. `--disks` only adds to a list that is shorter. A `node.toml` that cannot be read is refused, and not replaced.

A copy of the directory would now use the original's disks, if those are outside it. So a directory that has been copied or moved is refused while a node's folder, data directory or disk is outside it, by its path or through a link.

## Tests

`TestLayingOutAgainKeepsDisksThatWereListedByHand` and `TestACopyDoesNotTakeDisksThatAreOutsideIt`.

## Cost

A move cannot be told from a copy, so such a directory must be moved back, or have its disks brought inside.

## Tried and failed

Nothing.

## Attempts to break it

Paths with `..` held. Links broke it: where a disk, a data directory or a node's whole folder was a link to a volume, a copy that kept its links was accepted, and would have run on the original's data.
Links are now followed, and one that leads nowhere counts as leading out. See `TestACopyDoesNotFollowLinksToTheDisksOfItsOriginal` and `TestADirectoryMayMoveWithDisksThatAreInsideIt`.
