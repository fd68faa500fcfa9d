# listing-never-ends: the older .NET SDKs listed the first page for ever

## How it showed

The live tests of WindowsAzure.Storage 9.3.2 and Microsoft.Azure.Storage 11 were run against 82e5cbd1. Their listings asked for the first page without end. They passed once a proxy rewrote one element.

## Cause

The last page ended in `<NextMarker></NextMarker>`, and Azure's ends in `<NextMarker />`. These are the same XML, but the SDKs skip only an element that has no end tag. They took the other for a marker that is empty.

## Fix

Mending the listings of blobs and containers would have left those of queues, and every other element that such a reader tests in the same way. So `XML.Close` now writes every empty element as Azure does, and no caller chooses.

The .NET SDKs were not run again, since NuGet was out of reach. The bytes are those that the proxy sent.

## Tests

`TestAPI/LastPage` in `test/blob` reads the text of both listings.

## Cost

Each end tag compares a few bytes. Answers are a little shorter.

## Attempts to break it

**Held** with Python's current SDKs, in one run: empty values of metadata and tags, an empty message, empty lists, and a blob called `<Name>` were all read. The .NET SDKs were not run again.
