# shared-url-forgotten: removing one front-end made the other site forget the URL that they all share

## How it showed

It was found by reading, while the Helm chart was crossed with a second site and the removal of a node.

## Cause

A removal tells the other site to send nothing more to the removed front-end's URL. Front-ends with one `client_host` and one port share their URL, as all pods in Kubernetes do. So the other site dropped its only peer.
If a pod of the secondary was removed, replication would stop until `strake site link` was run again. Nothing would be lost.

## Fix

A URL is withdrawn only if no remaining front-end has it. A link also lists each URL once.

## Tests

`TestTheOtherSiteKeepsAURLThatARemovedFrontEndShared`, in `internal/admin`. `make test-kubernetes` removes a pod of a linked site, and then fails over and back.
