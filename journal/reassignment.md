# Replacing an owner, and telling the routers

## No stored steps

A split could store its progress and resume after a crash. We store none. The map changes in one transaction, and
a range that nobody serves is assigned again, whatever the reason. That is safe because the new owner fences the
old, so a wrong guess costs only a pause. `TestAFailureAtEachStepOfEachChange` kills or stalls a server, or
replaces the manager, at each step of each kind of change. The resumable design was not built.

## Deciding that an owner has gone

A killed owner must be replaced within 2 s and a stalled one within 3 s, yet a saturated one must be left alone. One
timeout cannot do both well, so there are two signals: 1.5 s of silence, or 0.6 s of silence and a refused connection,
which a process that is merely slow does not give. Overload later showed that a server which has
lately been late needs longer: see [throttling.md](throttling.md).

Ten servers on a busy machine, `depots` at 4,000 requests/s, attempts limited to 500 ms, three faults in one run:

| fault | its ranges were reassigned after |
| --- | --- |
| an owner is killed | 0.5 s |
| an owner is stopped | 1.4 s |
| the rack with the leaders is killed | 1.1 s |

No request failed. The kill delayed requests by at most 0.64 s. The longest wait of the whole run was 2.6 s, during one of
the other two faults; the report does not say which.

Thirty seconds of a closed loop, on a machine with more runnable threads than cores, caused no failover.

A range that cannot write is harder: moving it helps if its server alone is cut off, and loses its reads too if racks are
down. So it moves only while the stream manager says that three racks are up, and most other servers can write.

## The map's version is a digest

With a counter, a new manager would have to store it, and could not trust it after the coordinators were restored from
an older state. The version is instead the sum of the hashes of all routes. Any manager can tell that a router is
current, and sends only recent changes to one that is a little behind.

A router's long poll had a cost that we missed. The caller took 200 ms of silence as a reason to ask every coordinator who
leads, and heartbeats come every 250 ms. With no heartbeats at all, a test counted 39 such searches in ten seconds. It
now asks the known leader first, and the test counts none.

For 1,000 servers and 10,000 ranges, a second's heartbeats, reconciliation and balancing take the manager 22 to 26 ms
(`BenchmarkOneSecond`, busy machine, network and decoding excluded).
