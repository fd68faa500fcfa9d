# starved-leader-blames-owners: sound owners are failed over while they wait for a starved leader

It is open.

## How it showed

A simulation of [changes of leader under overload](../change-of-leader.md#under-overload) gave every leader 40 kB/s and commits of 0.3 s, for 30 nodes and 30 routers. It had 24 operators reshape without a pause, and a leader resign 4 s after each election.
Owners that had no fault were failed over, and writes waited for 43 s, and in a later run for 48 s. It has not been seen on real processes.

## Cause

An owner needs the leader for every new extent. The leader takes a range that cannot write, or is slow to open, for a fault of its owner, though the owner may be waiting for the leader itself. The failover then needs more of the same leader.

That is not the whole cause, since writes wait as long in runs with no such failover. Most failovers have another reason, "its owner no longer reports it": each leader resigns before the ranges that it has assigned are open, and the next assigns them again.
The waits of 46 to 48 s end only because the test gives up on those writes. How long they would last has not been measured.

## What was tried

No fix was tried. A range should probably not be blamed while it waits for the leader. These are single runs, with eight resignations:

| Nodes | Routers | Operators | Each leader's link, kB/s | Commit, s | Longest wait, s |
| --- | --- | --- | --- | --- | --- |
| 30 | 30 | 24 | 40 | 0.3 | 48 |
| 10 | 10 | 12 | 15 | 0.3 | 48 |
| 10 | 10 | 12 | 15 | 0 | 33 |
| 5 | 5 | 8 | 8 | 0.3 | 46 |
| 5 | 5 | 8 | 16 | 0.3 | 27 |
| 5 | 5 | 8 | 30 | 0.3 | 1.5 |
| 5 | 5 | 8 | 100,000 | 0.3 | 2.5 |

## Test

`TestOwnersThatWaitForAStarvedLeaderAreNotFailedOver` has five nodes, links of 8 kB/s and six resignations. It is expected to fail, by a wait of over 10 s or by a failover for making no progress, and is listed as intermittent.
It takes about 4 s. Of 240 runs, 239 had such a wait, and 142 had such a failover too. Nothing else failed. With links of 100 MB/s neither showed in 6 runs.
