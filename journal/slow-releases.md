# Releases that are slow

In the first and third runs on 600 nodes, two splits became failovers because their last flush took over 4 s. Eleven moves from limping owners did, because the log was not sealed in 1 s.

**Waiting for as long as the flush makes progress** would keep the rule that only silence or no progress causes a failover. But the range is stopped meanwhile, and on a narrow link for far over 10 s. It was not built.

**So the owner gives up the flush, and not the range.** After 2 s at a pace that would not end in 4 s, or after 4 s, it seals its log as for a move. The manager sees that from the last commit,
and moves the range to the server of one of the parts, where it can be split later. With 2,000 rows on a link of 100 KiB/s the owner lets go within 3 s, and no row is lost.

A closing range also reports a count that rises with its durable records and its flushed bytes. While that rises, a limping owner gets up to 3 s before it is fenced, and any other release 7 s.
Both bounds remain, so a live owner that is slower still does lose its range by a failover.

The lab's surge with a link that narrows (12 nodes, seed 26, twice an owner's load) had a gap of 11.3 s. One run with these changes had 5.6 s. But there the owner was found silent after 1.1 s, before it yielded, so that run does not show a cure.

## Jitter and the window

Any late ping cut the window for background transfers, and made the link seem full. A load that overfills a link is delayed every time, whereas jitter comes and goes. So a load that has caused no queue in the last 0.5 s is now kept.
Pings that leave after a piece of a table has crossed the link no longer count against it either. The two were measured only together.

| in virtual time: 200 MiB/s, with round trips 30 ms longer for 40% of the time | before | after |
| --- | --- | --- |
| a flush | 8.4 MB/s | 29 |
| what the link is taken to carry | 11 MB/s | 175 |

On links without jitter, the use and the waits of small calls did not change.

## Limping on real machines

We took these verdicts for jitter. In the fourth run they mostly came for all three nodes of a machine together, and again and again for the same machines, with probes of 14 to 416 ms where peers took 1 to 16.
So those machines probably were slower, and the detector was left as it is. A wrong verdict costs one move.
