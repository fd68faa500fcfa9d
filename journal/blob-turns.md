# Small blobs take turns at the disk

**While several files at once delay a disk's journal, its small blobs are written one file at a time.**
A sync is three requests, one after another, and on a disk that serves requests in turn each of them waited for every document that was being written.
In a model of [a slow spell](slow-spells.md) at 105,000 requests/s, taking turns took the p99 of a row's wait for its three journals from 25 ms to 9, and left that of documents at 28.
