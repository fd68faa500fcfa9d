# dotnet-batches: the .NET SDKs could not use blob batches

## How it showed

Every batch of the form that Azure.Storage.Blobs.Batch sends to a path-style address got 400. That SDK was read, and its request was sent by hand.

Microsoft.Azure.Storage.Blob 11 threw `NullReferenceException` when a batch's last part failed, so its caller could not learn which deletes had been applied. That was in its own live tests.

## Cause

The current SDK writes each part's path with no slash before it, and signs it with one. Strake took that for a malformed address.

Version 11 reads as many characters of a refusal as it has bytes, and then wants a boundary. Azure's refusals start with a byte order mark, which is three bytes and one character. So the SDK reads two characters too many, and those are the line's end.

## Fix

A part's path gets its slash before anything reads it.

A refusal in a batch gets a byte order mark. That alone would mend only the example: a refusal may quote a header, and each further character outside ASCII would make the SDK read into the boundary. So those become character references.

Two other options were dropped. Leaving out the line's end breaks the multipart format for every other client. A mark on all XML, as Azure has, would break scripts that read today's answers as plain UTF-8, and no client is known to need it.

The .NET SDKs were not run again, since NuGet was out of reach.

## Tests

`TestAPI/BatchRefusals` reads an answer as version 11 does. `TestAPI/BatchSlashes` sends paths with no first slash.

## Cost

A refusal in a batch is copied once.

## Attempts to break it

**Held** with Python's current SDK, in one run: it still reads refusals that have the byte order mark, for names outside ASCII too. Each of the two tests fails with its fix taken out. The .NET SDKs were not run.
