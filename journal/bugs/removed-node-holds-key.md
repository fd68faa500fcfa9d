# removed-node-holds-key: a key that every file names is refused

## How it showed

An independent test on real processes replaced a configured key in every `node.toml`, removed a node, and undid the edit at the others. Both keys then got 403 at every front-end, in 2 runs of 2 at 4f49ac8c. The control undoes the edit before the removal, and passed its one run.

## Cause

The fix of [old-file-revives-key](old-file-revives-key.md) at 02360fd3 caused it. The account's row lists front-ends that hold each key, and only a front-end itself took its entry off. The same was true where the row has a copy of the key, and of a front-end whose file had lost the account.

## Fix

Any front-end marks the entry of one that has been removed, and drops it 10 s later (`internal/object/account/key_holders.go`). Only five are listed for a key, so dropping them at once would let an old file in before the others had taken their places. The front-ends look for this at each load of the accounts, since a removal changes no row.

[The rules](../../docs/reference/limits.md#configured-keys) are now written down, and a seeded model checks them. It found three more faults where the row has a copy, which are fixed too:

- If the last holder of the row's key was removed, or started with an old file, after the others had gone back, nothing made the earlier key return.
- A restore that filled an empty slot forgot that slot's history. A second key that had been removed then came back from an old file, at a front-end with no `access.json`.
- A key could be lost as it [changed places](moved-key-refused.md).

`strake account keys` could also show a key that only old files had, and a link could keep it for the other site. A front-end now tells which keys it refuses, and both pass over those.

## Tests

`TestARemovedFrontEndHoldsNoKey`, `TestTheRemovalOfAllListedFrontEndsBringsBackNoKey`, `TestALinkKeepsNoKeyThatOnlyOldFilesHave` and `TestConfiguredKeysFollowTheirRules`, in `internal/object/account`. Each failed with its part of the fix taken out. The last has random edits, old files, restarts, stops, lost memories, new nodes, removals and restores. It passed 1,500 seeds once, and runs 40. The script that first showed the bug passed its one run.

## Cost

A listed front-end has two more fields in the row, and a front-end's answer has one. They are part of format 8. An earlier key returns about 15 s after the removal that frees it.

## Limits

With over five front-ends, one that is down may not be listed. It then keeps no earlier key out.

By reading, if all front-ends are down and the first to start has a new key, the others refuse their own until that file or theirs has been mended. They cannot tell that from having been down for an edit.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. With two old files among four front-ends, one holder of the later key was removed. The earlier key still got 403 everywhere 17 s later, and `strake account keys` and a new link took the later one.
The limit above does break a rule, and is listed as [unlisted-holder-admits-old-key](unlisted-holder-admits-old-key.md).
