# small-blocks-fail-import: a final import fails on a blob of very many small blocks

## How it showed

A blob may have 50,000 blocks, and an import keeps them. A final pass finishes the import of a source that has no writers, and such a blob is not among what it may skip (`docs/reference/import.md`).

An independent test on real processes imported one blob of 50,000 blocks of 20 bytes. Get Blob returned the right content. The final pass skipped it after 150 s, with "reading it back: locating extent 2: streams.locate: context deadline exceeded", and failed. That was at 5633e1b8, while the load average of the machine's 32 cores rose to 65. A run with blocks of one byte, a few commits earlier, also skipped its blob after 150 s, and ended at a load average of 12. In the control the megabyte is in 5,000 blocks, and the final pass took over 3 s and succeeded, in its one run.

## Cause

`readStored`, in `internal/tools/importer/content.go`, reads a chunk of up to 4 MiB piece by piece, with one call to an extent node after another. The whole chunk has one `commandTimeout` of 30 s, and each retry begins again. So a chunk of 50,000 pieces fails if a call takes over 0.6 ms. By that sum, a chunk of 4 KiB blocks fails with a round trip of 30 ms, which was not tried. The error names the look-up that follows the read which ran out of time.

## Fix

The importer reads through the download's reader, which has four windows of 16 pieces under way. That alone would only move the limit by a factor of four.
A time limit for each window was the first plan, but the importer's loop of retries has a limit for a whole attempt too. So `readSteadily` keeps what an attempt has read, and the next locates and reads only the rest. It fails only when attempts bring nothing.

The other callers of `blob.Gather` were checked. An owner reads at most 8 pieces, a short download or a window 16, and a pack 256. A pack that runs out of time changes nothing.
`Ref.Carry` also reads piece after piece, and only while no coordinator leads. Its limit is that of [small-hangs](small-hangs.md#left).

## Tests

`TestABlobOfVeryManyBlocksIsReadBackOverASlowLink` reads 50,000 pieces at 30 ms each, in virtual time. That takes about a dozen attempts.

## Cost

None.

## Attempts to break it

**Held,** in one independent run on real processes, on a loaded machine. The final pass over 50,000 blocks of 20 bytes succeeded in 6 s. The test fails if an attempt that has brought only some bytes counts as a failure.
