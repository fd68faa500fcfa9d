# copied-directory: a copy of a `strake up` directory captured the original's nodes

## How it showed

A directory was copied, and the copy was run with another `--port` beside the original. If the copy's storage nodes were slow to start, the original's went
over to the copy. They answered 404 for acknowledged blobs, and the original never served again.

## Cause

The copy had the original's identity, the same names, and a later roster. Its leader told that roster to silent nodes at the addresses on record, which were the original's.

## Fix

When `strake up` gives a cluster other ports, it draws a `move`, which is part of the cluster's identity on the wire, Raft's included. So the two refuse each other
at the greeting. The ID in the labels stays, and a directory that has merely moved works as before.

## Tests

`TestACopyOfALocalClusterCannotReachTheOriginal`, in `test/operations`.

## Cost

One more field in `node.toml` and `cluster.json`, only after a move.

## Tried and failed

Nothing.

## Attempts to break it

It held. The first case was run again. By reading, every move draws anew, also back to the first ports, and a copy that keeps its ports is refused them while the original runs.
