# What a small blob costs

**Small blobs are committed in groups, and a replica writes a group with one call. They still go through the page cache.**

## The problem

At 38e9842 a put of 64 KiB cost 1,400 µs of the servers' processors, and ran at 0.8 of SeaweedFS's rate. Gets ran at 1.8 times its rate. The targets were 700 µs, 1.0 and 2.5.
The load is `strake bench blobs --bytes 65536 --clients 128 --reads 0` on three nodes, which the balancer splits into about twelve ranges.

By estimate a put needs about 400 µs: 120 for its MD5, 140 for nearly four crossings of a socket, 75 for three copies into the page cache, and the rest for checksums and its row.
It writes 224 KB, so a disk of 1.7 GB/s allows 7,600 a second.

On eight cores, 52% of the first profile was the replicas' files: 36% filling the page cache, and 15% syncs. A put made 3.8 writes, 1.5 syncs and 15 switches of thread.
A sync of a file that grows waits for the disk up to four times: for the data, the map of extents, the inode and the flush.

## What was tried

On a quiet machine of 32 cores, in turn, for 7 s each. The later rows also have event loops in rpc, so not all of their gain is from these changes.

| | puts a second | µs a put |
| --- | --- | --- |
| 38e9842 | 5,063; 5,610; 5,002 | 2,498; 1,483; 1,603 |
| **groups, and one write for each** | 6,022; 5,424; 5,588 | 1,431; 1,257; 1,262 |
| that, and the two remote replicas written directly | 6,277; 5,524; 4,849 | 1,164; 1,233; 1,309 |
| that, and all three written directly | 5,742; 5,008; 4,958 | 1,187; 1,279; 1,374 |

Counted apart, on eight cores: joining a replica's writes took them from 3.8 a put to 1.9. Groups then took those to 1.3, and the syncs from about 1.6 to 1.1.

We expected direct writes to save a third. **That was wrong.** The page cache is dear mostly in a virtual machine's first run, probably because its host has yet to supply the memory.
A direct write waits for the disk once more, and makes a blob's first read cold. The commit "Commit small blobs in groups, and try writing them past the page cache" has that design.

Counting a small get's memory by tenant took about a twentieth of its time. With a grant that takes no lock it is a fiftieth.

## Beside 38e9842 and SeaweedFS

These took turns on one machine of 32 cores, for 6 s each. Its host had busy neighbours from the second round on. SeaweedFS 4.18 ran once, for 20 s, after the third.

| | puts a second (µs) | gets a second (µs) | puts and gets of 16 MiB, a second |
| --- | --- | --- | --- |
| 38e9842 | 4,747; 5,161; 4,832 (1,604 to 2,604) | 39,333; 35,892; 35,594 (312 to 347) | 37; 56; 52 |
| groups, with event loops in rpc and at the front | 5,982; 4,950; 4,665 (1,221 to 1,409) | 54,908; 38,523; 35,862 (300 to 358) | 50; 51; 50 |
| SeaweedFS | 3,915 (5,697) | 18,413 (1,111) | |

Here 38e9842 also put faster than SeaweedFS, and these runs show no gain in that rate. The p99 of large blobs was 1.5 to 2.8 s, against 0.9 to 1.7 s, from only 300 requests a run.

## Turns for a whole server

Each split of a range halved its groups. So a range whose last group had several blobs now also waits for one of two turns that its server's ranges share.

