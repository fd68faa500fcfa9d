# Import

## The problem

A firm could not move in. AzCopy and rclone ask the destination to fetch each blob, which Strake then refused, and tables and queues needed scripts. Data of format 1 had no way forward.

## Options

- **A client of two public endpoints,** with a ledger row for each blob. Blobs would get new times, so expiry and retention would start again, and each blob would cost a second write elsewhere.
- **Microsoft's SDK for the source.** It sends metadata's names through Go's canonical header case, and each entity through a map of floats.
- **Chosen: a small client of our own for the source, and the partition layer's commands for the destination.** `blob.complete-import` sets the times, and records the original's ETag and a checksum in the blob's own head.
  No front-end sends it, it takes only a blob that an import has begun, and it obeys retention. A client's write removes or outdates that record, which is how a pass knows what to leave alone.

Entities have no room for such a record, so only `--final` protects what clients write to a table.

The two listings are walked together, but only as a hint: Azure sorts by UTF-16, and a listing's silence proves nothing. A delete needs the source's own "not found" for that name.

Every block blob costs a Get Block List as well as its read. Without it, a client that adds to a blob by listing its blocks would drop what was imported.

## Measurements

One cluster of four nodes was both source and destination, and shared eight cores with the command, on a busy machine. Each figure is one run, or two.

| | target | first pass | the command's memory |
| --- | --- | --- | --- |
| rows of 1 KiB, 600 or 1,000 to a partition key | 50,000/s | 35,000/s with `encoding/json`, and 47,000/s with its second version | 193 MiB |
| rows of 1 KiB, each with its own partition key, with `encoding/json` | 50,000/s | 28,000/s | 79 MiB |
| blobs of 4,000 bytes | 5,000/s | 3,700/s | 76 MiB |
| blobs of 64 KiB | | 1,700 and 1,900/s | 208 MiB |
| 512 MiB in 16 blobs | the link's speed | 155 and 213 MiB/s | 659 MiB |

The targets were missed on those cores. The nodes then became quicker, and the same command reached them. It was also given 1,024 objects in flight in place of 256, and a quarter as many garbage collections.
These are single runs, with three nodes on the same eight cores:

| | before those two changes | after |
| --- | --- | --- |
| blobs of 4,000 bytes | 5,100 and 5,460/s, and 1,950/s while the machine's disk was busy | 5,970/s |
| rows of 1 KiB, 100 to a partition key | 57,000 to 71,000/s, and 37,500/s on the busy disk | 56,000 to 69,000/s |
| rows of 1 KiB, each with its own partition key | 35,400/s, and 17,900/s on the busy disk | 40,900/s, which misses the target |

Asking for a table's next page before decoding the last (commit 71b0a1f0) gained nothing in three alternating runs, 4.8 s against 4.8 s, and was removed.

One table's pages come one after another, each in about 21 ms, so `--prefix` is the way to go faster. It has not been timed with the source on other cores, or over a real link.

`test/importer` compares both sides with Microsoft's SDK, after imports from this build, from 711b7a7 and from Azurite 3.35. It also kills the command and the destination's nodes while the source changes, and spoils one of the source's answers in eight.

## Copies from outside hosts

The list of hosts is in each account's row, and not in the nodes' files, so that it needs no restart and one tenant's source is not opened to all. A front-end reads the accounts afresh before each fetch.
That adds up to 50 ms to a copy, but a removal is in force at once with no revocation protocol. Go's HTTP client drops the case of header names, so inherited metadata is in lower case.

AzCopy 10.32.8 and rclone 1.73.3 each copied 2,003 blobs of all three types, 343 MiB, between two clusters on loopback, in 4 s and 10 s. `rclone check --download` found no difference. Azure itself has not been tried.

## One row to a partition key

Such a table took a command, a goroutine and a reply for each row. The command `table.load` now stores up to 100 rows of any keys in one range.
In three alternating runs of 200,000 rows of 1 KiB, on 16 shared cores with the nodes' files in memory, the rate rose from 39,400, 31,800 and 50,300 rows/s to 71,900, 50,200 and 61,800. The importer's user time fell from 7.2 s to 1.7 s.
