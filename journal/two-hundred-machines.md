# 600 nodes on 200 small machines: what a swamped owner does to its range

**Decision.** A range's log is bounded, routers keep a crowd from an owner that refuses it, and an owner that a range has swamped is given time to split it. **That is not shown to be enough.**
On these machines a hot depot, and a bulk import into one fresh range, each left that range unserved for as long as the clients kept on. No answer was wrong, and nothing was lost.

We asked for 600 machines, and could have 224. So there were three nodes on each of 200 machines of 2 cores, in 20 racks, with TLS, and ten generators. Under load the tunnel, its host process and the kernel took
two thirds of what a machine used, and an owner was swamped by 3,000 to 5,000 requests/s. Every figure is from one run, and 711b7a7 was not run there.

| run | build | what happened |
| --- | --- | --- |
| seeding from one range, 1,280 batches in flight | 0f33d57 | The table's range was opened 7 times in 90 s, and never split. |
| the same | b8b132c and c5ac657 | The same. Its log had reached 342 MB, and took 10.9 s to replay. |
| the same | with the log bounded | 46 MB and 4.2 s, but the split's flush still missed its 4 s. |
| 100,000/s, split beforehand, the three failures | the same | Overloaded before the first failure: waits of 10 s at the median, and 52 s at worst. The checker passed, with a longest gap of 9.1 s. |
| 50,000/s, split beforehand | f75e900 | p50 10 ms, p99 about 200. The hot depot's table then went through 9 owners in 30 s. |
| the same, and the lost rack | with one poller for each route, and patience for a second owner | The same, with 12 failovers in about 65 s. The checker, whose keys lay elsewhere, passed with a longest gap of 1.0 s. |

## The causes, in the order in which we found them

1. **Bodies were sent again every 100 ms** to a range that was opening or stalled. 1,280 batches of 60 KB would fill any link. A request of over 2 KiB that has been turned away now asks first, and the owner holds the question for up to a second.
2. **A log could grow to a quarter of the server's memory.** Flushes share the link with the writes that they must keep up with. Writes now stall at 80 MiB of memtables in one range.
3. **Quick failure detection takes a swamped owner for a dead or a limping one.** It did so 0.8 s or so into the surge, which is before a split can be made. Each next owner then had to shake hands with 600 routers and
   replay a log under the same flood. An owner that still sends heartbeats now gets 5 s if its range is surging, or has just fled another live owner.
4. **Refusals are paced by each front-end, by the crowd that it sees.** 40,000 waiting clients are only 68 at each of 600, so by arithmetic they may come back 200,000 times a second. The router now holds an owner's refusal for up to half as
   long as that owner has been refusing, and at most 1 s. Only one request for each route polls a range that is opening.
5. **An idle server's capacity is a guess,** and was five times too high here. The balancer now goes by the servers that carry the load. We saw no effect of that apart from the rest.

The patience for a surging range, and the holding of refusals, were written after the machines had gone. They have unit tests only.

## What we would try next

- Split at the failover. The manager has the samples, and a failover already does without the owner. A swamped owner need then do nothing at all.
- A window for each route, so that what hundreds of routers send to one owner follows what it answers. We did not add one blind, since it would move the queue from the owner, which is fair between keys, to the routers, which are not.
- Compare a busy owner only with other busy nodes. At 50,000/s several nodes every few seconds were judged to limp, at 15 to 60 ms against 2 to 4, and lost their ranges.

[A later entry](swamped-owners.md) reproduces the failure on one machine, and says what became of these.
