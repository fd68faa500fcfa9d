# Health checks that were an overload of their own

**In a large cluster, callers that doubt a node probe it less often, and everybody probes less often when answers are slow. Only a node's sixteen neighbours in the ring, or a crowd, can condemn it.
A coordinator asks the kernel for its processors ahead of the storage nodes beside it.**

## The problem

We started 600 nodes with `strake up` on one machine of 32 cores, and could not even load the data for `depots`. On one machine the cluster did not come up within two minutes. The coordinators' log had this:

    peer=r7n3 state=limping seen="it took 46ms to answer a probe, ... as seen by r10n1, r10n10, r10n11 and 596 more"

Every router whose request was late probed the owner forty times a second, and probed all its other watched peers with it, for comparison. That is 24,000 probes a second at one owner and up to 190,000 in all.
They made the owner slow, and a slow probe renewed the doubt. [Health](health.md) had promised that what a process *sends* does not grow with the cluster, and had not asked what one gets.
We had run 360 nodes before, but with each on one processor and the coordinators on cores of their own, which hid all of this.

The evidence did not scale either. Two racks out of twenty can always be found against a busy node, since 600 callers sample its slowest answers. That probably explains the needless failovers on 40 machines and on 360 nodes.

## What changed

| option | | |
| --- | --- | --- |
| only a sample of the callers investigates | A cut between an owner and two racks would be found in one try of five. | not built |
| probe only the doubted peer closely | A pause of the caller would then look like that peer's. | not built |
| **a caller's period grows with the cluster, and with the time that probes usually take** | At 600 nodes it is the ordinary four a second, after one probe at once. The four watchers are as quick as ever. Under 32 nodes only slow answers change it. | 5f015b2 |
| **distant callers only draw the watchers' attention** | Their silences count once a sixteenth of the cluster agrees. | 5f015b2 |
| **a machine with three threads ready for each core is full** | The kernel left it 86% busy with 400 threads ready, so no node had thought itself overloaded. | 5f015b2 |

The same 600 nodes then carried 15,000 requests/s within the latency targets, with no verdict at all.

## And then the leader starved

On a slower machine that rate is too much, and the cluster still fell apart: the stream manager called 390 nodes down, and the lead changed again and again. A leader needs a core and a half to hear 600 nodes.
The kernel shares a machine between *threads*, and the leader had four among several hundred. So a coordinator now raises its priority where it may (7212533), and the systemd unit allows that.
Lowering the storage nodes' priority would need no privilege, but would also put them behind everything else on their machine.

600 nodes and their coordinators on 26 cores, offered 100,000 requests/s and completing 4,000 to 10,000:

| | the checker's longest gap | nodes called down at the end |
| --- | --- | --- |
| 5f015b2 | 14 gaps were over 10 s | 364 |
| with the priority | **19.9**, 6.1 and 5.3 s | none |

## Not solved

- **The gap of 19.9 s.** A crowd found an owner silent in the middle of a split, and the next owner was given up for being slow to open the range. We guess that it was replaying a long log on a small part of a core. The two runs that were made to trace it had no failover.
- With over 32 racks, a cut between an owner and just two of them may go uncondemned. So may slowness that none of its neighbours sees.
- An idle node takes 0.8 to 1.6% of a core, where it took 0.4 before nodes probed each other. Two fifths of a quiet node's time goes on Go's waking of threads.
