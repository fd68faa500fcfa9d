# crowd-completes-no-upload: no upload of a crowd ended

## How it showed

An independent test of 0.9.0 found it. With syncs of 0.1 s, 200 clients each uploaded 8 MiB and retried after 503. None succeeded in 120 s, in three runs of three, though the owner stored over 100 uploads' worth of chunks. Eight clients finished 40 in 15 s.

## Cause

Every upload was begun at once with an equal share of memory, so chunks shrank towards 64 KiB, and each waited for a sync. The owner refused many as too late, and three refusals of one chunk discarded all the others.

## Fix

A front-end lets long uploads from fast clients begin one after another, oldest first, and refuses the rest with their bodies unread. An owner may refuse only an upload's first chunk. The later ones wait, and go before uploads that have not begun.
[The design](../whole-uploads.md) has the options and the figures.

The fix is incomplete. A crowd of slower clients [passes the gate](paced-crowd-passes-gate.md), and the front-end then refuses some that are partly stored.

## Tests

`TestACrowdOfUploadsEndsOneAfterAnother` runs a whole cluster on slow disks. Before the fix no upload ended in either of its cases.
`TestUploadsThatAreRefusedAtTheGateEndInTheOrderInWhichTheyCame`, `TestAnUploadIsRefusedBeforeItsFirstChunkOrNotAtAll` and `TestAnUploadThatIsPartlyStoredPassesACrowd` check each part.

## Cost

An upload of over 256 KiB that an owner refuses hears of it after about 5 s, and not at once. One whose range is not served for 7 s gets 503, where a long one could ride out 21 s with its first chunk.
A crowd that the memory cannot hold now gets some 503s, where all used to advance together and, on sound disks with patient clients, all ended at last.
