# listing-starved-by-upload: a large blob's blocks could not be listed while more arrived

## How it showed

In an independent test of 0.9.0, one client put 25 blocks a second to a blob of 300,000 pieces. Every Get Block List of all its blocks got 503 until the upload stopped.

## Cause

A listing in steps began again whenever the uncommitted blocks changed, and gave up after three tries.

## Fix

A listing now shows the blob as it was at its first step. It reads the uncommitted blocks first, and then needs only the committed ones to stay as they are.

The uncommitted blocks may need several steps themselves. Showing whatever each step finds could list a block without one that was confirmed before it. So from format 10 a block's row says since when it has had its ID and its length, and the listing leaves out what is later than its first step.
It then counts the blocks, and begins again only if one that it had yet to read was given another length. A block that is merely sent again disturbs nothing.

## Tests

`TestAListingInStepsShowsOneInstantWhileBlocksArrive` and `TestAFewUncommittedBlocksAreListedWhileMoreArriveAtFormat9`.

## Cost

The row of an uncommitted block is nine bytes longer. Until finalize, a listing can still be starved if the uncommitted blocks have over 16,384 pieces.
