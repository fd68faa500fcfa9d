# first-lookup-refused: the first look-ups of a directory behind millions of deleted files get 503

## How it showed

The fix for [slow-lookup](slow-lookup.md) left it. In virtual time, with each command of the listing slowed to 3 s, the first request for a directory behind 30,001 deleted files gets 503, and its retry succeeds. Millions of files were not tried.

## Cause

A directory without a mark exists only if a live blob lies beneath it. Deleted blobs lie among the live ones, so an owner must read them all once. It remembers the result only in memory.

## Fix

It is open.

## Tried and failed

The look-up was freed from its request's deadline. It then gave the right answer after 12 s in the test, and so broke the promise of an answer within 10 s instead.

Storing what an owner remembers would spare only later owners, and reading in parallel would only move the bound, so neither was built. A fix needs an index of the live names, or deleted blobs under keys of their own. Either must rewrite the rows that released versions have stored.
A note in each sorted table of where its live blobs lie was considered too. It would help only once compaction had merged the deletes with the rows that they hide, so it was not built.

## Tests

`TestTheFirstLookUpBehindAnyNumberOfDeletedFilesIsAnsweredInTime`, which is expected to fail.

## Cost

None.
