# dropped-disks: `strake up` dropped disks that had been listed by hand

## How it showed

Disks were added to the nodes of a local cluster in their `node.toml`, as the documents say. After the next `strake up` the cluster did not serve, and the verdict pointed to `force-seal`, which gives data up.

## Cause

`strake up` wrote each `node.toml` anew, from its flags and the layout alone.

## Fix

It keeps each node's `data_dir`, `disks` and `log_disk`. `--disks` only adds to a list that is shorter. A `node.toml` that cannot be read is refused, and not replaced.

A copy of the directory would now use the original's disks, if those are outside it. So a directory that has been copied or moved is refused while it lists a disk by an absolute path, or outside its node's folder.

## Tests

`TestLayingOutAgainKeepsDisksThatWereListedByHand` and `TestACopyDoesNotTakeDisksThatAreOutsideIt`.

## Cost

A move cannot be told from a copy, so such a directory must be moved back, or have its disks brought inside.

## Tried and failed

Nothing.
