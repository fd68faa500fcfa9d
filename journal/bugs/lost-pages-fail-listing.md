# lost-pages-fail-listing: Get Page Ranges got 500 for a restored blob with lost pages

## How it showed

An independent test of backups restored blobs that had lost bytes before their backup. Get Page Ranges, Get Block List and Snapshot Blob got 500 for them, though all three had succeeded before the restore.

## Cause

All three gathered the blob's pieces as a read does, which fails if any are missing.

## Fix

Get Page Ranges lists lost pages as written, so a client can find the sound ones, and takes no lost one for zeros.

The other two were left failing, since a restore dropped the IDs of lost blocks with their pieces. They were [mended later](lost-bytes-refuse-upload.md).

## Tests

`TestOnlyTheLostPagesOfARestoredPageBlobFailToRead`. The case has since been [run on real processes](#attempts-to-break-it).

## Cost

There is none.

## Attempts to break it

**Held:** In one run of an independent test on real processes at 41ea7073, a sparse page blob with cleared pages and a snapshot lost over 5 MiB to two lost disks and a bad block. It was backed up, and restored into a new cluster.
Get Page Ranges named exactly the written pages: whole, one range at a time, within a window, for the snapshot, and as a difference from it. It still did after some lost pages had been cleared or written, and after all storage nodes had been killed.
No read gave wrong bytes. Once the lost pages had all been written again, the blob read in full and took a snapshot.
