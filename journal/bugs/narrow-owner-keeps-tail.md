# narrow-owner-keeps-tail: a range stays closed after it has left an owner whose link is very narrow

## How it showed

A range is promised to refuse requests for at most 10 s. An independent test of the fix for [lone-tail-stalls-failover](lone-tail-stalls-failover.md) narrowed each of an owner's connections, at 2b0e7ce8, while rows of 30 KB were written. One or two other nodes were 30 or 40 ms from the coordinators.
In three failovers the range took no write for 22.1, 15.7 and 20.2 s, which in each was until the test ended. The rates were 5, 12 and 12 kB/s. The load average was about 31 in the first and 46 in the second, and 28 just after the third, which was the script's second try.
About 50 other failovers, with various rates and delays, took under 10 s. All three long ones had the reason `its owner cannot write, though others could`.

The control cuts the owner's link, and its 20 failovers took at most 1.2 s. Two earlier controls failed, and their logs were not kept.

- One narrowed the link with no node distant. Ten failovers took at most 7.4 s, and the eleventh 10.4 s. So the detection of such an owner may be too slow by itself.
- One cut the link. Eleven failovers took at most 0.8 s. The twelfth try had a gap of 20.2 s, and five failovers for `its owner is down`. The script could then choose the cut node's front-end, which would explain the gap but not those failovers.

## Cause

In the first case the leader logged `no source gave extent`, and two new owners in turn `still reading the log`. Only the old owner had the sealed length.
The rest is by reading. An owner that is replaced for making no progress is only `recovering`. So `newFencing`, in `internal/stream/manager`, does not count it as ailing, and the fence waits just 50 ms for the distant replica.
The node then alternates between `limping` and `unreachable`. It never counts as down for long, so `truncateTail` does not give the tail up.

## Fix

There is none yet. A takeover could count the deposed owner as ailing, whatever its health, if that can be squared with the story `doubtful_tail`.

## Tests

`test/known/scripts/calls/narrow-owner-keeps-tail.py`.
