# restore-blames-link: a restore failed, and blamed a link that was making progress

## How it showed

A restore into a linked account should wait for as long as the link makes progress. An independent test of the core restored a container with a blob of 50,000 blocks, its snapshots and a copy. After about 165 s the restore failed with "nothing is reaching that site; mend the link or end it". There was no fault. That happened in two runs with slightly different data. In the one that watched the status, the backlog had fallen from 5,767 changes to 2,563 by then, and went on falling.

A script had that run's steps. Its only run was stopped after 270 s, with no result. Its control has no copy, and the restore succeeded. 4ec3250f was not tried.

## Cause

`awaitSecondary`, in `internal/backup/links.go`, counts only a rise of the watermark as progress, and gives up after two minutes without one. The watermark stood still for longer. By reading, the outbox joins the intervals of a large backlog and delivers them in the order of their keys, so its oldest stamp stays until such an interval is done.

## Fix

While the watermark stands still, the restore asks the leader for the account's backlog. It goes on waiting if no delivery is failing, or if fewer changes wait than before. Counting alone would have missed one large change, and a backlog that clients add to. When it does give up, it quotes the delivery's error.

## Tests

`TestARestoreWaitsForALinkThatIsAtWork` in `internal/backup`.

## Cost

The restore reads the cluster's status four times a second while the watermark stands still.

## Attempts to break it

An independent test on real processes made three copies of a blob of 50,000 blocks in a linked account, and then ran a backup and a restore of its container there. Those had not ended when the test was stopped about two minutes later, so it gives no verdict.
The first script was then run once, on a machine with twice as much load as processors. The restore was still waiting, with no error, when it was stopped after 13 minutes. The link was slow but not stuck: the Last Sync Time rose ten times or so, and the backlog fell from 3,112 changes to 2,347 in about a minute. Those blobs have 300,000 blocks of eight bytes, and a message to the other site carries 64 spans.
