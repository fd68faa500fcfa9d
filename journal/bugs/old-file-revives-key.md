# old-file-revives-key: one start with an old `node.toml` brought a replaced key back for the whole cluster

## How it showed

It was recorded as the cost of [key-edit-not-undone](key-edit-not-undone.md). After a restore or a failover, a key is replaced in every `node.toml`. The front-end that was restarted first then starts with its old file. Every front-end admits the old key again, and refuses the new one.

Reading found two more ways. The edit may have come before the restore or the failover. And a primary sent its secondary the old key if the only front-end that answered had an old file.

## Cause

The account's row has its own copy of the key, which followed any one node's file. A node alone cannot tell an undone edit from an old file.

## Fix

The other front-ends tell them apart. The row keeps the fingerprints of the keys that edits have replaced, in order, and lists up to five front-ends that last started with each (`internal/object/account/key_edits.go`). A new key takes effect at once, as before. An earlier one returns only when no front-end is listed with a later one, so a node can undo a slip that it alone has made. The list is stored, so a front-end that is down still counts. A node whose file is overruled logs that, and serves the cluster's key.

A link remembers the configured keys that it has replaced, and sends one again only if most front-ends have it.

## Tests

`TestAnOldConfigurationBringsBackNoKey`, `TestTheKeyOfAllFilesIsServedWhateverCameBefore` and `TestTheSharedKeyIsOneThatAFrontEndStillHas`, in `internal/object/account`.

## Cost

It needs format 8. A front-end that joins or leaves the list stores the row once before it serves. If a listed front-end is gone for good, no edit brings back a key from before its own until it has been [removed](removed-node-holds-key.md). A new key still takes effect.

## With no copy in the row

Without a restore or a failover, each front-end used to admit whatever its own file said. Now the row keeps the same history from the first edit on, with no key in it (`internal/object/account/old_files.go`). A front-end that starts with an earlier key admits nobody by it while another is listed with a later one. One that has yet to be edited goes on as before, so a slip at one node stays there. It counts as such if it has been running, or if it had that key at its last start and another such node is listed.

The first two tests above have these cases. An edited front-end stores the row once before it serves. While an edit is being undone in all files, those that have gone back admit neither key, until the last has.

## Limits

A key that every front-end's file names is the account's key, whatever came before. The starts with keys 1, 2 and 1 are the same whether the second was a slip or the third is an old file, and [refusing the third](key-edit-not-undone.md) shut all clients out. `strake account rotate` ends a key for good. A key that was replaced before format 8 is not remembered, and counts as new.

## Attempts to break it

**Broke:** at 4f49ac8c, an independent test on real processes found [moved-key-refused](moved-key-refused.md) and [removed-node-holds-key](removed-node-holds-key.md). Rolling edits and `account rotate` worked, and old files revived no key.

In an independent test on real processes at 50d49dc3, a key was replaced in every file after a failover and back. Two front-ends of three then started with the old file, one of them without its `access.json`. Both sites kept the new key, in one run. An old file from before the link showed [link-takes-old-file](link-takes-old-file.md).
