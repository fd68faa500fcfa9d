# What grows when the data grows tenfold

**Most costs of 82e5cbd1 grew no faster than the data. Six did, or had a fixed ceiling, and all six have been fixed.** No run lost data or gave a wrong answer.

## The question

Strake is meant for 300 TB, two billion rows and over a billion blobs, and no test held more than a few gigabytes. We could not store that much. So we ran each operation at one size and at ten times that size, and looked for costs that grew too fast.

The clusters had three to five storage nodes of 192 MiB to 1 GiB. The machine was often overloaded and each figure is from one run, so only the ratios mean much.

| what | at one size | at ten times that |
| --- | --- | --- |
| **rows of 30 bytes in one range** | 3 million | 30 million |
| rows loaded a second; processor time for each | 208,000; 16 µs | 173,000; 22 µs |
| bytes of tables written for each live byte | 1.8 | 3.3 |
| disk reads for a cold get; for a scan of 100 rows | 0.8; 0.8 | 1.2; 1.4 |
| a move; a split; a failover; a restart of all nodes | 0.1; 0.1; 0.02; 0.6 s | 0.1; 0.4; 0.01; 1.0 s |
| a filtered scan of the table | 3.6 s | 24 s |
| a backup; the next after 1% had changed | 89; 0.9 MB | 889; 23 MB |
| a restore | 21 s | 158 s |
| the first row behind 0.6 and 6 million deleted ones | 0.15 s | 1.4 s, and then 3 ms |
| **blobs of 100 bytes** | 150,000 | 1.5 million |
| a whole listing; a listing of one prefix | 1.4 s; 0.3 ms | 12 s; 0.5 ms |
| deleting the container; until its space is free | 0.02; 17 s | 0.02; 17 s |
| blobs that a rule expires in a second | 2,500 | 2,900 |
| **queues, tables and containers** | 10,000 of each | 100,000 of each |
| processor time to create one | 0.2 to 0.3 ms | 0.3 to 0.4 ms |
| a backup | 3.7 s | 8.2 s |
| **accounts** | 200 | 2,000 |
| a backup; a restore | 1.8; 4 s | 12; 37 s |
| **ranges on four nodes** | 300 | 3,000 |
| the longest wait after a kill; after a restart of all | 0.2; 1.5 s | 1.1; 6.4 s |
| a backup; deleting their container | 4.8; 0.3 s | 41; 8 s |
| **messages in one queue** | 200,000 | 2 million |
| processor time to put one; to receive and delete it | 146; 416 µs | 127; 404 µs |
| **blocks of 8 KiB in one blob** | 5,000 | 50,000 |
| the commit; the download | 0.03 s; 331 MB/s | 0.37 s; 336 MB/s |
| **idle connections to four nodes** | 2,400 | 24,000 |
| processor time of a get beside them | 519 µs | 512 µs |
| **moves of one range** | 30 | 300 |
| extents afterwards | 38 | 309 |

## The six that would not have scaled

We had expected trouble from quantities that grow, such as memory and the time of a failover. Three of the six were instead small fixed limits on work in flight, which more servers would never have raised.

| bug | what it would have meant |
| --- | --- |
| [crawling-uploads-block-others](bugs/crawling-uploads-block-others.md) | Two hundred slow uploads shut out all other large uploads at their front-end, or two thousand at a large one. |
| [expiry-deletes-eight](bugs/expiry-deletes-eight.md) | A first expiry rule over 1.2 billion blobs would have taken 5 to 24 days. |
| [collector-moves-four](bugs/collector-moves-four.md) | Collecting a full range of small blobs, half of them dead, would have taken seven hours. |
| [large-blob-refused](bugs/large-blob-refused.md) | A blob ended at about 800 GiB, or at 87 GiB beside a crowd, and only its commit said so. |
| [restore-pays-for-each-name](bugs/restore-pays-for-each-name.md) | The same rows took 17 times as much reading to restore from 4,000 tables as from 40. |
| [moves-leave-tiny-extents](bugs/moves-leave-tiny-extents.md) | Seven thousand ranges that moved once a day would have added 2.6 million extents a year. |

The first of those figures was measured, and so were the fourth and the fifth. The others are arithmetic.

## What this did not show

Nothing held over 7 GB or ran for over ten minutes, and no run had erasure coding, a second site, versioning or TLS. [A later run](many-rows.md) had 200 million rows.
