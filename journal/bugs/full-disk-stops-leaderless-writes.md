# full-disk-stops-leaderless-writes: with no leader, one account fills a disk and stops the others' writes

## How it showed

The largest account is promised to stop while there is room for the others. An independent test of the fix for [deputy-misjudges-room](deputy-misjudges-room.md) gave five racks disks of 300 and 180 MiB, which left room for 329 MiB, and killed the coordinators.
One account then wrote blobs of 1 MiB. In 2 runs of 5 at aea4fa2c it got 503, after 157 and 272 MiB, and so did another account. That one could write again once a leader was back.
An earlier form of the script showed the same in its one run without a further fault. The nodes then held 276, 114, 114, 163 and 165 MiB, so three racks still had room.

In the control the coordinators stay up. In its one run the account got 403 after 267 MiB, and the other could write.

## Cause

This is inferred, and not confirmed. With no leader a range can write only to [the extents that it holds in advance](no-leader.md#left), and those stop once each has a replica on a full disk.
The deputy counts the room of any three racks, though no extent can be placed there until a leader is back.

## Fix

It is open, and there was no time to try a fix.

## Tests

`test/known/scripts/calls/full-disk-stops-leaderless-writes.py`.
