# append-never-flushed: appends past a file's limit were acknowledged, and could never be flushed

## How it showed

An independent stress test made 20 appends to a file that had 49,990. Each got 202, and every flush of them got 409.

## Cause

Only a flush checked the limit of 50,000.

## Fix

A new append gets 409 `BlockCountExceedsLimit` once the flushed and the unflushed ones come to 50,000. A repeat of an earlier one still passes.

After the attempts below, so does one that fills a whole gap before an acknowledged append. A flush makes whatever lies past the limit a part of the last block, so a block list stays within 50,000.
The blocks of Put Block List, or of a copy from outside, are now counted too.

## Tests

`TestNoAppendIsAcknowledgedThatNoFlushCouldTake`, `TestAppendsBeyondGapsCanBeFlushedAtAFilesLimit` and `TestBlocksThatWereNotAppendedCountAgainstAFilesLimit`, in `internal/object/blob`.

## Cost

An append to a blob that the Blob API wrote reads its list of pieces, until the first flush. One past the limit reads the unflushed ones. Neither was timed.

## Attempts to break it

**Broke:** an independent test on real processes at e58a640f gave a file of 49,990 appends ten more, and left a gap before them. All ten got 202. The append for the gap then got 409, so no flush could take any of them. Such a file needs more than 50,000 appends, and its writer is told so. No server knows how many appends will fill a gap.
Appends in order were refused at the limit after a copy within the cluster, a rename, and a flush that retained some. After Put Block List or a copy from outside, the count began again, and the file reached 50,010 blocks. That was one run.

**Broke:** at 2b0e7ce8, an independent test found that past the limit [a flush drops an append that it was to retain](retaining-flush-drops-append.md). Appends that filled whole gaps were admitted there, one of them of 9 MiB, and half a gap was refused. The file kept its bytes and a list of 50,000 blocks through a copy and a Put Block List, and its unflushed appends through a rename.
