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

The last wrote 17,000 to 20,000 rows. With rows of 420 kB it still reached 150 and 126 MiB, and 123 once those took more places too. It has not been merged, since it has yet to pass the other tests of overload.

## Cost

Nothing has been changed.
