# restarted-coordinator-takes-lead: with one node down, each restart of a follower deposed the leader

## How it showed

An independent test of maintenance stopped a storage node, and restarted three followers in turn. Each took the lead, since the leader's link to the stopped node seemed much worse than theirs.

## Cause

An unanswered probe counts for as long as its target has been silent. A coordinator that has just started has seen only a second or two of that.

## Fix

A link is better than another only if its target has answered on it within the window. A window with no answer is known by its times, which rise by exactly one round each. So nothing new is sent, and the reports of 0.9.0 are judged alike.
Leaving such links out of the reports was considered. A coordinator's own dead links would then no longer count against it.

## Tests

`TestACoordinatorThatRestartsWhileANodeIsDownLeavesTheLeadAlone` failed before.
