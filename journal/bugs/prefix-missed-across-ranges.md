# prefix-missed-across-ranges: a prefix that was never empty was missed if its blobs were replaced while it was searched

## How it showed

[Listings miss nothing that existed throughout](../../docs/guarantees.md). The fix of [listing-misses-prefix](listing-misses-prefix.md) left this case, and a review of the journal wrote a test for it.

A prefix lies in two ranges, and has one blob, in the second. Between the searches of the two, a client puts a blob in the first and deletes the other. List Blobs and List Paths leave the prefix out, and Get Properties answers 404 for the directory, which has no mark.
That was in one process, with the writes placed between the commands. No blob that existed throughout was missed.

It is not rare. On a real cluster of 0.8.0, with the prefix in 30 ranges and one client moving its only blob between the first and the last for 25 s, 254 of 2,831 look-ups got 404, and 300 of 2,831 listings left it out.

## Cause

A prefix exists while any blob has it, and each command of a search sees its own part at its own time. The same holds within one range if over 10,000 rows come before the first live blob.

## Fix

The search collects twice. An owner that finds its part empty keeps a note of that in memory, as it did for [slow-lookup](slow-lookup.md), and drops the note before it applies a write that could end it. Each note now has a random identity, and a command returns the sum of those that cover its part.
A prefix is absent only if one command has covered it, or if two passes in a row return the same sum. Every part was then empty for the whole time between the passes.
Otherwise the search repeats, with growing pauses. At its deadline a look-up gets 503, and a page ends with the prefix's start as its marker. The notes make the next pass short, so markers carry nothing new.

One type, `prefixSearch`, decides this for look-ups and for listings. `Container.List` itself starts it, so no caller can forget it. It sends one command a call, so pages keep their limits of time.

These details were needed too:

- **A note counts only for snapshots from its own record on.** A read sees what is durable, and a note is checked against all that has been applied. A blob may come and go between the two, so a command whose notes are newer than its snapshot returns a random sum.
- **Each kind of listing has its own notes.** One that includes snapshots, versions, or deleted or uncommitted blobs would otherwise never get past many deleted rows, since its marker no longer moves. The owner checks a note with the listing's own rule, so the second copy of that rule is gone.
- **Only a write that could add an entry ends a note.** Any put used to, so a long upload of blocks or a stream of locks could have kept a search from ending. One delete can add an entry too: that of a soft-deleted head, which makes orphans of its versions.
- **A command finishes the prefix that it is in,** for up to another 10,000 rows. Without that, nearly every pause of a long listing in one range would fall within a prefix, and start a search.

Owners of format 8 give no identities, so until finalize one pass decides, as it did.

## Tests

`TestAPrefixThatIsNeverEmptyIsFoundAcrossRanges` moves the only blob at random after every command, for seven kinds of request. It fails with one pass, and also with two passes that compare no identities.
The other tests in `internal/frontend/datalake/listing_across_test.go` cover many deleted rows, a search that never settles, format 8, and the cost within one range. `TestABarrenIntervalKeepsItsIdentityOnlyWhileItIsKnownToBeSo` is in `internal/partition/server`.

In the run on a real cluster that is described above, none of 2,474 look-ups and none of 2,474 listings missed the prefix, and none got 503 or a short page.

## Tried and failed

Only the first was tried, as a change to the fix. The others were weighed on paper.

| change | why not |
| --- | --- |
| Search the earlier parts again. | The blobs can be replaced again meanwhile, so that only narrows the window. |
| Show the prefix if any of its ranges has been written during the search. | A busy container would show prefixes that have had no blob for long. |
| Compare each range's last record, or a hash of the prefix's rows. | The first never settles in a busy range. The second misses a blob that came and went. |
| Name a note by its owner's epoch and a counter. | A reply would need a list of up to 4,096 names. Random numbers can be added up, and need no argument about epochs. |
| Carry the notes in the marker. | This was first thought necessary, and kept the bug open. A page that starts again at the prefix needs nothing from the last one. |

## Cost

Nothing changes for a prefix that one command covers, and a listing in one range reads no row twice unless a prefix begins with over 10,000 rows that it does not show. Such a prefix costs up to 20,000 more rows and two more commands the first time. Later listings read only about that many, however long it is.

An empty prefix that crosses ranges takes two passes, or three in a busy range. For one in two busy ranges, on a loaded machine, a look-up's median went from 2.8 ms to 3.7 ms, and its p99 from 7.1 ms to 8.3 ms. That is one run of each.

## Attempts to break it

**Held,** in two independent runs on real processes. One client kept moving a prefix's only blob among ten or more ranges, with soft delete on. Three others looked it up, and listed it through both APIs in pages of 1, 2 or 5,000.

| Cluster | What went on meanwhile | Look-ups that missed it | Listings that missed it |
| --- | --- | --- | --- |
| format 9 | 19 splits, 9 merges, 8 moves, 6 kills and 7 pauses | 0 of 2,688 | 0 of 5,370 |
| 0.8.0 | splits, a merge and moves | 25 of 975 | 33 of 1,948 |
| that cluster, mixed, with one node going back | splits, merges, moves and restarts | 132 of 1,883 | 271 of 3,765 |
| that cluster, after finalize | splits, merges, kills and pauses | 0 of 467 | 0 of 931 |

No request got a 5xx, and an empty prefix was never shown. The mixed cluster has the old bug, as expected, and by then had more ranges.
