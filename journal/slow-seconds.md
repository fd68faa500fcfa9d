# Looking for slow seconds

**The main job's slowest 1% no longer comes from background work. It is the ordinary wait of a request, so a journal's write now starts sooner.**

That held for runs of half a minute. In longer ones at higher rates, the tail is [the seconds in which the disk falls behind](swamped-disks.md).

## The problem

At 38e9842 the tail of `depots` was made of episodes. We expected flushes, compactions, new segments and garbage collections to make it still, and printed them beside each second's p99.
**That was wrong.** These are from three nodes on 32 virtual EPYC cores, with 3,000 depots and the hot one, for 36 s, one run each.

| offered | | µs a request | p99 of reads and writes, ms | writes' p99 in the median and the worst second |
| --- | --- | --- | --- | --- |
| 70,000/s | 38e9842 | 252 | 24.6, 37.9 | 19, 197 |
| | loops, and values in the log | 206 | 8.7, 16.9 | 15, 33 |
| 90,000/s | 38e9842 | 210 | 55, 66 | 29, 98 |
| | loops, and values in the log | 226 | it served only 85,000/s | |

In 160 s of churn at 60,000/s, writes had a p99 of 12 ms in the median second, and of over 16 in five. Two of those five had a garbage collection, and two had 400 and 800 MB of deleted files being discarded.
Journal segments are removed whole and at no set pace. We did not change that.

## What a write waited for

As the node saw it, a sync took 1.3 ms. Many of the writes that it started with `RWF_NOWAIT` were refused, probably because the file's time was due for an update, and were made again by a goroutine.
And a write was started only at the end of the pass that had read its appends.

| 22,000/s on 8 shared cores, two runs each | median write less median read, ms | padding, bytes a request |
| --- | --- | --- |
| before | 4.0, 4.1 | 227, 224 |
| without `RWF_NOWAIT` | 3.9, 3.7 | 233, 245 |
| **that, and started before the pass's commands** | 3.5, 3.4 | 293, 302 |
| a goroutine that writes one batch after another | 3.5, 5.0 | 283, 222 |

Afterwards a sync took 0.8 ms at 60,000/s on 32 cores, though on a quieter host. The last row was a patch of two lines, and is in no commit.

## Two tails that were the generator's

With two processors the generator made a p99 of 34 ms where the servers' own was about 8. With four it was 5 for reads.
And after a node was killed, p99 stayed at 25 ms with 1,900 retries a second. A dead front-end has nothing in flight, so the generator took the others for overloaded and went back to it.

## The highest rate

This sitting came after the loops had been mended too. Each figure is one run, with the hot depot.

| | 38e9842 | now |
| --- | --- | --- |
| the highest stage of 5 s within the targets | 70,000/s (80,000 missed) | 110,000/s (130,000 missed) |
| that rate for 60 s: p99 in each 20 s, ms | 12, 11, 12 | **19, 152, 852** |
| its CPU in µs, and its bytes | 222; 3,805 to 4,192 | 174; 2,832 to 3,019 |

So 110,000/s does not hold for a minute. The cluster saturates at about 125,000. During the run a request's cost rose from 163 to 171 µs, and the host took up to 1.6 cores in the worst seconds.
No lower rate was tried for 60 s.
