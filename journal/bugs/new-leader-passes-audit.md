# new-leader-passes-audit: a new leader knew of no lost extent

## How it showed

An independent test of the fix of [sealed-secondary-takes-over](sealed-secondary-takes-over.md) had three nodes of a secondary dead, so that a failover was refused. Just after that site's coordinators had restarted, the same failover succeeded, and a blob could not be read.

## Cause

A new leader presumes that every node has its replicas, until it has heard from that node or missed it.

## Fix

Failovers, promotions, restores and imports ask for lost extents only once no node is presumed.

## Tests

`TestANewLeaderIsAskedForLostExtentsOnceItHasMissedTheirNodes`, with a stand-in for the leader.

## Cost

Just after a change of leader those commands wait, usually for seconds and for two minutes at most.
