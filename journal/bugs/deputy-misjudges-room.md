# deputy-misjudges-room: with no leader, the largest account takes the last of the space

## How it showed

The largest account is promised not to take the last tenth of the space. The independent check of the promises gave four racks disks of 400 MiB, which left room for about 469 MiB, and killed the coordinators.
One account then wrote blobs of 1 MiB, the last hundred at about 2 MiB/s. It never got 403. After 365 to 369 MiB it got 503, and so did another account, in 3 runs of 3 at e58a640f.
In the control the coordinators stay up. The account got 403 after 420 and 425 MiB, and the other could write, in 2 runs of 2.

## Cause

With no leader, the disks filled unevenly: in one run the nodes held 371, 353, 214 and 180 MiB. Once two were full, no three racks could take a blob, and the next leader reported room for 2 MiB.
By reading, `Deputy.roomLeft`, in `internal/object/account`, only takes what the accounts have gained off the room that the last leader reported. That figure assumes even filling, so the deputy still counted about 100 MiB.

## Fix

The deputy asks the extent nodes for their free space every 3 s, and works out the room as a leader does. It goes by that or by its earlier estimate, whichever is less.
A node that does not answer is left out only if answers are missing twice in a row, since one late answer could otherwise stop an account that has room.

## Tests

`TestWithoutALeaderTheRoomIsWhatTheNodesHave`, in `internal/frontend/auth`, fails without the fix. `TestTheReportedRoomIsWhatThreeRacksCanTake` is in `internal/stream/manager`.
The script that first showed the bug passed its one run: the account got 403 after 345 MiB, and the other could write.

## Cost

It needs format 8, for the call `extent.report`. While no coordinator leads a cluster of several accounts, one server calls every extent node each 3 s.

## Attempts to break it

**Broke:** At aea4fa2c an independent test on real processes used disks of two sizes, and found [full-disk-stops-leaderless-writes](full-disk-stops-leaderless-writes.md).
Two more runs also paused a node. In one, at b710d358, both accounts got 503. In the other the large account got 403, but 6 s later so did one that held 116 bytes, presumably because the deputy measured no room.
