# refused-rotation-drops-key: a refused rotation made the coordinators forget the key in use

## How it showed

It was found by an independent test of keys and typed files. The source printed only a new key, and a rotation was refused because one coordinator was down. After two or three changes of leader, every coordinator said that it had the wrong key.

## Cause

Asking a coordinator for its keys replaced all that it held with what the source then printed.

## Fix

A coordinator keeps every key that it has fetched until it stops. Keeping only the one that the ring names would not do, since a coordinator that is starting or is behind does not yet know which that is. A refused rotation now names the coordinators whose source lacks the key in use.

## Tests

`TestAskingForTheMasterKeysDropsNone`, in `internal/stream/manager`.

## What it cost

Former keys stay in a coordinator's memory until it restarts, up to 1,024 of them.
