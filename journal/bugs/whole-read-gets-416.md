# whole-read-gets-416: a read with no range was refused for its range

## How it showed

An independent test of 0.9.0 replaced a blob of 300,000 pieces by an empty one, just after it had sent a Get Blob or a Copy Blob. Six of sixteen requests got 416, though none had a range.

## Cause

A read that is refused for its many pieces reads its first byte, to learn the blob's properties. If the blob had become empty, the refusal of that byte went to the client.

## Fix

Downloads and copies now share `ReadAnySize`, which begins again in that case.

Its search for the length of a part was mended too. It stopped at 16 MiB, so a file with over 262,144 pieces in that much could not be downloaded or copied. It also never grew again, so one crowded stretch had the rest of a sparse blob read 16 MiB at a time.

## Tests

`TestAReadOfAWholeBlobIsNeverRefusedForARange` and `TestPartsSuitPiecesOfAnyLength`.
