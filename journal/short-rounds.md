# A round of the log holds up the next for 300 µs

## The problem

At 82e5cbd1 a write's median was 4.3 ms at a light load, on a disk whose sync took 0.66 ms. Timing each stage of a write, on three nodes and eight cores at 10,000 requests/s, showed that it queued twice:

| stage of a write | mean, ms |
| --- | --- |
| hearing the clocks of two other racks | 0.61 |
| **waiting for its server's previous round** | 0.78 |
| to a replica and back | 0.61 |
| **waiting for the journal's previous sync** | 0.48 |
| the sync | 0.66 |
| the slowest replica's further delay | 0.38 |

A server sent one round at a time, unless that took over 2 ms. Each replica's journal then gathered appends a second time. The second wait is needed, and the first only saves packets.

## What was tried

All runs had three nodes and the generator on eight cores, which other work shared. The machine's load was 65 to 136 on 32 cores, so latencies are several times the usual. Each row is one run of 25 to 40 s with `--switch`, and gives 95% intervals. No request failed, and no answer was wrong. Commit ab00be97 has both sides.

| 300 µs against 2 ms | CPU a request | requests/s | median write | p99 of all |
| --- | --- | --- | --- | --- |
| `depots` at 5,000/s | +1.3% ±2.0 | | **-10.6% ±6.0** of 7.3 ms | -5.4% ±6.1 |
| `depots` at 10,000/s, on more crowded cores | +0.4% ±2.6 | | -4.6% ±8.4 of 16.6 ms | -2.3% ±9.1 |
| `depots`, saturated at 23,000/s | -2.4% ±3.3 | +2.4% ±4.4 | -3.5% ±4.7 | +0.6% ±5.2 |
| puts of one row, 512 clients | +2.1% ±3.1 | +3.4% ±4.9 | -1.1% ±4.6 | +0.6% ±5.1 |
| puts to one partition key, 64 clients | +2.3% ±4.1 | +5.8% ±5.9 | **-6.5% ±5.2** | -4.6% ±7.1 |
| one queue, 512 clients | +1.9% ±3.4 | -0.4% ±6.1 | -0.7% ±5.5 | +4.2% ±6.1 |

So a write gains about 0.8 ms, which is the wait in the first table, and a request may cost 2% more CPU. A saturated server changes little, since a round with twenty records from three logs left at once before, too.
In the first run, writes stood still for 1.2 s while reads went on. That spanned both settings, other work was using the disk, and we did not find the cause.

A prototype on quieter cores, switched each second at 10,000/s, took a write from 3.16 to 2.22 ms as its router saw it, and its p99 from 15.7 to 11.6. It cost 351 µs against 336. With smaller rounds the journal pads more batches, and the prototypes wrote 3 to 14% more bytes.

| other option | result |
| --- | --- |
| No timer: a round waits for the last one's answers, unless it is ample. | Writes were 16% ±11 slower than with 2 ms, but the placebo showed 14% ±8 in that run, so it proves only that there is no large gain. It also lets one slow replica hold up all of a server's logs. |
| No wait at all, in the prototype | It was no quicker than 300 µs, and a saturated request cost 5% more than with 2 ms. |
| Keeping idle cores from halting, in the prototype | Stolen time fell from 0.28 cores to 0.03, and a write stayed at 3.1 ms. |
| Turning off the log's compression, in the prototype | Any gain was within the noise. |

Waits of [400 µs](blocked-processors.md) and [500 µs](capacity.md) had been tried before, and dropped. The second gave the same trade as here: 2% more CPU, for writes that were 0.5 ms quicker. We now take it, because the cost does not show in the saturated mix.
Three separate runs of each prototype could not tell the two waits apart: the medians were 2.2, 2.6 and 3.0 ms against 2.1, 3.0 and 2.2.

## Why a story changed

In `restarted_replicas`, the log's tail was on `a c d` after a replica had refused an append, and is now on `a d e`. Tracing it in virtual time showed that the record goes to the same spare in both cases:

| µs after the append was sent | 2 ms | 300 µs |
| --- | --- | --- |
| the restarted replica refuses | 400 | 400 |
| the record is sent to the spare on `a d e` | 700, when the other two have answered | 400 |
| it is durable there | 1,700 | 1,100 |
| a new home on `a c d` opens | 1,300 | later than that |

The story names the tail at the moment when the record is durable, and that now comes before the new home. It checks both extents now.

## What is left

- While appends wait 4 ms or more for their disks, [a round now waits longer](swamped-disks.md#fewer-bytes).
- Links of 2 ms were not measured, since the machine's kernel has no `netem`. There a server may send up to seven times as many rounds as before, so try it in [the lab](lab.md).
- Nothing was measured on 32 quiet cores, or on a hard disk.
- The round trip for clocks remains. Its prototype alone took a write from 3.16 to 2.77 ms, and to 1.83 with this change. It is unsafe without a rule for what a takeover does with a batch that only one replica has.
