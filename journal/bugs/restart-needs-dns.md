# restart-needs-dns: a node that restarted while DNS was down could not rejoin

## How it showed

An independent test listed four hosts by names, took DNS away, and restarted a storage node at the same address. It was not ready after 60 s, in 2 runs of 2.

## Cause

Nodes remembered each other's addresses only in memory.

## A fix that was undone

Each node stored the last answer for each name in a file, and started from that. A storage node then rejoined with DNS down, and so did a whole cluster, in one run each.

It rested on the belief that an old address does no harm, since calls name the node that they are for. An independent test then had hosts swap their addresses during a full stop, with DNS right. Each node dialled the stored address, reached another node, and kept that connection. No coordinator led after 90 s, in 3 runs of 3 without TLS, and in 2 of 2 with one certificate for all nodes, as the chart has. That is worse than the bug, so the fix was taken out.

## Left

Using the stored addresses only once DNS has failed would narrow that, and not close it: pods that all restart may well swap addresses while the cluster's DNS is still starting. A connection must first be dropped when it turns out to lead to the wrong node, on the coordinators' own port too. By reading, running nodes that remember addresses have the same weakness.

## Tests

The script `restart-needs-dns.py` is marked as expected to fail.
