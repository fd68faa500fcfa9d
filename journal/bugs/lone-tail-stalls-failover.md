# lone-tail-stalls-failover: a range stays closed while its old owner's link loses large packets

## How it showed

In the independent check of the promises at e58a640f, plan `links` with seed 730013 failed: a range took no write for 13.7 s. Its owner's link had begun to lose the large packets that it sent. The range failed over in 0.6 s, but two new owners in turn could not read its log.
A range is promised to refuse requests for at most 10 s.

The script makes that fault in five racks, under eight writers of rows, with one of the log's other replicas 10 ms from the coordinators. The range then took no write for as long as the fault lasted, which was 21 s in two runs and 41 s in the third. It did the same in one run at 4ec3250f.
With nftables dropping the owner's packets of over 1,400 bytes, in place of the fault file, it showed in 2 runs of 2, and the range served as soon as the fault ended. With a limit of 560 bytes it did not show in three failovers.

The control loses all of the owner's packets, and its six failovers took at most 1.0 s. Three failovers without the delay were as quick, but in one earlier run without it `strake locate` named no new owner for 30 s.
A first control only stopped the writers. It showed the bug in one failover of two, presumably by its own probing write.

## Cause

The failover seals the log's extents. `fence`, in `internal/stream/manager`, waits only 5 ms for the third replica once two have answered, and `SealRule` takes the longer of two reports.
The old owner still answers, since a report is small. Its replica has appends that never left it, so the extent is sealed at a length that only it has. Neither a replay nor a repair can fetch that tail, and the leader logs `no source gave extent`.

By reading, `truncateTail` would give the tail up once the node counts as down. But it fences all three replicas again, hears the same two first, and so finds the same length. In the recorded run it succeeded after 9.5 s, and the new owner's read of the old one then took 3.6 s more to fail.

## Fix

While a tail's only copy is on a node that is suspect or limping, as that of such a failover is, a fence waits up to a second for the sound replicas. For any other tail with one copy it waits 50 ms. With all three reports, the seal has two copies.
The fence before a truncation leaves out the nodes that are down, so that it finds a length which can be read.

If the third replica is away for longer than that second, the tail is given up once its node counts as down. That no longer waits for a copy in flight, whose result is discarded if the extent has become shorter.
It also takes only one other replica, if the seal rule can rule on that alone, as it would have had the ailing node not answered the first fence. The model has always allowed both.
A replay that is waiting for an unconfirmed tail asks the manager four times a second whether it has been given up, and then abandons that read.

## Tests

`TestNoSealKeepsATailThatOnlyAnAilingNodeHas`, in `internal/stream/manager`, has a case for each. In the script's runs with the fix, no failover of nine took over 2.4 s.

`TestAnOwnerLosesItsLargePacketsWhileAnotherReplicaIsAway`, in the simulation, cuts the third replica off for 3 s, 6 s or a minute. Without the second part of the fix the gap was 13.5 s in the first two cases, and no write had succeeded 10 s into the third. With it the gap was 5.4 s in each.
`TestACopyThatOutlastsATruncationDoesNotCount`, in `internal/stream/manager`, has the late copy.

On real processes, with the third replica's node paused, 2 failovers of 7 still took 11 s. By reading, the replay's read ran to its timeout twice. Once it was abandoned, the longest of 24 took 7.7 s: `TestAReplayStopsReadingATailOnceItHasBeenGivenUp`, in the simulation.

## Cost

A takeover from an ailing node can take a second longer, and any other 45 ms, if two replicas differ and the third has stalled unnoticed.

## Tried and failed

Mending only the truncation left a gap of 14.7 s in one run. By reading, it waited for a repair that began before the node counted as down.

Waiting a second for every tail with one copy failed the story `doubtful_tail`, in which a takeover has 200 ms.

## Attempts to break it

**Broke:** At 2b0e7ce8 an independent test on real processes narrowed the owner's link, and found [narrow-owner-keeps-tail](narrow-owner-keeps-tail.md).
The loss of large packets held in 12 failovers: with a replica 30 or 150 ms away, with it paused for 3 s, and during a move. The 2,305 acknowledged rows of the run that counted them were all read back.
One of those failovers still sealed a lone tail, and took 7.9 s. By reading, the stream manager learns a node's health only at its next tick, which can come after the fence. A thirteenth, with the leader killed, was void, since its client used the faulty node's front-end.

**Held:** An independent test on real processes dropped an owner's large packets while another replica's node was paused, killed or wiped, in 6 rounds at b710d358. Some also killed the leader. The leader logged two truncations, and all 2,599 acknowledged rows were read back, as was every row that an earlier scan had shown.
Five gaps took at most 7.0 s. The sixth, in which the last sound replica's node was also restarted, lasted until the faults ended after 12 s. Six more rounds at aea4fa2c had gaps of at most 4.3 s, and lost nothing.
