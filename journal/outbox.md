# The outbox, and blob events

## The problem

Nothing happened when a blob arrived. A front-end that sent a message after the write would lose it in a crash, and could not tell whether a write that timed out had been applied.

## The starting point

Tailing the logs was ruled out: they are hedged across extents, end in doubtful tails, and are dropped at each checkpoint and split. A prototype instead put a hidden row in the change's own record.
In 100 seeds of the simulation, with 2,405 faults, 1,215 splits and 458 merges, it delivered 92,437 entries with no gap and 3% repeats. Stamping with the command's own time,
skipping the search for old entries, and reading rows that were not durable each failed within twelve seeds. It appended under 1% more bytes.

## What changed from the prototype and its plan

These were decided by reasoning. The losing designs were not built again.

| plan | built | why |
| --- | --- | --- |
| A new owner sweeps the range for entries | Checkpoints say where they lie | A sweep of gigabytes would delay events after every split and move. |
| The pump looks up the subscriptions | The write carries them, and its entry names its destinations | An event then depends on no cache, and not on the first range. |
| The pump puts messages in queues, and a webhook is a hidden queue | Every destination has a spool, which is an outbox too | Visibility timeouts reorder a blob's events. The spool's owner is the one sender, with no lease and no polling. |
| Events for a deleted queue are dropped | They wait, and the status says so | A gap is worse than a backlog, which the quota bounds. |
| A watermark over all ranges makes the feed exact | The spool remembers an hour of changes | One range that is down would stop the whole feed. The price is a repeat if an owner is paused for over an hour. Azure allows repeats. |

The plan had found that Python's reader misses a file that is added to an earlier hour, so a late change goes in the current one.

## Figures

`depots` ran at 20,000 requests/s on three nodes, which shared 8 cores with the generator. A subscription and the feed were switched on and off every two seconds, 19 times.

| | off | on |
| --- | --- | --- |
| CPU a request, median of the windows | 217.8 µs | 217.8 µs |
| the same, mean and standard error | 215.1 ± 2.7 µs | 220.7 ± 2.6 µs |
| from a write's answer to its message, 416 probes | | p50 135 ms, p99 250 ms |

The means differ by 2.6% ± 1.7%, so this run neither meets nor misses the target of 2%. In a profile, 0.3% of the samples were in the outbox's and the events' own code. That leaves out their share of the log and the network.
With events off, a write pays one comparison for each key, and a blob command sends one more byte.

Cachegrind later counted three nodes under `depots`, for 39,000 requests with events off and 48,000 with a queue's subscription and the feed on. The outbox's and the events' files took 89 and 209 instructions a request, which is 0.02% and 0.06%.
That leaves out what they call, such as their commits and messages, and only one request in 180 was a blob's put. The totals, 375,000 and 353,000, differ by more than the target and in the wrong direction, so they settle nothing.

Six runs of `strake chaos` drew every kind of fault but `cut-one-way`, which the test in virtual time has. None found an event missing, extra or out of order.

## What went wrong

- Listing deleted containers answered 503 while a deleted container's entries were pending, because the put-off discard counted as a failure.
- A retention period on the feed's container stopped the feed, whose index is rewritten.
- While one spool was down, each retry sent the batch to the others again. After an hour they would have taken it every time.
