# Where a request's time goes, and who sent it

The access log had one total time, and the metrics one histogram for each service. An account whose every write got 403 showed as "Healthy, 0 errors".
The budget for mending that was 1% of the main job. Only the chosen designs were built; the others were rejected on paper.

## Stages

- **A span on every node, joined by an ID,** costs allocations and messages, so it must be sampled. A sample seldom holds the slowest request.
- **Owners keep their slow commands, and are asked later.** That changes no frame, but a read has no ID to join by, and the owner may be dead.
- **Each answer says where its time went,** in eight bytes, and the caller takes that out of the round trip. We chose this. Every request is timed, and no clocks are compared.

Three attributions were wrong at first:

| seen in | blamed | now |
| --- | --- | --- |
| a test that killed an owner | the new owner, which had answered at once | the first owner that was tried |
| a screenshot of writes over quota | `frontend`, for 50 ms spent waiting for the accounts to be reloaded | a stage of its own, `lookup` |
| a screenshot of the demo | a healthy owner, for the 10 s in which its front-end was stopped | the overrun of the router's 50 ms timer is the front-end's |

A stall that ends with the answer already in the socket still counts as `network`. Time before a request's headers are read is not counted at all.

## Counts

Operations and accounts are counted exactly, in a buffer for each processor, which replaced up to five atomic counters that all requests shared.
The main job has 96,000 queues, so resources are sampled, about 80 requests a second at any steady load. A table of heavy hitters would be more exact, but costs every request a hash and a cold cache line.

## Cost

The machine has no hardware counters, so three nodes ran the main job under Cachegrind, with 48 clients. A run of 3 s was subtracted from one of 70 s.

| a request | before | first version |
| --- | --- | --- |
| instructions, in all | 285,800 | 298,400 |
| instructions, in the packages that changed and the clocks, maps and pools that they call | 58,500 | 62,300 |
| allocations | 43.0 | 44.2 |

Those totals cannot settle 1%: the runs differ in their batches, and only the second had a collection. Function by function, about 2,400 instructions (0.8%) belong to the change, and nearly half of them read or subtract clocks.
So the stages now end at readings that credit takes anyway, which removes four of seven. That version was not counted again. Natively, at 15,000 requests/s, its functions take 0.8% of the processor time, including all of `returnCredit`.
A test holds the meter to one allocation in a thousand requests. The times lie in an allocation that existed, which grew by 128 bytes.

On 600 real nodes, two front-ends' profiles of the first version had 10 of 743 samples here (1.3%). That is too few to trust, and may well be over the budget.

The final version was counted in one run of 39,000 requests, with 375,000 instructions each, start-up included. The files for tracing and counting took 931 of them, and lines elsewhere that name those took 641. That is 0.42%.
It leaves out the clocks, maps and pools that they call; all of a request's clock readings, for every purpose, take 2.3%. Nodes under Cachegrind serve few requests, so their idle work swells the total, and the share at full speed is higher.
