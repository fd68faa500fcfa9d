# slow-rejoin: a coordinator never rejoined if its state took over a minute to copy

## How it showed

An independent test of routine maintenance noted it by reading, and a test of the package showed it. It was not shown on real processes.

## Cause

The asker gave the whole copy a minute, and so did the donor. Each try began again from the start.

## Fix

The minute now bounds each step: the preparation of the image, and each chunk of 4 MiB.

## Tests

`TestAnImageIsCopiedHoweverLongThatTakesInAll`, in `internal/coordinator/etcd`, fails if the limit is for the whole.

## Cost

A donor that is very slow, and still answers, is no longer given up after a minute.

## Attempts to break it

No copy that takes over a minute was set up on real processes, so the fix itself was not tried. At 04a6f96e an independent test wiped a follower three times, and paused the leader for 4 s just after each start. The verdict was healthy within a second of each pause's end.
