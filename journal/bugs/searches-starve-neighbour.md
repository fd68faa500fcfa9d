# searches-starve-neighbour: one account's searches by tags stopped another account for up to 16 s

## How it showed

In an independent stress test, 600 clients of one account searched 100 containers by ten tags. Another account's small writes through the same front-end got 503, or waited for many seconds.

## Cause

A search was admitted as one small request, and then sent a thousand commands from up to 176 goroutines. The backlog lay in Go's run queue, which knows no accounts.

## Fix

Each round of a search's lookups waits for its account's turn at a processor, as a long transfer does. Its goroutines are [bounded](fan-out-memory.md). A page that has taken its 3 s looks into no further container.

## Tests

`TestACrowdOfSearchesHasFewCommandsUnderWay`, in `internal/frontend`. It covers the bound on the backlog. The wait of the other account was checked only with the stress test's script.

## Cost

Searches are slower on a busy node, and their pages may be shorter.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c had 1,000 clients search 300 empty containers by ten tags for 20 s, on nodes of 256 MiB. All 177 writes of another account succeeded, at most 0.2 s apart, in one run.
