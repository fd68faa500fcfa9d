# A light account beside a heavy one

While one account overloads a front-end, another's connections are now read first. **That takes a quarter to a third off the light account's median wait.** It still waits several times as long as on an idle cluster.

## The problem

We timed this for the first time. One account ran `depots` in a closed loop, and another sent 200 requests/s of `rows`. On 32 processors the second waited 10.5 to 14 ms at the median, and the first 15 to 18. An idle cluster answers in about 1 ms.

The light account's traces, which begin when a request has been read, summed to 8 ms of its 10.8. The rest was before that.
The loops finish work that has begun before they read new requests, so with 2,048 clients much of the backlog is sockets that have yet to be read. The fair queue cannot know whose those are, and they were first come, first served.

## Options

| option | |
| --- | --- |
| Read every request at once, so that all wait in the fair queue. | Not built. A waiting request then holds a stack, and leaves the caches once more. |
| Go by the account of the connection's last request. | Chosen (36705e62 has the switch). |

A port keeps a sample of sixteen recent requests' accounts, in one cache line that a lone account never writes. A connection whose account is missing from it is read with the work that has begun. It then takes its turn in the fair queue as any other, so passing gains it no share.

**The first rule would have harmed many equal accounts.** With a hundred of them, 85% of the requests are missing from any sample, and the other 15% would have done all the waiting. We saw that by reasoning, and did not measure it.
So nobody passes unless the sample has at most four accounts.

## What it gained

These are whole runs of 4 or 5 s, by turns, with the first rule. With one heavy account the two rules are the same.

| the light account's median; its p99, ms | before | after |
| --- | --- | --- |
| twelve cores, 1,536 clients, three runs | 21.5, 26.6, 13.6; 45, 80, 39 | 15.9, 17.9, 9.5; 45, 50, 28 |
| 32 processors, 2,048 clients, one run | 10.8; 27.6 | 8.1; 18.9 |
| 32 processors, 6,000 clients, one run | 11.0; 25.1 | 10.2; 26.6 |

The heavy account's rate did not change beyond the runs' spread. With 6,000 clients its median was 34 ms, so there the fair queue already did most of the work.

## What is left

By the traces, the light account now waits about 2 ms each for the network, the log and the disk, and under 1 ms in all fair queues together. Each hop waits for a pass of loops that admission keeps fed with a millisecond of work.
Less would need either priorities at every hop, or less work in hand, which costs the heavy account its batches. A client that makes a new connection for each request gains nothing.
