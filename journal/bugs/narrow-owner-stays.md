# narrow-owner-stays: a range is slow to leave an owner whose link is very narrow

## How it showed

A range is promised to refuse requests for at most 10 s. The script of [narrow-owner-keeps-tail](narrow-owner-keeps-tail.md) narrows each of an owner's connections to 12 kB/s, while rows of 30 KB are written.
With that bug fixed, 3 of 13 tries still had gaps of 10.8 to 12.5 s between writes. In the longest, the failover came 12.5 s after the fault, and the new owner served 2.5 s later. In another try it came after 15.4 s, and the longest gap was 9.2 s.

## Cause

By reading, a log says that it is stuck only once its oldest batch has waited for 3 s, and each batch that gets through starts that afresh. The manager then waits for 2 s without progress.
A trickle of batches so keeps the owner in place, though their clients have long since given up. The owner was called `slow-disk` or nothing at all, and neither moves its ranges.

## Fix

An owner also reports a range as unable to write while the oldest record in its log has waited for over 2 s. A batch that gets through does not end that, if the next is as old.
We had feared that this would move ranges off owners that are only overloaded. But credit holds an overloaded log's lag near 0.1 s, and the simulation's tests of surges, floods and narrow links pass as before.

| the script's longest gap in each cluster | clusters | median | worst |
| --- | --- | --- | --- |
| before, this time | 8 | 4.7 s | 8.4 s |
| now | 28 | 2.6 s | 5.8 s |

So the script did not pass 10 s again before the fix, and the test below is the better evidence of the cause.

## Cost

A range whose every write takes over 2 s to be logged, for 2 s on end, fails over, though another owner may do no better.

## Tests

`TestALogThatOnlyTricklesIsReportedAsStuck` failed before. The script was `test/known/scripts/calls/narrow-owner-stays.py`, and went with the mark.
