# forgotten-key-stops-nodes: after a loss had taken a rotation, no node would start

## How it showed

An independent test rotated a key of a cluster of `strake up`, and then gave every node its disk from before. `strake up` never served again: each storage node stopped, since its file had a key that the account did not know.
A cluster of five racks from `strake init` had the rotated key put into its files, and was then recovered from a coordinator that had missed the rotation. All five nodes stopped at their next start, with either choice of access. They named two commands, and both need running nodes. Each case ran once.

## Cause

A node takes a key that the account never had for an edit, and [stops](../one-home-for-keys.md). A closed account lets such a key pass, but only at nodes that start with it before the account has been reopened.
`strake up` wrote the latest key into the files at each start, so it made that case itself, and undid any edit that would have mended it.

## Fix

`strake up` leaves the keys in the files as they are. They only ever seed the account.

An operator's own files are still refused. Letting any unknown key pass once a cluster has had a loss was weighed and dropped: [an edit would then silently do nothing](ignored-key-edit.md), for the rest of that cluster's life. The refusal now names the way out that needs no running node, which is to take the account out of the files.

## Tests

`TestUpStartsThoughTheClusterHasForgottenItsLatestKey` and `TestThereIsAWayOutWhenEveryNodeRefusesItsFile`.
