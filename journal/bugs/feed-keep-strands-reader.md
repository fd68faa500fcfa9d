# feed-keep-strands-reader: a reader that had read the whole change feed got no later change

## How it showed

Azure's change feed clients are promised to read the feed. With no fault and `--keep 15s`, Python's reader read all of it, and kept its token. The account was quiet for 25 s, and then got a blob. A new reader saw that change, but the one with the token got nothing, and no error. With a longer period the case needs an account that is quiet for as long. What Azure does in this case was not tried.

An independent test of features in pairs showed it in 2 runs of 2. The control keeps the feed for an hour, and the reader went on.

## Cause

The reader passes over segments and files until it meets the very names in its token. The rules from `Events.feedRules` in `internal/object/account/events.go` delete even the newest file and its manifest.

## Fix

In the feed's container, a rule deletes a file or a manifest only once the next one has expired too.

## Tests

`TestAFileOfTheFeedIsKeptUntilItsSuccessorIsOld`.

## Cost

The newest file and manifest outlive `--keep`. The last of each thousand files waits for the rule's next pass.

## Attempts to break it

An independent test of quotas and timers kept the feed for 20 s, on real processes. In one run a reader that polled every 2 s for 36 s went on with its token after every process had been killed, and got the five later changes. In another, a reader stayed away for longer than the feed was kept, while changes were made. Its token then gave nothing, and no error, though a new reader found eleven changes.

## Limits

No server can give that second reader an error. Its token never leaves the client, which lists the segments and files as a new reader does, and passes over all of them in its search for a name that has gone. That was read in the source of Python's reader. The reference says what such a reader should do, and [the options](../admitted-at-78625918.md#feed-reader-stranded) have been gone through again. It [now goes on](feed-reader-stranded.md).
