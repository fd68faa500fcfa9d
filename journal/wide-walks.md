# Renaming large directories

A directory's rename moved 2,400 files a second, and the target was 20,000. Each file took five commands, three of them commits, and 32 files moved at once.

Three nodes shared eight cores with the client, on a busy machine. Each figure is the range of three to eight renames, in files a second, of files of 8 KiB.

| step | 20,000 files | 100,000 files |
| --- | --- | --- |
| as it was | 2,800 to 4,100 | |
| 256 files at once | 8,900 to 9,700 | |
| 512 at once, and no look at the new name unless it is refused (43db4814) | 7,400 to 10,600 | |
| 1,536 at once | 9,300 to 14,000 | |
| 512 at once, with commands in groups of 64 | 9,400 to 13,200 | |
| 1,536 at once, with groups of 64 | 12,600 to 15,900 | |
| **1,536 at once, with groups of 256, off the event loops** | 13,800 to 16,200 | 16,500 to 18,900 |

With 100,000 files of 100 bytes that gave 18,700 to 20,400, and spread over 100 subdirectories 14,100 to 15,700. So the target is mostly missed, by up to a third. A recursive delete rose from 12,000 or 15,000 to between 45,000 and 51,000.

The guess was that the cost of a command's trip was the limit, but groups alone gained little. A write took about 6 ms, and each file waits for three in turn, so the number of files in flight mattered more.
What is left is spread out: the survey and the listings take a sixth of the time, each batch waits for its slowest file, and the balancer splits the range as the walk passes through it.

A group runs the same commands as before, in one transaction. If any is refused, none is applied and each is sent alone, so there is still one copy of the rename's logic.
A walk widens only after four batches, and only while batches are quick, since a batch must fit in the life of a write.

A directory of 30,000 files, a tenth of them tagged, was renamed ten times while a node was killed every 9 s. Every file then had its bytes under the last name, and no other.

A later build renamed 100,000 files at 15,900 to 20,000 a second, on 16 shared cores with its files in memory, and at 8,400 to 13,300 when the machine was busier.
Alternating with those slower runs, batches of up to 4,608 files, still 1,536 at once, gave 9,200 to 17,900. That gain was noise: in three pairs on a quiet machine they gave 16,800 to 19,800, against 16,900 to 19,700. The batch was left as it was.

## Not mended

Looking up a directory that has no blob of its own reads past every deleted file beneath it whose version is kept, until it meets a live one. That was seen to take 0.5 s at 150,000. Versions share their blob's partition key, so skipping them would need an index of live names.
