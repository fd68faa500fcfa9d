# alias-blocks-import: an import never copied the blob `/a` beside the Data Lake path `a`

## How it showed

An independent test of the fix for [import-loses-appended-alias](import-loses-appended-alias.md) imported such a pair at 3b9c39dc. The final pass failed, and blamed the source's writers, in 2 runs of 2. That fix had caused it.

## Cause

The import looked for another name of `/a`. Each answered with the ETag of `a`, so it took the blob for one that was changing.

## Fix

A name that starts with a slash is never a path's, so the import does not ask about it.

## Tests

`TestImportFromThisBuild/files`, which had such a pair, and now also demands that nothing counts as changing.

## Cost

None.

## Attempts to break it

**Held:** At 60ea8d72 the script that showed it passed. Then an independent test on real processes sent 600 random writes, deletes and snapshots, through both APIs, to 20 names with up to two leading slashes, and ran a pass after every 20. After each pass both sides listed the same names and answered alike, and the final one succeeded.
