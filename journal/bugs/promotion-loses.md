# promotion-loses: a promotion lost the events of writes from before the Last Sync Time

## How it showed

The manual admitted it. The seeded test of two sites in `test/sites/combined` showed it on real processes, in the first run that got that far. The Last Sync Time had passed every write when the primary was killed. The promoted site had all the blobs, and its change feed lacked the last few seconds of them for good.

## Cause

An event waits in its blob's outbox and then in a spool, and neither is replicated. The Last Sync Time went only by the outbox of replicas.

## Fix

For an account with events, the leader follows them through the three outboxes. The Last Sync Time passes a write only once its events have been delivered, and the secondary has the messages and files that hold them. A later write may still survive a promotion without its event.

Replicating the waiting events was rejected on paper. The secondary cannot tell which of them the feed has published, since files and cursors cross the link apart, so the feed would hold some twice.

## Tests

`TestTheLastSyncTimePassesNoWriteWhoseEventAPromotionWouldLose` in `test/sites`, and `TestBothSitesMatchAModelAfterEachChangeOfPrimary`. Both fail without the fix. That was checked again once the first had been rewritten, with a build whose `followEvents` returns the present at once. The first lost its events, and the second found records missing from the change feed, in one run each.

## Cost

In an account that has had a subscription or a feed, each range logs two more small records every 3 s. Its Last Sync Time is some seconds later. Before format 8 it stands still while a destination takes nothing.

## Attempts to break it

**Held:** at 4f49ac8c, an independent test on real processes killed nodes and promoted the secondary, in one run. None of 9,801 events was missing or out of order, in three queues and a webhook. Backups of both sites restored their events.

An independent test promoted a site after five rebuilds and a planned failover. Every write from before the Last Sync Time had its event in the queue and in the change feed.

## A destination that takes nothing

The first fix let one stuck subscription stop the Last Sync Time of its whole account. From format 8, the leader has the entries that wait in each subscription's spool copied to ordinary rows every 3 s, and those are replicated (`internal/object/events/copies.go`). The Last Sync Time waits for the copies, and no longer for the destination. A promotion without the primary turns them into entries again, and so does a restore. A copy is dropped once its event has been delivered, and the secondary has the message.

Copying each event as it is spooled would miss those from before the link, and would send every event of a sound subscription twice. The change feed gets no copies, since nothing outside the cluster can hold it up.

The first test above demanded that the time stand still. It now demands that it go on, and that the promoted site deliver the events. `TestCopiesBecomeTheEventsThatStillWaited` is in `internal/object/events`.

A backlog now takes twice its room at the primary, and once at the secondary. A promoted site may repeat events that were delivered in the last seconds.

## A backup at a secondary

A backup of a half-upgraded secondary was once seen to lack five records of the change feed. Six backups were then made at a secondary on real processes, in one run, with ten writes a second at the primary. Each was restored, and had every blob from before the Last Sync Time.

| primary | secondary | blobs | with no record | of those, from before the Last Sync Time |
| --- | --- | --- | --- | --- |
| 4ec3250f | 4ec3250f | 114 | 20 | 9 |
| 4ec3250f | half upgraded | 365 | 36 | 0 |
| 4ec3250f, idle for 20 s | half upgraded | 373 | 0 | 0 |
| coordinators and one node upgraded | half upgraded | 646 | 19 | 0 |
| the same | half upgraded | 685 | 11 | 0 |
| upgraded, not finalized | half upgraded | 915 | 43 | 0 |

So the secondary's upgrade plays no part. Its backup is what a promotion would keep: a blob arrives some seconds before its record. Records from before the Last Sync Time were missing only while the primary's leader lacked this fix. The first sighting's script was not kept, so it is not known which of the two it saw.
