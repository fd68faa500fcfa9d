# snapshots-never-deleted: a blob with thousands of long snapshots could not be deleted

## How it showed

An independent test of 0.9.0 rewrote a blob of 33,000 blocks and took a snapshot of it, 4,000 times. Delete Blob with its snapshots then got 503 after 6.8 s, however often it was sent.

## Cause

A delete leaves the rest of its snapshots to later steps once it has written 4 MiB. But for each snapshot it first read 128 segments, to see whether they were few enough to delete one by one, and then wrote one short discard.
So one command read gigabytes under the blob's lock, ran out of time, and applied nothing.

## Fix

A command now reads at most 4 MiB to find the keys of rows that it retires, and discards whatever follows after one row. Each discard counts for 4 KiB of a step, which is what the engine charges for it. So a step takes about a thousand such snapshots.

Counting the reads as a step's work would have bounded it too, but a step would then have taken three snapshots. The collector takes one step in each pass, and an undelete waits for them all.

## Tests

`TestNoStepOfADeleteReadsAllTheSegmentsOfManySnapshots`.

## Limits

In a container that has had a hold or a policy, the first command still reads the head of every snapshot, since it must refuse all or none.
