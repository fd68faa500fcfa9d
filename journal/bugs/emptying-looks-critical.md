# emptying-looks-critical: nodes that were emptying disks were reported as taking no requests

## How it showed

An independent test of disks took a disk off each node's list. While those were emptied, the verdict was critical, with `frontends-down`: "No front-end is ready to take requests." Every front-end served.
It showed in two runs of two. The control changes no list, and was healthy in its one run. 4ec3250f empties no disk.

## Cause

A node whose disks are changing is `unready`, which `frontendsDown` takes for a front-end that does not serve. That state now lasts until the disk is empty. `Status.Serving` reads it in the same way.

## Fix

Both now count a node as serving if its note is about its list of disks, which it gives only when it waits for nothing else. That covers a `node.toml` that cannot be read, which had the same effect. The verdict is degraded meanwhile.

## Tests

`TestNodesThatWaitOnlyForTheirListOfDisksServe`, in `internal/admin`, fails without the fix. The script passed in both runs with it.

## Cost

None.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes swapped the disks of all three nodes several times under writes, and killed the leader meanwhile. No verdict that it polled in the one run was critical.