| 32 cores, 4 s each | puts a second | µs a put |
| --- | --- | --- |
| before | 5,606 (and 4,724 in the machine's first run) | 1,476 (2,420) |
| with turns | 6,436; 6,123 | 1,106; 1,161 |
| another sitting, whose neighbours were busy after the first round: 38e9842 | 4,877; 2,363; 3,826 | 2,695; 2,932; 1,690 |
| with turns | 5,814; 3,442; 3,850 | 1,167; 1,368; 1,288 |

In those runs every range waited for a turn. That was a mistake: groups never merge across ranges, so single puts to a hundred ranges each waited 20 ms for nothing. With that mended, a third sitting gave 6,323 puts a second at 1,090 µs, against 5,420 at 1,527 for 38e9842.

A program that only appends and syncs, to twelve files, shows what a replica must cost here. Each sync sleeps about four times, whatever is done.

| µs for an append, two runs each | 64 KiB | 192 KiB |
| --- | --- | --- |
| through the page cache, as now | 187 to 189 | 262 to 269 |
| in whole pages | 168 to 176 | 239 to 256 |
| with the space allocated ahead | 160 to 181 | 223 to 238 |
| direct, in whole pages | 114 to 127 | 139 to 143 |

So direct writes would save about a tenth of a put. We left them again, since the main job reads seven documents for each that it writes, and would read each new one from the disk.

## Copying blobs that were about to die

The benchmark replaces all its blobs about once a second, and the collector copied one blob for every six or seven puts, each with syncs of its own.
Since bef6afd3, a range's extents may waste what it wrote in about the last 3 s. That changes nothing for a range that takes over 12 s to replace its blobs.

| 8 cores, 5 s each | µs a put | bytes copied for a put | syncs a put |
| --- | --- | --- | --- |
| before | 1,306; 1,262 | 29,300; 32,800 | 1.22; 1.29 |
| **with that allowance** | 1,172; 1,205 | 17,900; 7,800 | 1.09; 1.00 |
| that, and groups of 1,100 KiB | 1,072 | 2,000 | 0.86 |
| those, and one turn for a server | 1,116 | 4,800 | 0.83 |
| those groups, two turns, and extents of at least 64 MiB | 1,160 | 16,500 | 0.97 |

The last three were not kept. Their single runs differ about as much as their copying does, and we did not measure what larger groups cost the syncs of rows.

## Beside the peers again

These took turns on 16 cores of a machine whose other cores and disk were in use. Strake and SeaweedFS were timed for 5 or 6 s after 3 s of warm-up, and HBase for 20 s.

| requests a second (µs) | 38e9842 | fac7f05d | the peer | ratio, and target |
| --- | --- | --- | --- | --- |
| puts of 64 KiB | 4,154 (1,829) | 4,420 (1,512); 2,303 (1,271) | SeaweedFS 4.18: 3,270; 3,224 (4,100) | 1.35 and 0.71; 1.0 |
| gets of 64 KiB | 31,750 (249) | 31,476 (278); 39,076 (245) | SeaweedFS: 16,296; 15,186 (780) | 1.9 and 2.6; 2.5 |
| rows, 512 clients | 76,335 (133) | 84,838 (111) | HBase 2.6.4, tuned: 51,800 (218) | 1.6; 3 |

We do not know why the second run of puts was slow. Its processors were mostly idle, which suggests the disk. HBase's second run was cut short by a time limit, and would probably have been quicker than its first.

Blobs of 16 MiB, with 32 clients and half of them puts, ran three times each for 5 s on 8 cores:

| | a second | puts: median, s | puts: p99, s | gets: p99, ms |
| --- | --- | --- | --- | --- |
| 38e9842 | 39; 41; 47 | 1.38; 1.44; 1.03 | 3.1; 2.9; 3.3 | 117; 705; 127 |
| 50f6df01 | 44; 48; 50 | 1.02; 0.93; 0.95 | 4.5; 3.1; 3.7 | 100; 50; 52 |

So the rate and the median are better, and the slowest puts are still slower. Each p99 is nearly the worst of about 110 puts.

## What stands between a put and its targets

The targets later became 750 µs and a p99 of 50 ms. **Both are still missed, and the work below changed nothing.** All runs had 32 cores and 128 clients.

**The p99 is the disk's.** While the disk is quick it takes 1.2 GB/s, and a second has 5,400 to 7,600 puts with a p99 of 26 to 72 ms, mostly under 40. After some seconds of that it falls into [a spell](slow-spells.md), and takes 350 to 430 MB/s.
A put writes at least 208 KB, so a spell allows about 2,000 a second, and 128 clients then wait for 64 ms on average. No order of work can give those a p99 of 50 ms.

| one run each, of af75d70c | puts a second | µs a put | p99, ms | KB written for a put |
| --- | --- | --- | --- | --- |
| 12 s, mostly quick | 6,322 | 1,065 | 80 | 212 |
| the next 12 s, in a spell | 1,544 | 2,665 | 172 | 274 |

**The processor time has no large part to remove.** These shares are from a run of 1,475 µs a put, which was partly in a spell. They come from two profilers, and overlap.

| | share |
| --- | --- |
| all system calls | 54% |
| of them, switching threads | 20% |
| syncs | 10% |
| writes to the page cache | 8% |
| MD5 | 6 to 9% |
| copies in the program, checksums and encryption | 6% |

From 1,065 µs, the target needs 30% less. That is all the syncs, the page cache and MD5 together.

The commit "Try larger groups of blobs, later copies and no wait between rounds, behind switches" has three more tries. The first two shared one run of 40 s, which was in a spell for over half of its time.

| switch | CPU a put | puts a second | median | p99 |
| --- | --- | --- | --- | --- |
| `big-groups`: up to 1,100 KiB | −1.6% ±3.5 | −2.0% ±4.0 | +4.2% ±3.6 | +4.9% ±6.3 |
| `one-turn` for a server | +0.5% ±4.1 | −3.6% ±4.9 | +6.5% ±4.7 | +8.9% ±5.2 |

We had expected fewer syncs to be cheaper. They were not, and puts waited longer.

The third, `late-copies`, lets extents waste what their range wrote in 10 s, and not in 3. In a spell the benchmark replaces its blobs more slowly, so the collector begins to copy just when the disk can least afford it. These are two pairs of runs in spells, each with the switch second.

| | puts a second | µs a put | p99, ms | KB written for a put |
| --- | --- | --- | --- | --- |
| 3 s, as it is | 1,586; 1,619 | 1,636; 1,591 | 225; 279 | 269; 267 |
| 10 s | **2,220; 2,187** | 1,304; 1,283 | 111; 109 | 208; 209 |

**It gains, and was not kept.** It helps only a range that replaces all its blobs within about 40 s, as this benchmark does and the main job does not. It also makes every range slower to give space back after a burst, and that was not tested on full clusters.
A real load of that kind would justify it. It is one constant, `latestSpan`.

## Left

In the second sitting with turns, gets ran at 36,048 a second (276 µs) against 29,376 (325), and in the noisy rounds at 24,602 and 24,353 against 31,034 and 15,987.
Puts of 16 MiB had a p99 of 2.0 to 3.1 s against 1.1 to 2.4, from about 75 puts a run. We did not find why.

The target of 700 µs is missed. The replicas' files are still over a quarter of a put, sockets a fifth, and waking threads about as much.
Each range has its own extent, so syncs are shared only within a range. Sharing them across ranges needs one extent for a server, whose costs are in [blob-bodies](blob-bodies.md),
or the journal, which would write each byte twice and halve what the disk allows. Neither was built, nor was a deliberate wait for larger groups.

A get's profile is flat: sending to the client 13%, messages between nodes 10%, the page cache 6%, and checksums 3%.
