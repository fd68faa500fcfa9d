# The tag index

## The problem

Find Blobs by Tags filtered a listing. One match among 10 million blobs took 32 s on a busy machine, and the 1.2 billion of a 300 TB cluster were estimated at 40 minutes. The scan was never stale, and that had to stay so.

## Options

Only the chosen one was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Feed the index from the outbox, after the write, as Azure in effect does | A search could miss an acknowledged blob. |
| Keep an index inside each range | One commit would do, but every search would ask every range, and a split would have to divide the index by name. |
| One index for the account | A search of many containers would be one lookup. But a deleted container would leave its entries behind, and a range of values in a small container would read through those of all the others. |
| **One index for each container, written first, checked at the blob** | Chosen. Guards, soft deletes and discards cover it as they do the blobs, and restores and listings never meet it. |

The hard part is collecting an entry while a write that relies on it is under way. Waiting for longer than a write can live trusts clocks across a pause. A fence row at the blob costs a write for each dead entry.
So the entry holds a deadline, and the blob's own owner enforces it in both directions: it refuses later writes, and gives its verdict only once it has passed that time. A disagreement between two ranges' clocks then costs a retry.

## Wrong guesses

- The entries were to lie under the container's prefix, after a byte that no name starts with. Format 6 accepted names that are not UTF-8, so there is no such byte, and they have a prefix of their own.
- A range of values was to be shown in the order of its values. A blob whose value moves from ahead of the cursor to behind it would then be missed, although it matched throughout.
  Results are therefore in the order of names, which costs each page a pass over the range's entries. For the same reason, a dead entry stays for 30 s after it has been found.
- A search kept its lookups when it was told that its view of the container was stale, and so failed for good after a rebuild. The test of a forced recovery found that.

## Measurements

Three nodes shared eight cores with the client, on a busy machine. The container had 10 million empty blobs with two tags each, and the cluster had just been started. Each line is one run.

| search | median | p99 | slowest |
| --- | --- | --- | --- |
| one value, one match, 300 times | 3.1 ms | 8.3 ms | 10 ms |
| that, and a value that every blob has | 2.0 ms | 3.4 ms | 14 ms |
| a range of values with one match | 1.6 ms | 3.1 ms | 11 ms |
| a range with 1,000 scattered matches, 10 times | 105 ms | | 144 ms |
| a range with 100,000, all pages, twice | | | 7.2 s |

That index was built in the background in about eight minutes, or 20,000 blobs a second, on cores that were shared with other work. It went on through two restarts of the cluster.
A search of an account with 1,000 containers took 33 ms.

Writes with tags pay for this, and others do not change:

| Put Blob of 1 KiB | median, alone | a second, by 128 writers |
| --- | --- | --- |
| no tags | 1.6 ms | 15,400 |
| one tag | 4.6 ms | 9,000 |
| three tags | 6.1 ms | 6,300 |

With the nodes' files in memory, a later build took 1.29 ms with no tags, 1.98 ms with one and 2.49 ms with three. The entry must be durable before the tags are, or a search could miss a blob, so the second commit stays.

## What was checked

Unit tests put a write before each command of a collection and of a build in turn, and the reverse, and compare random searches with a scan. They notice each of nine mutations.
Four runs of `strake chaos` on five nodes checked 25,000 pages of searches and found nothing. Between them they drew every kind of fault but those of erasure coding. With a build that adds no entries, the check fails within 5 s.
