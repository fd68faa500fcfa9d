# import-drops-clients-blocks: an import took a container with only a client's uncommitted blocks for empty

## How it showed

An independent test of imports saw it by reading, and the test below then showed it.

## Cause

The look for anything in the container listed only blobs and snapshots. Copying a blob of the same name discards its blocks.

## Fix

That look lists uncommitted blocks too.

## Tests

`TestImportFromThisBuild/blocks`.

## Cost

None.

## Attempts to break it

**Held:** in an independent test on real processes at e58a640f, an import skipped a container that had only an uncommitted block, even behind 3,000 soft-deleted blobs, and even with `--overwrite`. A block that was put after the first pass stayed too, until `--overwrite` discarded it. A client's soft-deleted blob of an imported name could still be undeleted, as a snapshot. That was one run.
