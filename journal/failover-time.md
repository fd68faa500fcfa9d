# Where the time goes when something fails

`make bench ONLY=faults,planned` measures the gap for each fault. A new owner logs how long it spent acquiring the set,
replaying the log, and securing its tail. **These figures are from a busy machine, at a small part of the full rate,** with 1,000
depots and, except where noted, the data in memory rather than on a disk. Beside each gap is the longest wait before the fault.

| fault, at 12,000 requests/s | target | gap in ms | without it |
| --- | --- | --- | --- |
| a log replica dies | 500 | 129 | 129 |
| it stalls | 500 | 270 | 160 |
| it stalls, at 45,000/s on a disk | 500 | 225 | 55 |
| it runs a tenth of the time | 500 | 100 | 78 |
| its syncs take 100 ms | 500 | 360 | 172 |
| an owner is killed | 2,000 | 999 | 131 |
| the same, at 45,000/s on a disk | 2,000 | 901 | 188 |
| an owner stalls | 3,000 | 1,638; 2,490; 2,490 | 6; 70; 58 |
| an owner is cut off | 3,000 | 1,769 | 49 |
| the leader is killed; stalls | none | 129; 78 | 113; 84 |
| the leader's rack dies | 5,000 | 1,278 | 72 |
| a planned split, merge or move (12 in all) | 250 | 19 to 57 | 20 to 35 |

No request failed. The replicas' faults caused one retry in all, at 45,000/s. An earlier stalled owner took 3.7 s: see below. Another, at 45,000/s, took
9.2 s while the machine was so overloaded that requests waited 5.8 s before the fault.

A killed owner's second divides into 0.35 s to notice, up to 0.3 s more for its lease to end, 0.2 to 0.4 s to read the log from a
cold journal, and 0.1 to 0.2 s to flush it. A stalled owner takes 1.5 s to notice, by when its lease is over. Noticing a death sooner would gain
little, since the lease must end too.

## The client

A request sent to a stalled front-end used to wait for the generator's 4 s limit, and that was the gap. A shorter limit would also abandon requests
that sound front-ends are holding for a new owner. The generator now does as a load balancer would: it gives up on a front-end that has
answered nothing for 300 ms while the others answered.

## Large ranges

Small ranges hid a cost that grows with size. The flush that secures a log's tail asks the older tables' filters about its rows. A new owner
had none of them, and read them piece by piece, perhaps from the stalled node first. The flush also gave way to other work every 100 µs, though clients were waiting for it.

Now the filters load eight tables at a time while the log is replayed, the manager names the silent nodes so that they are read last, and a flush
that clients wait for does not yield. One range of 1.5 GB, at 12,000 requests/s, both builds at once:

| | before 7dab020 | after |
| --- | --- | --- |
| owner killed: opening; gap | 1.01 s; 2.3 s | 0.43 s; 1.3 s |
| owner stalled: opening; gap | 1.17 s; 3.4 s | 0.11 s; 2.0 s |
| longest wait during two moves, splits and merges | 557 ms | 71 ms |

The three changes were not measured apart. Not built: appending the doubtful tail to the new log in place of the flush, and reading the log while
the lease runs out. Each would save about 0.2 s, and the first would let a log span two epochs.

After the 3.7 s stall we found that nodes to be read last were ordered by name, so a silent one could come before one that had been slow once. They are now
ordered by their penalties. Whether that was the cause is not known: securing took over a second in that run, half a second in two others, and 10 ms on a quiet machine.

## A replica that is slow in bursts

A log left a replica only if it lagged on every append for half a second, so one that ran 5 ms in every 50 was kept: 7 switches, against
21 now that most appends are enough. [throttling.md](throttling.md) tells how these limits stretch under load.

## Known to miss

A leader that dies in the middle of a planned change leaves that range unserved until the next leader assigns it. A server that
was late in the last 10 s is given 4 s of silence, so its stall misses the 3 s target.
