# linked-copy-times-out: in a linked account, a copy over a blob of 50,000 blocks got 500

## How it showed

An attempt to break [copy-wedges-link](copy-wedges-link.md) saw it once. It was repeated on real processes, where two such copies took 6.9 s, ending in 500, and 2.6 s. Before the link they took 0.1 s.

## Cause

For each span that a command writes, the primary looks for a row of the same partition key that has its bytes already. It went through every span that the command had read in that extent, so the time grew with the square of the blocks.

## Fix

The spans are kept by partition key and extent, in order, and are searched by halves (`internal/partition/server/sites/lenders.go`). The same copies took 0.16 s each.

## Tests

`TestACopyOverABlobOfManyBlocksFindsItsLendersInTime` and `TestALenderIsFoundWheneverARowOfThePartitionKeyCoversASpan`, in `internal/partition/server`.

## Cost

None.

## Attempts to break it

An independent test on real processes reversed a blob's 50,000 blocks in a linked account with soft delete. A copy to a new name, one of its snapshot over it, and one over the first copy each took 0.13 s or less.
