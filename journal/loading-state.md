# One loading state, and typed state in ranges

## The problem

A review counted eight mechanisms for data that is half loaded, with 28 bugs between them. It proposed one durable state and one fence for restores and seeds, and expected that to delete 400 lines.
It also found that minimum versions had become a hidden database, with nine special prefixes. An odd number under one of them meant that a backup held up renames.

## One stored state was not built

The eight were read side by side. They answer three different questions.

| Question | Mechanisms | Why one mark on the account cannot answer it |
| --- | --- | --- |
| May clients see this? | a staged generation, a queue's mark, a link's `Seeding` | One table is restored into an account that is in service. A seed has to be visible to the site that fills it, and ends by that site's watermark. |
| May this worker still write, and may this row expire? | the fence, a blob's mark | The answer must be in the range, in the same transaction as the write. The account's row is in another range. |
| Whose is this name, while clients write beside an import? | a claim and two marks | The review left these out too. |

A mark on the account could replace only the queue's, and only in a whole restore. A restore that 0.8.0 began must go on after an upgrade, and a backup may hold a queue with that mark. So the old readers would all have stayed, beside a ninth mechanism.

## What was built

The ways to *ask* were unified, and no stored byte changed.

- `loading.Restore` has a restore's phase in a range: not begun, under way or ended. Three packages had worked that out from two guards and a prefix.
- `replication.Link.IsPartial` says that a site lacks part of an account. Backups and events had a test each, which differed in a state that cannot arise.
- `partition.Register[T]` is state that ranges keep by name, which only moves forward. Sites' roles, skews, divergences, halts, moves and three of a link's marks are registers, and only their declarations know a prefix.

A table of its own for that state, in the checkpoint, was rejected. Minimum versions already give what it needs: the log, splits, merges by the greater value, and exclusion from backups. A second table would need format 9, and both forms until 0.8.0 is dropped.

## The account's package

`object/account` had 4,500 lines and six jobs. Quotas, expiry, the link's states and the calendar's history are now packages, and the list of backups is in `backup`. What stays is the row and the changes to it.
The records of nodes went from the dashboard to `membership/nodes`, where the leader's two loops that reminded silent nodes of the membership became one.

## Names and large types

| Was | Is |
| --- | --- |
| `Stay` | `loop.Handle` |
| `Standing` | `partition.SiteRole`, `links.Fitness`, and a coordinator's `diskState` |
| `Barren` | `partition.EmptyInterval` |
| `Warden`, `Scales`, `Deputy` | `quota.Enforcer`, `Estimator` and `Fallback`, and `backup.HaltWatcher` |
| `Claim` | `catalog.ImportClaim`, `blob.RenameClaims`, a halt's turn, and the lock of a pid file |

`Standing` remains in `health`, in the stream layer's protocol and in a rename's passage, and `Claim` in flow control.

Five types at or near the limit of 60 methods were divided. A node's `identity`, a blob's `Transfer` and its `IntentLock` have their own state. `admin.Recovery`, a blob's `history` and the three parts of a restore only group methods over shared state, which is the weaker kind of division.
Four types on the way of a request are still at the limit: `rest.Request`, the Blob front-end's `call`, the stream client and the server's `tx`.

## What did not shrink

None of this made the source smaller, since a move costs a package comment and some exported names. A search for repeated code found 545 pairs in `internal`. The 70 longest were lists of imports, tables of codes, declarations of fields, and tests. A search for dead code found one function.
