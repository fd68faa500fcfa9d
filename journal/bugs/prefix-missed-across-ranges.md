# prefix-missed-across-ranges: a prefix that was never empty is missed if its blobs are replaced while it is searched

## How it showed

[Listings miss nothing that existed throughout](../../docs/guarantees.md). The fix of [listing-misses-prefix](listing-misses-prefix.md) left this case, and a review of the journal wrote a test for it.

A prefix lies in two ranges, and has one blob, in the second. Between the searches of the two, a client puts a blob in the first and deletes the other. List Blobs and List Paths leave the prefix out, and Get Properties answers 404 for the directory, which has no mark.
That was in one process, with the writes placed between the commands. It has not been tried on a real cluster. No blob that existed throughout is missed.

## Cause

A prefix exists while any blob has it, and each command of a search sees its own part at its own time. By reading, the same holds within one range if over 10,000 rows come before the first live blob.

## Fix

It is open.

## Tests

`TestAPrefixThatIsNeverEmptyIsFoundAcrossRanges`, in `internal/frontend/datalake`, is expected to fail.

## Tried and failed

These were weighed on paper, and none was built.

| change | why not |
| --- | --- |
| Search the earlier parts again. | The blobs can be replaced again meanwhile, so that only narrows the window. |
| Show the prefix if any of its ranges has been written during the search. | A busy container would show prefixes that have had no blob for long. |
| Have each owner note that its part is empty, and ask at the end whether a put has ended that note. | That would close it. But the notes that owners keep for [slow-lookup](slow-lookup.md) have no identity, and any put ends them. It needs a new command, and markers that carry the notes from page to page, and there was no time to test those. |

## Cost

Nothing has been changed.
