# dashboard-hides-and-misleads: the dashboard left out what fills the disks, and some figures were wrong

## How it showed

An operator could not get from an account's size to an idle container, or from the headline's bytes to an account. A queue that was listed for its backlog showed a rate of 0, and `$calendar` was listed as an account.
Rates fell without a note after a front-end's restart, and a coordinator's absence made no event. Just after a change of leader, fewer nodes were said to be up than were.

## Cause

Only the ten busiest resources of each kind were weighed. The other figures gave a value where none was known.

## Fix

- `strake usage` and the dashboard ask each range that is shared by several resources for its largest. The accounts' table has their bytes a second.
- A queue that is listed only for its backlog has no rates, in the metrics too. A note names a front-end that has lately started.
- A coordinator's absence is an event, if the cluster is watched or busy at the time. Nodes that answer but have not been checked are counted beside those that are up.

The heat map still draws a range's old heat beside every row that has since been split from it, since a frame does not record which keys of a range were busy.

## Tests

`TestUsageListsTheLargestThoughTheyAreIdle`, `TestSeriesAreBoundedAndAStuckQueueStaysListed`, `TestTheUsageSaysThatAFrontendHasRestarted`, `TestACoordinatorThatGoesAndComesBackMakesTwoEvents`, `TestUncheckedNodesAreCountedAndSlowRequestsAreLegible` and `TestWhoUsesTheClusterAndWhy`.
