# flood-passes-budget: a flood of large rows takes a node of 128 MiB to 238

## How it showed

In the independent check of the promises, 3,000 clients wrote rows of 30 kB to four nodes of 128 MiB for 40 s. The largest node's peak was 228 to 238 MiB resident, in 4 runs of 4 at d144e7a3. With 30 clients it was at most 110, in 2 runs of 2.
A node is promised to stay within a budget of 128 MiB or more. At a246c4dd, with all four nodes on one processor, three such floods gave 147 to 159 MiB. Larger budgets were not tried.

## Cause

One profile showed 98 MB of live heap: 17 in memtables, 16 from `buffer.Get`, 13 from `rest.(*Request).ReadBodyInto` and 13 from `wire.AppendBytes`. Stacks took 16 MB more.
The program's own pages take about 38 MiB, so the parts together exceed the budget. `memoryLimiter` then leaves room for garbage, and had raised the runtime's limit to 187 MiB.

## Fix

It is open.

## Tests

`test/known/scripts/calls/flood-passes-budget.py`.

## Tried and failed

Each row is one run of the script, at a load average of about 60.

| change | peaks, MiB | what the profiles showed |
| --- | --- | --- |
| A body of up to 64 KiB counts four times. | 216 to 234 | Bodies and their entities still took 30 MB. A table's request keeps the buffers of an earlier one while it waits for memory, and nobody counts those. |
| That, and no buffers are kept from a request of over 8 KiB. | 214, and 113 at the other three | They took 7 to 9 MB. But a fifth as many rows were written, and the load seems to have stayed on one owner, which had 93 MB live: 23 in memtables, and 22 from `buffer.Get`. |

Neither was kept. The least sizes of the front-end's and the owner's pools add up to more than the 84 MiB that the heap may take. They would have to draw on one budget, since [smaller pools](memory.md#tried-and-failed) shut out large requests.

A third attempt had the other shares give way once the cache could give no more. Each row adds to the one above. Without any, two runs peaked at 232 and 236 MiB, and wrote 33,000 and 47,000 rows.

| change | highest peak of each run, MiB |
| --- | --- |
| The memtables cede up to half, bodies count up to four times, and no buffers of over 8 KiB are kept. | 134, 181 |
| The owner's credit shrinks to an eighth, and a request with such a body takes up to four places. | 118, 119 |

The last wrote 17,000 to 20,000 rows. With rows of 420 kB it still reached 150 and 126 MiB, and 123 once those took more places too.

That draft was then measured with `strake bench rows`, for 8 s on four nodes of 128 MiB with one processor each, writing rows of 30 kB to 300 partition keys. Each figure is one run, at load averages of about 30, and the last two rows at 45 to 65.

| program | clients | highest peak, MiB | rows a second | longest gap, s | retries |
| --- | --- | --- | --- | --- | --- |
| unchanged | 300 | 115 | 3,783 | 0.8 | 0 |
| the draft | 300 | 113 | 2,932 | 0.9 | 476 |
| unchanged | 2,000 | 196 | 2,654 | 3.6 | 1,085 |
| the draft | 2,000 | 114 | 799 | 9.7 | 49,165 |
| unchanged | 3,000 | 197 | 875 | 9.2 | 15,435 |
| a second draft | 3,000 | 118 and 120 | 305 and 298 | 13.9 and 14.7 | 27,006 and 25,169 |

So the draft refused writes that had fitted. The second takes no more places, and gives way only once the heap has four fifths of its limit. It kept the budget too, but writes waited for over 10 s where they had not, so neither was merged.
With 3,000 clients and eight ranges, a write took about 4 ms of a processor, against 1.6. The likely reason is that 550 waiting requests, with their buffers and stacks, help to keep about 60 MiB of the heap's 84 live, so that Go collects ten to twenty times a second.

Counting bodies up to sixteen times did not help. Without the smaller credit, at a load average of 65, writes to one owner fell to between 40 and 160 a second, and 2,134 failed in one run of three. Counting bodies alone, with no change at the owner, left a single owner at 163 MiB. A fix would have to make a waiting request cheaper first.

The unchanged program also reached 155 MiB in one run with 2,000 senders of queue messages of 40 kB. With as many writers of blobs of 30 kB it reached 115.

Since [waiting writes keep no earlier buffers](waiting-rows-keep-buffers.md), two runs of the script peaked at 207 and 215 MiB, against 237 before. An owner then had 87 MB live and 13 MB of stacks. Its front-end's 570 or so requests held 34 MB of that, in bodies, readers and stacks.
Most had read their bodies and were waiting for their turns to forward them. They would have to wait unread, and without stacks.

## Cost

Nothing has been changed.
