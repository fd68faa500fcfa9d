# undone-step-stalls-link: replication stayed stopped after a wrong step of the primary's calendar had been undone

## How it showed

It was suspected from reading. `TestALinkGoesOnOnceAWrongStepOfTheCalendarIsUndone`, in `test/sites`, showed it on real processes. It sets the primary's clocks ten minutes ahead, accepts them, writes a blob, mends the clocks and accepts them again. After 20 s the Last Sync Time had not moved, and the link's error was `ClockBehind`. That happened in every run, and in one run of 4ec3250f. The test did not wait for the stall to end.

## Cause

A range's timestamps never go back, so they stay ahead after the calendar has been set back, and advance at half speed. The secondary refuses any change that is over 2 s ahead of its calendar. That refusal is what lets a promotion keep ETags from going back by waiting only 2 s.

## Tried and failed

The refusal was taken out. The link then went on, but the Last Sync Time was ten minutes in the future, since it is one of those timestamps. It would vouch for writes that have not been made yet, which is worse than a stall that raises an alert. So that was not kept.

## Fix

It has four parts.

- Changes come with a reading of the primary's calendar. If that is not ahead, the secondary takes them whatever their stamps, and each range keeps the latest that was ahead. A promotion raises the range's timestamps past that (`internal/object/site/ahead.go`).
- The Last Sync Time is a reading of the primary's calendar, from before a watermark that has since been passed. The leader forgets its readings when the calendar is set back. It stores one only after the secondary has found that it is not in the future, so no wrong one is ever queued (`last_sync.go`).
- A watermark keeps each range's stamps, and is compared with another only over the same keys. Seeds, restores, events and the lag that refuses a failover go by that (`watermark.go`).
- A backup's end is no earlier than the latest date in any account that has had a link.

## Tests

`TestALinkGoesOnOnceAWrongStepOfTheCalendarIsUndone` now goes on to a backup of the secondary, a failover and a restart. `internal/object/site/last_sync_test.go` has the watermarks and the Last Sync Time.

## Cost

The first and last parts need format 8. While writes go on, the Last Sync Time is up to 3 s older than it was, and after a change of leader it stands still until the backlog of that moment has gone. It goes back once if both sites' calendars were ahead and have been set back.

A promotion passes the wrong dates on to the new primary's ranges, and so to other accounts that share those. They advance at half speed there too.

## Attempts to break it

An independent test of timers wrote to three ranges of a linked account with a change feed, on real processes at 52c4c11c. It set the primary an hour ahead, killed its leader, and undid the step. It then killed a node at each site, split a range at the secondary, failed over and back, and promoted the secondary once that had caught up. In one run the Last Sync Time was never in the future, and the secondary had each of over 2,000 blobs when that time passed it. None of 2,239 blobs was lost, no ETag went back, and a lease, a hidden message and rows under a rule all lasted.

**Held:** Another independent test on real processes failed over to a site whose calendar was an hour ahead. Replication stopped, and the secondary showed no Last Sync Time. In one run the primary's verdict said `site-lagging` with `ClockBehind` once the lag had passed a minute, as the runbook says. In a second, at 5633e1b8, a failover back was called off. Once the calendar had been mended, the link went on, and a failover kept all three blobs. There was no control with right clocks.

## The end of a seed

Reading showed one more comparison across ranges. A seed could leave out a replaced blob with lost bytes if its entry was no later than the latest stamp of any range. With one range far ahead, that held even after the seed had ended, so the secondary could lack the blob for a moment. With even stamps, a later entry of such a blob could never be left out.

No stamps are compared now. A shipper counts each omission first, and the leader ends the seed only by closing a count that has not moved since its last watermark (`internal/object/site/seed_end.go`). `TestASeedPassesLostBytesOnceTheirRowHasGone` fails without that. It needs format 8, and until then a seed leaves nothing out.

## Attempts to break the end of a seed

**Held:** In one run of an independent test on real processes at 2b0e7ce8, six blobs in two ranges had lost their bytes, and a third range had taken a write while the calendar was an hour ahead. The account was linked, and the six were replaced one by one while the seed waited. The secondary's disks were slow, and the primary's leader was killed twice. A reader at the secondary never got 404 for one of the six, and all twelve blobs were right after a failover.
