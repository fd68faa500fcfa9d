# expiry-deletes-eight: a rule deleted eight blobs at a time, however large the cluster

## How it showed

With syncs of 5 ms a rule deleted 552 and 614 blobs a second in two runs, and 256 clients deleted 26 and 29 times as fast. By arithmetic, a first rule over 1.2 billion blobs would take 24 days. A new leader began every pass again, so it might never end.

## Cause

The leader stepped all rules in one loop. A step listed 1,000 blobs, with all their properties, and had eight deletes in flight.

## Fix

- The owner of each range finds what is due, with `blob.list-due`, and deletes up to 256 blobs in a command. What is not due never leaves it.
- A pass divides its container or table by ranges, and takes as many at a time as there are servers. All passes together take no more than that. A range that fails holds up no other.
- Every 10 s the coordinators record the first place that has not been swept, and a new leader goes on from there.

The plan was for owners to sweep unasked, and to keep their place in their checkpoints. We did not build that.
An owner knows nothing of accounts. Each would need the rules, the protection, the subscriptions and the site's role, and a way to stop when any of them changes. The leader's commands carry those, and are fenced by minimum versions already.
A place in a checkpoint would also have to be divided and joined with its range. So the leader still directs, and handles one name for each blob that is deleted.

## Tests

`TestARuleDeletesFasterWithMoreServers` and `TestANewLeaderGoesOnWhereAPassHadGot`. The tests of a stalled leader now stall a group of deletes too, and assert what they did.
On three real nodes with syncs of 5 ms the rule deleted 17,089 blobs a second and the clients 6,380, in one run on a busy machine.

## Limits

The leader's own processors bound the rate somewhere above that, which was not measured. Nor was the effect of a pass on other requests.
If one blob of a group is leased or has snapshots, each of the group is sent alone. Until format 9 the owners do not filter, and a range has 32 deletes in flight.
