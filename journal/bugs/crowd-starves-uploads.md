# crowd-starves-uploads: a crowd of uploads to one blob held up uploads to other ranges

## How it showed

[Overload sheds the heaviest key first](../../docs/guarantees.md#overload-and-space). In an independent test of the fix for [starved-upload](starved-upload.md), 500 clients kept uploading 1 MiB to one blob, through a front-end with 400 MiB. Every disk took 0.1 s to sync.
Another client of that account and front-end uploaded to a range with another owner. Each row is one run.

| case | the other client's uploads | failed | longest, s |
| --- | --- | --- | --- |
| with that fix | 2 | 2 | 21.5 |
| the same again | 1 | 0 | 27.0 |
| with that fix taken out | 14 | 0 | 6.5 |
| 4ec3250f | 18 | 0 | 3.8 |
| the control, with a crowd of 16 | 47 | 0 | 0.5 |
| with fast disks | 14 | 0 | 2.2 |

With 300 clients, fast disks and links of 10 MiB/s, its uploads took up to 32 s, against 3 s in 4ec3250f. The crowd's own median answer took 34 s, against 0.4 s. The machine was overloaded during those two runs.

## Cause

That fix lets up to 4,096 uploads ask for their turns at the owner. So no router refused those that could not be served in time, and each held its front-end's memory until its deadline.
The queue for that memory gave each connection a turn. So every chunk of another upload waited behind the whole crowd.

## Fix

- An owner now refuses at once an upload that has too many ahead of it for the rate at which it serves them. It keeps that upload's turn, so a retry has fewer ahead of it, and is admitted once it is among the oldest. It keeps up to 4,096 turns for a range, where it kept 1,024.
- Uploads and long downloads take turns for a front-end's memory by range, and then by blob. All other requests count as one range.

The first change alone left the other client waiting for 10.1 s, since the uploads that can be served in time fill a small front-end too. Each row is one run of the script.

| case | the other client's uploads | failed | longest, s | the crowd's uploads that were served |
| --- | --- | --- | --- | --- |
| before | 1 | 0 | 36.2 | 24 |
| with the refusals alone | 2 | 0 | 10.1 | 36 |
| with both changes | 20 | 0 | 0.9 | 32 |
| the same again | 18 | 0 | 1.1 | 28 |
| the same, with a blob for each of the crowd | 18 | 0 | 1.0 | 33 |
| the same, with a crowd of 16 | 48 | 0 | 0.4 | 125 |
| 4ec3250f | 19 | 0 | 3.8 | 32 |

## Tests

`TestACrowdOfUploadsHoldsUpNoOtherKeyOrRange` runs a front-end in virtual time, and allows the other upload 3 s. Without the turns by range it took 7.5 to 59.5 s.
`TestFewUploadsOfACrowdWaitInVain`, in credit's model, failed on all 12 shapes without the refusals. The test of starved-upload still passes on its 12.

## Cost

A refusal takes a round trip to the owner, and the router holds it for up to a second. Of 60 shapes for each of the model's tests of uploads, three more then missed their bounds, which [has been mended](uneven-credit.md#crowds-of-uploads).
An upload of over 16 KiB looks up its range once more. That was not timed.

## Limits

Turns are kept by partition key, so clients that upload to the same blob share one, and any one of them may be refused many times.
A crowded front-end divides uploads into small chunks, and one refused chunk wastes the others. That is probably why a crowd of 500 completes a quarter as many uploads as one of 16. It completed as few in 4ec3250f.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c had 500 clients stage blocks of 1 MiB, each for a new blob, on disks that took 0.1 s to sync. All 17 of the other client's uploads succeeded, and the longest took 1.0 s, in one run.
