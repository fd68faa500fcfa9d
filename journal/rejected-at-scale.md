# What we chose not to build for 600 nodes

[The sixth run on 600 nodes](full-size.md#600-nodes-the-sixth-time) failed on its longest wait, and cost 1,170 µs a request. It led to [strained machines](strained-machines.md), [a budget for changes](budget-for-changes.md), [a careful change of leader](change-of-leader.md) and [gathering](gathering.md).
These remedies were weighed at the same time, and rejected. Only those with figures were built, as prototypes.

| remedy | why not |
| --- | --- |
| A central rate limiter | The cluster as a whole had room. Each overload was at one owner, whose [credit](credit.md) already holds its routers back. |
| Failover without a leader | Nodes would have to agree on owners among themselves, which is a second consensus protocol. The three failovers that had no fault came from a leader that resigned in the middle of changes, and that was cheaper to mend. |
| A shorter silence before a failover | A machine whose processors are stolen already takes 0.3 s to answer, so there would be more needless failovers. |
| Splitting a saturated range from its sealed log, with no flush | Every part replays the whole log. The gap was 20 s with a long log, and [no better than before](full-size.md#spikes-on-one-machine) with a short one. It works once [each part is sent only its own rows](shared-logs.md). |
| Splitting the parts of a surge ten ways again | They inherit a backlog, which looks like demand. [That made over 100 ranges](three-states.md), and a gap of 14 s. |
| Relays, resumed TLS sessions, or one connection for each pair of nodes | Fewer front-ends and fewer owners remove more connections, and need no new protocol. See also [dialling](dialling.md) and [peer writes](peer-writes.md). |
| Managers that are sharded | The leader used 1.4 cores. One has been tested with five million extents, and 300 TB needs about two million. |
| A link's rate in `node.toml` | It shows neither stolen processors nor a limit on packets. [The cluster measures the rate](full-links.md) instead. |

We estimated that the remedies which were built would bring the longest wait to 2 s, the changes of the range map to 150, and a request to 390 µs. [They did not](full-size.md).
The last estimate was the worst. It counted on [one exchange with the replicas for each round trip](sharing-packets.md), which lengthened the waits on real machines and was removed, and a bare program costs more than 390 µs there.
