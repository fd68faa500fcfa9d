# Independent checks of format 9

Someone who wrote none of this code ran the [independent recorder](verdicts.md) and `strake chaos` with new seeds, while encryption, hard disks and the new balancer were landing.
**No run lost a write or gave a wrong answer. One had a gap of 10.2 s.** These are runs, and no new verdict on each promise. None was of the release's final commit.

Every cluster was encrypted. It had six cores that other work shared, on a machine whose load average was 20 to 125. Each run of the recorder had 70 or 80 s of faults, which reaches only some of its plan's kinds, and about 40 checks.

| commit | plan and seed | result |
| --- | --- | --- |
| 13105b9d | `havoc` 910101; `rebuild` 910102 with backups; `ops` 910103 with TLS | passed |
| af5562bf | `havoc` 910104 with erasure coding and versions; `disks` 910105; `stall` 910106 | passed |
| af5562bf | `crash` 910107, set up as the next, without backups and versions | passed, but nothing was kept to show that the added faults acted |
| 35aa7346 | `crash` 910108 with backups, versions, hard disks, a new master key every 15 s, and stolen processors | **failed `gap`**, and passed the rest |
| 35aa7346 | `strake chaos` 910109 with hard disks, for 100 s | passed all 26 checks; the longest gap was 2.7 s |
| 0ee134a5 | `havoc` 910110 with backups; `links` 910111; `journal` 910112 | passed |

The processors were stolen by stopping one node for 50 to 250 ms at a time, with 30 ms between, and drawing a node again every 15 s. The hard disks were directories, to which blobs moved after 2 s. They held 435 MB at the end.

## The gap

The rack with the leader was cut off, and a new leader took over within a second. Five seconds later, requests to the busiest ranges of another owner began to wait for their whole 7 s, and did so for about 18 s. One key took no write for 10.2 s.
That owner had 15 ranges in use, and was not the one whose processors were being stolen. Its other ranges answered within a second for most of that time, and a backup was running.

The leader found that it "cannot keep up with 8 of the 15 ranges", and moved one of them, which was not among those that waited longest. It then moved and split none of that owner's until the queue had gone.
So the owner was probably short of processors, since a compiler and other tests shared its cores, and the balancer was too slow to relieve it. **Neither was traced, and nothing has been changed for it.**

## What was not run

The recorder's plans `clocks`, `cold`, `leaderless` and `two-racks`, its scripts of old bugs, and a rolling upgrade under it were left out. [Encryption](encryption.md#attempts-to-break-it) has attempts of its own.

The tests of rolling upgrades were to be repeated 50 times, which takes 19 hours of processor time. Only three runs ended before that was given up.
One failed `answer-time` and `gap`, with waits of up to 26 s, and passed its other checks. That was `TestBlobsAreCodedThroughoutARollingUpgrade`, while four more clusters and a build shared its six cores.
