# cleared-copy-loses-pages: two versions of a page blob shared their pages

## How it showed

An independent test of 0.9.0 cleared 263,000 pages of a new page blob one by one. With versioning on it copied that blob to one name twice, and wrote 65 pages after each copy.
The first version then read the second's pages. When it was deleted, the live blob's pages went with it, and a read got 500. No fault was needed.

## Cause

The source had too many pieces for one command, so the copy went in steps. All its pieces were clears, which a read drops, so no part was sent.
Only a transfer's first part made its layout, and the commit stored the layout ID 0. Every such copy then kept its segments under the same keys.
The commit of a block list in steps had its own code for the same thing, which was right.

## Fix

A transfer now gets its IDs in the one function that loads it, which copies, renames, commits and imports all use. A copy in one command and a copy in steps end in the same function.

Blobs that already have the ID 0 are [kept apart](../../internal/object/blob/layout_zero.go) as far as their rows allow. Each of their pieces has the time at which it was written, and so names its head.

- One that has no segments yet gets an ID of its own with its first.
- Segments with the ID 0 stay until the last head that has any is removed. So deleting one version no longer destroys another.
- A head passes over a segment that is wholly an earlier head's. Where the two lie side by side, both read rightly again.
- A head that meets a later head's pages fails the read, since its own may have been overwritten. An earlier head's page in one of its own segments counts as lost.

Pages that 0.9.0 has already overwritten or deleted cannot be brought back. Where it has mixed two heads' pages in one segment, a page of the later head that lies in its next segment still reads as zeros until it is written again.

## Tests

`TestCopiesInStepsThatBringNoPagesDoNotShareThoseWrittenLater`, `TestVersionsThatShareTheLayoutIDZeroHarmEachOtherNoFurther` and `TestOneDeleteFreesSeveralHeadsThatHaveTheLayoutIDZero`.

## Cost

Removing a head with the ID 0 reads the blob's other heads. Other blobs pay one comparison for each segment.
