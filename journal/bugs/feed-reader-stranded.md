# feed-reader-stranded: a reader that stays away for longer than the feed is kept gets nothing, and no error

## How it showed

An independent test of the fix for [feed-keep-strands-reader](feed-keep-strands-reader.md) kept the feed for 20 s, and let Python's reader stay away for longer. Its token then gave nothing, though a new reader found eleven changes.

## Cause

The reader passes over every file until it meets the one in its token, which has been deleted. It never sends the token.

## Fix

[Four options](../admitted-at-78625918.md#feed-reader-stranded) had been reasoned through and rejected. One was to keep the manifests, which was thought to hide a gap behind progress. But the standstill is just as silent, and it loses every later change, while the gap holds only what the operator has let expire.

So no rule deletes a manifest any more. The reader then finds its hour, passes over that hour's files, and goes on with the next hour.
That alone would have made it skip the kept files of a partly expired hour. So [an hour's files expire together](../../internal/object/blob/feed_expiry.go), and only once no more can be added to it.

## Tests

`TestAReaderThatHasFallenBehindTheFeedGoesOn` makes that reader's search from every earlier token after each sweep, and demands every file that is younger than the period. It replaces the marked test, which demanded that the token's file stay. `TestAnHourOfTheFeedExpiresAsAWhole` has the edges.
Python's reader itself was run on real processes with `--keep 20s`, within an hour and across an hour's end.

## Cost

A file may stay for up to an hour longer. The feed keeps one manifest of a few hundred bytes for each hour that had a change, and a new reader without a start time makes two requests for each.

## Limits

The reader is not told of the gap, and no server can tell it, since it never sends its token. A token whose manifest 0.9.0 has deleted already stays stranded.

An independent test of the fix found that a reader whose token lies in an hour of which only the last file is left passes over that file. Its changes are older than `--keep`, so the manual's sentence was corrected, and not the code.
