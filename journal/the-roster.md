# What every node must know: removals, and the format

**Decision.** The keys of removed nodes and the cluster's format version are fields of the roster, which spreads by gossip and is stored in each node's label. Both only grow.

A node must refuse a revoked certificate at its first handshake, and must know before it opens its disk whether it can read it. Both come before it has found a leader.

| option | why not |
| --- | --- |
| a record in etcd, sent with heartbeats | It is not there at start-up or without a leader, and a forced recovery could take it back. |
| a revocation list in a file | The operator would have to copy it to 600 machines, and one that was away would miss it. |
| certificates that last for hours | The authority's key would have to be online, and an outage of the signer would stop the cluster. |
| **the roster** | chosen: a union and a maximum need no consensus, and an old disk relearns them from any peer |

The price is that a change takes effect over some seconds, not at an instant. For a removal that is harmless. For a format it is safe because `finalize` first hears from every node
that it knows the new one. A node that is rolled back just then refuses the checkpoints that it cannot read, and stops when the roster reaches it.

## What went wrong

- A replaced coordinator used to learn of its replacement from the roster. Once its certificate was revoked nobody would tell it, and it ran for ever. It now stops when most coordinators refuse it.
- `node remove` failed in 2 runs of 36 on a busy disk. A coordinator stores the roster before it answers, that took longer than the one second allowed, and meanwhile it held a lock that every handshake needs.
  Readers now take no lock, and the command tries again.

## Testing an upgrade with only one format

We did not want a second format in the program only for a test. So `TestUpgradeRollBackAndFinalize` builds the next release itself, with `go build -overlay` and eight edits that change both the log and the
checkpoints. The edits also show what a real change of format would have to do.
