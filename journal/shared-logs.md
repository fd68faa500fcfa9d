# A split without a flush

**From format 10 the owner of a range that is split only seals its log, and every part lists that log as its own. A node that holds a replica sends each part only that part's rows, beginning while the range still serves.**

## The problem

On [600 nodes](full-size.md#the-eleventh-run) a surge's split was decided after 0.35 s, and ended 0.8 to 2.2 s into the surge. On [full links](bugs/busy-links.md) a split stopped its range for 1.5 to 3 s.
Both waited for a flush, which needs the processors and the link of the very owner that the split is to relieve. These steps came one after another:

| | with a flush | with a shared log |
| --- | --- | --- |
| preparing | The order, and the wait for a flush that is under way. Then up to three rounds of: a new log extent and each of its spares, the last appends, a table's extent, the table in pieces, and a commit. Then the last tables' extents. Each extent is a call to the leader, a creation with its sync, a commit and the mirror. | Nothing. The parts' logs are made, and the parts read, beside the next two steps. |
| yielding | The order, the last appends, and the last table in pieces. | The order, and the last appends. |
| committing | One commit, and the mirror. | The same. |
| opening | The order. Each part then has nothing in memory. | The order, and one read of the log's end. Each part has its recent rows, and its tables' indexes. |

## Options

| option | what crosses the links, for a log of length L and N parts | |
| --- | --- | --- |
| Flush, with the extents made beforehand | 2 L from the owner | Not built. The owner's part remains. |
| Flush only pointers into the log | little, for large rows | It covers neither messages, blobs' rows, small rows nor an inherited log. [A form of it](#long-logs-on-full-links) is kept, but not for handovers. |
| The owner sends each part its memtable | L from the owner | Not built. It needs the owner's link, and a second way to restore a range. |
| Every part replays the whole log | N L from three nodes | It [had failed](rejected-at-scale.md). |
| **A holder sifts the log for each part** | **L from the two other holders** | Chosen. It covers every kind of row, and a log that was itself inherited. |

The replay is that of a move or a failover, so a part that fails before its first flush needs nothing new. That flush drops its listing of the log, and no table ever points into a shared log. So nothing is held or read cold because of a split, and no backup gets the secrets that the log may have.
`test/model` has the new step, and finds a flaw planted in it.

## What went wrong

- **Every part was first sent the head of every record.** A head has the attempt and its reply, and for small rows is as long as the row. With 38 parts on links of 1.9 MB/s they opened after 4 s, where a flush had taken 0.7 s. Another's record now becomes one byte, and they open in 35 to 65 ms.
  The price is that a part cannot deny an attempt that it has not found. It knows as much as after a flush, and also the attempts that wrote to its own keys.
- **A replayed record does not say when its attempt was sent,** so a write that had been lost on its way became unknown after a split and a merge. The owner's answer to the yield now carries that bound.
- **After a failover the parts read the first owner's extent whole,** since its end was unconfirmed and a holder might lack that. They took 2 to 3 s. The owner that was split has appended that end again, so they now leave it out.
- **Unpacking costs seven times what sifting does** (640 against 4,600 MB/s, for rows of 400 bytes). So a holder keeps each stretch for half a second, for the other parts.
- **A split now ends even at an owner that is faulty,** where a move used to overtake it. The part that stayed there was too light ever to leave. Such an owner now gets none.

## Long logs on full links

With only the above, `busy-links` still had a wait of over 10 s in 2 runs of 26. Logs were 3 to 7 MB there, where 2 MB is meant. A part took 3 s to read its share, and its writes were then paced while it flushed that. Each row below adds to the one before.

| | runs over 10 s | median, s | worst, s |
| --- | --- | --- | --- |
| shared logs | 2 of 26 | 2.9 | 20.7 |
| A server whose writes have been paced counts as busy, and so [leaves values in its logs](value-separation.md), within the same bounds of memory. A cold read may fetch eight times its row, where 32 KiB had ruled out all large rows. | 1 of 24 | 2.1 | 25.9 |
| An urgent split waits, while the range serves, for parts that have over 1 MiB to read. If a log of over 4 MiB has not been read in 2 s, the owner flushes after all. | 6 of 100 | 1.6 | 22.3 |
| The window takes no rate from a short piece that follows others. | 1 of 30 | 1.4 | 11.1 |

We had taken the long logs for flushes that fell behind. Most were never asked for. The last 44 bytes of a table were answered in 1 ms, just behind 32 KB that had crossed already, and so a link of 4 MB/s was taken to carry 29. The log's bound follows that rate, and one log grew to 18 MB.
Leaving values in the log costs disk space until they are gathered, 15 s after the last pacing or at the bound of memory. The range that has the secrets never does it.

## Figures

In the simulation, a range is offered 9,000 rows of 400 bytes a second, of which its owner's processor carries 3,000. Round trips take 2 to 10 ms, and up to 90 at that owner. Its ten parts served 3.06 s into the surge with a flush, and 0.42 and 0.48 s without, of which about 0.33 s came before the decision. Those are single runs of `TestThePartsOfASurgeServeSoonOverLongRoundTrips`.

The lab ran one build with and without shared logs, by turns, on 32 cores. It had none of the last section's changes. Five clusters of 15 nodes ran at once, and the host was 69 to 72% busy at its peak, so **by the lab's limit of 70% the first two runs of each are void.** The host lost 59, 11 and 4 s of processor time in the runs with a flush, and 3, 48 and 13 in the others.

| the gap, in s, for seeds 9101 to 9103 | with a flush | with a shared log |
| --- | --- | --- |
| `surge` of queues, at three times an owner's load | 5.9, 14.4, 8.9 | 1.1, 7.3, 3.4 |
| of blobs | 2.9, 5.4, 1.3 | 1.7, 2.4, 1.0 |
| of rows | 7.0, 2.5, 2.4 | 1.8, 2.4, **3.7** |
| `narrowed` | 22.0, 19.4, 24.6 | 7.6, **17.3**, 6.7 |
| `busy` | 28.8, 27.3, 27.3 | **27.3, 26.7, 27.8** |

No request failed. `busy` gained nothing, and its cause was not traced. The gaps are about as long as the whole run, so its load may be more than those nodes' quotas carry.

## What stands in the way

- **A yield crosses the owner's queue twice:** once as the order, and once as the answers to its last appends. With 280 ms of requests queued on that link it takes 0.55 s of the model's hot depot, which is most of what is left. A fence would need nothing of the owner. It was not built, because the parts would then share a tail that is in doubt, and could each find another end of it.
- **A move still replays its whole log on one link,** which took 2 to 3 s for 3.9 MB in `busy-links`. A planned move does that while the range serves.
- **A standby is wasted if the owner commits a checkpoint meanwhile.** The part then begins again, with the shorter log.
- **No rule could be deleted.** Merges, very long logs and every split before format 10 still flush, and need the rules that judge a last flush. A split that goes on at the next owner is what ends `narrowed-split` when the first owner is found dead.
