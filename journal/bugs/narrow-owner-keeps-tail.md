# narrow-owner-keeps-tail: a range stayed closed after it had left an owner whose link was very narrow

## How it showed

A range is promised to refuse requests for at most 10 s. An independent test of the fix for [lone-tail-stalls-failover](lone-tail-stalls-failover.md) narrowed each of an owner's connections, at 2b0e7ce8, while rows of 30 KB were written. One or two other nodes were 30 or 40 ms from the coordinators.
In three failovers the range took no write for 22.1, 15.7 and 20.2 s, which in each was until the test ended. The rates were 5, 12 and 12 kB/s. The load average was about 31 in the first and 46 in the second, and 28 just after the third, which was the script's second try.
About 50 other failovers, with various rates and delays, took under 10 s. All three long ones had the reason `its owner cannot write, though others could`.

The control cuts the owner's link, and its 20 failovers took at most 1.2 s. Two earlier controls failed, and their logs were not kept.

- One narrowed the link with no node distant. Ten failovers took at most 7.4 s, and the eleventh 10.4 s. So the detection of such an owner may be too slow by itself.
- One cut the link. Eleven failovers took at most 0.8 s. The twelfth try had a gap of 20.2 s, and five failovers for `its owner is down`. The script could then choose the cut node's front-end, which would explain the gap. A later test at aea4fa2c ran 14 cuts, with no gap over 0.9 s. Where it saw five failovers, they were of five ranges that the owner had split off.

## Cause

In the first case the leader logged `no source gave extent`, and two new owners in turn `still reading the log`. Only the old owner had the sealed length.
The rest is by reading. An owner that is replaced for making no progress is only `recovering`. So `newFencing`, in `internal/stream/manager`, does not count it as ailing, and the fence waits just 50 ms for the distant replica.
The node then alternates between `limping` and `unreachable`. It never counts as down for long, so `truncateTail` does not give the tail up.

## Fix

The manager no longer judges whether a tail's only holder can be read. If the tail has not been copied in 2 s, it fences the extent again, waits up to a second for the third replica, and seals it by the usual rule.
The holder has its say in that unless it is limping or down. A first fence also waits for the third replica if the holder is only `recovering`.

## Tests

`TestALoneTailIsGivenUpThoughItsHolderSeemsSound`, in `internal/stream/manager`. In the two such failovers whose logs were read after the fix, the new owner served 2.5 and 2.8 s after the failover.
The script still shows gaps of over 10 s, since the failover itself may come late: see [narrow-owner-stays](narrow-owner-stays.md).

## Cost

A write that was never acknowledged, and that one replica has, is dropped more often. That decides nothing which a client has seen.

## Attempts to break it

**Held:** At aea4fa2c an independent test on real processes narrowed an owner's link to 12 kB/s in 6 rounds, while another replica's node was paused, killed or wiped. The range's owner was restarted after each round, unless it was the client's front-end, and no acknowledged row was lost. No truncation was logged, so these rounds do not show that this fix's own truncation is safe.
Three had gaps of 10.8, 11.4 and 15.1 s, at a load average of 34 to 37 on 32 cores. Their cause was not looked into, and may be [narrow-owner-stays](narrow-owner-stays.md).
