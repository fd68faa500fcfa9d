# Large blobs

**A request with too many pieces for one command goes in steps, and writes the rows that blobs always had.**

## The problem

One command wrote every piece of a block list, and may store 8 MiB. So a blob [ended at about 800 GiB](bugs/large-blob-refused.md), or at 87 GiB if its blocks had come through a crowded front-end, and only the commit said so.
Azure allows 50,000 blocks of 4,000 MiB, which is 50 million pieces. Get Block List, Get Blob, Snapshot Blob and Copy Blob each gathered all the pieces too, so mending the commit alone would have made blobs that could not be used.

## Options

| option | for | against |
| --- | --- | --- |
| Leave each block's pieces in the row that staged it, and let the list name only blocks. This was the plan. | A commit costs the same for any size of block. | It is a new stored form, which restores, the search for gaps, renames and the second site must all learn. Snapshots, versions and later lists share blocks in any pattern, so it needs counts of references, and 50,000 of those do not fit one command either. Copies still need steps. |
| Join neighbouring pieces. | No steps. | A span covers one append, and concurrent uploads interleave their chunks. |
| Lay the pieces out in steps, as the segments of a transfer, which renames had already. | No new kind of row. Whatever handles a long append blob handles this. | A commit takes time in proportion to the blob. |

We built only the third. The first attempt is still the single command, so a blob of ordinary size pays nothing.

- The front-end reads an *outline* of the blocks, with one entry for each, and chooses among them by the owner's own code. Each step checks that no block has changed since, and the request begins again if one has.
- A step goes on from where the transfer's row says, so one whose answer was lost can be sent again.
- A block blob's snapshot shares its segments, as versions did. Sharing had the rule that no command may drop two heads of one layout, which a delete with snapshots would break. A command now remembers which it has dropped.
- A download and a copy find 16 GiB of pieces at a time, and less if that is refused. A copy never ends a part within a piece, since a piece that is cut keeps its block's ID.

## Figures

One run on three nodes of 1 GiB, which shared six busy cores. The blob was one block of 400 MiB, 50,000 times over, which is 19 TiB in five million pieces.

| request | time |
| --- | --- |
| Put Block List | 5.0 s |
| Get Block List | 5.4 s |
| Snapshot Blob; Delete Blob with its snapshot | under 0.1 s |
| the first 8 MiB of a whole download | 0.2 s |
| Copy Blob | 11.2 s |

The node that was both the front-end and, we assume, the owner peaked at 953 MiB, and had 499 MiB after the block's upload. The other two stayed under 200 MiB.

## Left

- By those figures the largest blob takes about a minute to commit and two to copy. The client gets interim answers meanwhile, but one with a short limit on the whole request must raise it.
- No blob of over 5 GiB of distinct bytes was tried. The largest would put 380,000 extents and 2 GB of rows in one range, which cannot be split within a blob.
- A restore remembers every distinct piece of the blob that it is loading, so its memory still grows with the blob.
- A flush of a Data Lake file and a snapshot of a page blob are still single commands.
