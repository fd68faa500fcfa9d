# listing-misses-prefix: a paged listing missed a prefix that was never empty

## How it showed

An independent test of clients added a blob to a prefix between two pages, and then deleted its other one, whose name sorted later. List Blobs and the Data Lake listing both left the prefix out.

## Cause

The marker was the key of the prefix's first blob, so the next page began in the middle of the prefix.

## Fix

A page that has stopped within a prefix that it has not shown gives the start of that prefix as its marker, whether it stopped for its limit, its time or the end of a range.

A page that began within the prefix keeps its place, since a listing must get past any number of deleted blobs. Nor is there a snapshot across ranges. So a prefix that takes several commands to search can still be missed if, during that search, it gains a blob behind the listing and loses all those ahead. That was mended later, as [prefix-missed-across-ranges](prefix-missed-across-ranges.md).

## Tests

`TestAPagedListingMissesAndRepeatsNothingThatExistedThroughout`, in `internal/frontend/datalake`, makes seeded changes between the pages of eight kinds of listing, across ranges, and compares with a model.

## Cost

A page may search a part of a prefix again.

## Attempts to break it

An independent test made 275 paged listings with Python's SDKs, while files were created and deleted, directories were marked, and ranges were split and moved. No name that existed throughout was missed or repeated.
