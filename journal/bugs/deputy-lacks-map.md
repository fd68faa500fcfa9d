# deputy-lacks-map: no quota held without a leader, if the accounts' range had just moved

## How it showed

An independent test of quotas moved the accounts' range to a server without the front-end role, and at once killed every coordinator. An account with a quota of 10 MiB still took writes 41 s after it had passed that, with 60 MiB. That was so in 2 runs of 2 at 52c4c11c. The control makes no move, and got 403 after 3 s in 1 run of 1. When another range moved, 15 s before the kill, the 403 came after 7 s.

## Cause

By the code, such a server starts its router only at its first command (`addRouterOnDemand`, in `internal/node/storage.go`). The deputy sends that at its first tick as the owner, up to 3 s later. With no leader by then the router never gets a map, so the deputy can neither load the accounts nor weigh them.

## Fix

Every partition server keeps a range map from its start. By reading, one that first had to deliver an event while no coordinator led had the same fault.

## Tests

`TestAQuotaTakesHoldWithoutALeader`, in `test/faults`.

## Cost

A partition server that is no front-end now watches the map and connects to the other owners, as one with both roles always has.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes added a node with only the partition role, moved the accounts' range to it as soon as it could, and killed every coordinator. In the one run writes got 403 about 7 s after the quota was passed.
