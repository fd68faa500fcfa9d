# restart-needs-dns: a node that restarted while DNS was down could not rejoin

## How it showed

An independent test listed four hosts by names, took DNS away, and restarted a storage node at the same address. It was not ready after 60 s, in 2 runs of 2.

## Cause

Nodes remembered each other's addresses only in memory.

## Fix

A node stores the last answer for each name in `addresses.json`, and starts from that. An address that is out of date does no harm, since DNS is asked at each dial, and calls name the node that they are for. The node now also looks up every coordinator ahead of need.

The addresses could have gone into `known.json`. But its checksum would make an earlier release refuse the file or drop them, and a cache should not be rewritten together with the record of a node's disks.

## Tests

`TestARestartedNodeDialsTheAddressesThatItLastKnew`.

## Cost

One small write within 5 s of each change of an address. A node that has never run, or that has moved, still needs DNS, and so do the commands.
