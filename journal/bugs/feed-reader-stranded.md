# feed-reader-stranded: a reader that stays away for longer than the feed is kept gets nothing, and no error

## How it showed

An independent test of the fix for [feed-keep-strands-reader](feed-keep-strands-reader.md) kept the feed for 20 s, and let Python's reader stay away for longer. Its token then gave nothing, though a new reader found eleven changes.

## Cause

The reader passes over every file until it meets the one in its token, which has been deleted. It never sends the token.

## Why it is open

[Four options](../admitted-at-78625918.md#feed-reader-stranded) were reasoned through, and none was built. Each keeps names for good, harms new readers, or needs to know the readers. The fix belongs in the client.

## Tests

`TestAReaderThatHasFallenBehindTheFeedGoesOn` is marked as expected to fail. It makes that reader's search, and does not run the SDK.
