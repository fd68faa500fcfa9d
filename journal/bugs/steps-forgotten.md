# steps-forgotten: some requests had no form in steps

## How it showed

Three bugs had one cause, which was that a request in steps was written apart from its small form. So `blob.LowerBounds` now lets a test send a blob of seven pieces through the steps, and `test/steps` runs a model of all three types of blob that way.
It has snapshots, versions, soft delete, copies and renames, and goes on through a restore, a second site with a failover, and an import. Writing that model showed the following. None gave wrong bytes.

| request | what it got for a blob of very many pieces |
| --- | --- |
| A snapshot of an append blob | 409 `BlobTooFragmented`, which the reference gave only for page blobs. |
| A write from a URL in the cluster, a copy whose source's checksum is given, and a range with its checksum | 409, if that range had over 262,144 pieces. |
| An import's commit | All its steps shared the 30 s of one command, so a blob that needed longer was never imported. |
| An import's reading back | It asked for a fixed range. Only the lowered bounds could make that too much. |

## Fix

A snapshot of an append blob of over 16,384 pieces shares its segments, as a version does. A shorter one is still copied, since shared segments cannot be packed.
Every reader of a blob's bytes now finds them in parts by the same code as a download. Each step of an import's commit has a time limit of its own.

## Tests

`TestBlobsInStepsAgreeWithTheirModelBeforeAndAfterARestore`, `TestBlobsInStepsAgreeWithTheirModelAtASecondSite` and `TestBlobsInStepsAreImported`.

## Limits

A snapshot or a version of a page blob, and a flush, are still single commands. A page blob's segments are rewritten in place, so they cannot be shared.
