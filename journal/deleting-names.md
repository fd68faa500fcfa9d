# Deleting a table, a container or a queue

Once a delete returns, the thing must be gone through every front-end, and a new one of that name must be empty. A table
spans any number of ranges, which split and move meanwhile. This was settled by argument and by tests; only one design was built.

| option | why not |
| --- | --- |
| Look the name up on every request | Doubles the commands, and sends all of an account's load to one key. |
| Cache names for a time, and have a delete wait that out | Deletes take that long, depend on clocks, and all requests stall when the catalog fails over. |
| Tell every front-end | A delete would wait for one that is paused, or else be wrong when it wakes. |
| Leave a marker for each deleted name in each range | Markers can never be dropped, since a cache may be of any age. |

**Chosen: a generation in the keys, and one floor in each range** for each account and service. A request carries the
version of the catalog at which its front-end saw the name. A delete closes the entry, raises the floor in each range that
the name overlaps, commits, and discards the rows. A request on a cached name is one command, and the cache
never expires.

The price is that the floor is shared. Deleting one table makes each front-end look up, once, every other table that it
uses in the same ranges. Owners now [spare the others that](bugs/starved-by-deletes.md), while they remember which name a floor was raised for.

## What makes it linearizable

Between the closing and the last floor, old caches can still read and write. So nothing is decided until then: the delete takes
effect at the *commit*, which only its own request sends, and which checks its conditions again. A delete that cannot reach every
range within 5 s is answered 503, and has changed nothing. It visits 64 ranges at a time.

A request that the floor turns away finds the closure, and waits. It calls the closure off if the delete has given up, or after 6 s.
That is a write to the same row as the commit, so one of them wins, and no clock decides which. While nobody has called it off,
the next attempt goes on from where the last one stopped. The first design had no way back from its mark, and [lost writes](bugs/delete-after-500.md).

The commit frees the name, and leaves a marked entry in a row of its own. The delete then discards the rows. In case it is
interrupted, the next delete of that name does so too, and each front-end looks at one account every 15 s. A row's expiry could not do this, since it runs inside one range.

Three details each have a test in `internal/object/catalog`:

- A request that fails while calling off or finishing *another's* delete has not been applied, even if the step that failed was a write.
- A slow deleter may wake after the name has been made again. Its commit names its closure, and its discards the old generation's keys.
- The delete is interrupted before and after each of its steps. Either no cache can then reach a row, or no row is lost.

## Queues and accounts

A queue is one partition key, so its header row is its catalog and creating one touches nothing shared. Creating 96,000
took 2.4 s on three busy nodes. Delete and Clear abandon an *incarnation*, the prefix of the messages' keys.

An account is deleted only when empty, and [a floor keeps it so](bugs/deleted-account.md). Its name is free a minute later, once no front-end can still honour
the old keys. That spares every key in the system a generation for its account.

Keys are different from names: a revoked one must stop working within 30 s, and no range checks it. So each front-end reloads
the accounts every 3 s, and answers 503 to everybody if it has failed to for 27 s. The range that holds the accounts is
therefore the one range whose long outage stops the whole cluster. We took that over honouring a revoked key.
