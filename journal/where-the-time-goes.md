# Where the time goes at full size

**A typical request waits for round trips, and the slowest 1% wait for an owner that has too much, or whose machine is slow. The processors go to packets: Strake sends twice as many as a bare program, and costs up to twice as much. Filling is twice its limit, and repair nearly twenty times.** [The last tables](#with-shared-logs) are of the latest build.

The first tables are of [the eighth run](full-size.md#the-eighth-run), of f3a961e8: 600 nodes on 200 virtual machines of four cores, with TLS and encryption, offered 150,000 requests/s. It was void, since 4 of its 20 generators lost over a quarter of their processor time. The latencies leave those out.
The machines' traffic goes through a tunnel that uses their own cores, so they are slower than real ones, and they differ from each other. [`test/fleet`](../docs/reference/faults.md#on-many-machines) prints these figures.

## Against the limits

| | the limit | took | times the limit | half of the machines had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| filling, with 322 GB of 1 MiB blobs | 38 s | 84 s | 2.2 | 72 s | 77 | 84 |
| repairing 56 GB, under the load | 1.5 s | 24 s, after a wait of 19 | 16 | 12 s | 16 | 24 |
| the typical request, in the calm | 17.4 ms | 24.6 ms | 1.4 | | | |
| p99 in the calm, the surge, the stall and the loss | 279 ms | 129, 557, 172 and 336 ms | 0.5 to 2.0 | | | |
| processor time of a request | 550 µs | 1,093 µs | 2.0 | | | |
| the same, with the tunnels | 1,370 µs | 2,460 µs | 1.8 | | | |
| packets of a request | 5.7 | 12.4 | 2.2 | | | |

- **Filling.** Just before, all storage machines sent to each other at once, and then wrote and synced a file. The mean one sent 204 MB/s (24 to 387) and wrote 293. Each blob crosses from a client to a front-end, to an owner and to three replicas, which is 7.7 GB for a storage machine to send. Its disk would need 16 s.
- **Repair.** The limit is the lost bytes over what the 190 surviving machines can send, with no client to spare. Its wait for nodes that may come back is by design.
- **Requests.** Their limit is the reference program on the same machines, at the same rate. It makes the same hops and syncs, with no TLS, and does nothing else. It avoids no slow machine, so its p99 is no true floor.
  **The aim of 500 µs is below what that program takes on this layout.**

## Where a request waits

These are milliseconds, from traces of every request at a fifth of the front-ends. The typical request is the mean of the middle tenth, and the other row is the mean of the slowest 1%. A client sees about 6 ms more, for its own round trip.

| phase | request | the client's body | the front-end | a range that is not served | credit | the network, to the owner and back | the owner | the log's replicas | disks | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | typical | 0.1 | 0.0 | 0 | 0 | **6.6** | 0.1 | **9.4** | 1.9 | 18.1 |
| | slowest 1% | 88 | 1 | 4 | **102** | 32 | 4 | 37 | 7 | 274 |
| hot depot | typical | 0.2 | 0.0 | 0 | 0 | **7.0** | 0.1 | **9.7** | 1.9 | 18.8 |
| | slowest 1% | 8 | 2 | 117 | **554** | 35 | 70 | 41 | 11 | 837 |
| stalled owner | typical | 0.2 | 0.0 | 0 | 0 | **6.8** | 0.1 | **9.7** | 1.9 | 18.6 |
| | slowest 1% | 5 | 2 | 20 | **160** | 35 | 62 | 44 | 9 | 337 |
| lost rack | typical | 0.2 | 0.0 | 0 | 0 | **9.1** | 0.2 | **11.9** | 2.4 | 23.6 |
| | slowest 1% | 138 | 3 | 59 | **316** | 29 | 225 | 39 | 12 | 821 |

An attempt that got no answer counts as the owner's. The waits for a client's body were those of generators with stolen processors.

## What the machines did

This is the mean storage machine, until 90% had finished. The first five columns divide its four cores' time. "All else" is the tunnel, with the interrupts and kernel threads, which we did not tell apart. The next two are the shares of the time in which any thread waited, as Linux's pressure counters have them.

| % | Strake's code | its time in the kernel | all else | stolen | idle | a thread awaited a core | or a disk | the disk had work | MB/s sent | packets/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the reference program | 10 with the next | | 15 | 22 | 52 | 22 | 6 | 23 | 2.5 | 4,300 |
| filling | 11 | 15 | 26 | 19 | 29 | 50 | 4 | 17 | 97 | 5,800 |
| calm | 11 | 9 | 25 | 17 | 38 | 39 | 4 | 22 | 14 | 9,100 |
| hot depot | 11 | 9 | 25 | 17 | 39 | 38 | 3 | 20 | 14 | 8,900 |
| stalled owner | 11 | 9 | 25 | 17 | 38 | 39 | 3 | 20 | 14 | 9,100 |
| lost rack | 11 | 10 | 26 | 17 | 36 | 42 | 4 | 21 | 20 | 9,500 |
| repairing | 12 | 11 | 27 | 17 | 33 | 46 | 4 | 22 | 29 | 9,900 |

A machine switched contexts 49,000 times a second, or 65 times for each request. The machines where requests queued sent 17,000 to 19,000 packets a second with 70 to 75% of their time busy, and we take that for a tunnel's limit. The ninth run showed that it is half as high on some machines. So the mean machine used half of its packets, and a fourteenth of its bytes.

## Why the last were last

- **Filling has almost no tail, and its last machines were no slower:** they lost 16% of their time, and the others 17%. All waited for others. With 32,000 uploads in flight, 43% of the attempts were refused after their bodies had been sent,
  so the front-ends took in 549 GB for 308 that were stored, and 25 machines gave up an upload after a minute. The tenth of the machines that were most strained stored under 0.5 GB each, where the median stored 6.
- **The repair's last tenth were slower machines, and had less work:** 230 MB each against 303, with 25% of their time stolen against 18%. All of it waited for its own pace, which lengthens round trips by a tenth at most. The links were at 14% of their bytes.
- **The slowest requests were at a few owners at a time,** for four reasons. We read these from the slowest traces and the machines' counters, in the seconds in which p99 passed 200 ms.
  1. A fault. The surge queued for three seconds until it was split, and the lost rack's ranges for three until they had failed over and caught up.
  2. More work. An owner of 2,000 to 4,000 requests/s takes its machine near the limit on packets, though its own process uses half of a core.
  3. A slower machine. A host began to take 25 to 55% of the time, and the ranges left one to three seconds later.
  4. Waiting for ourselves. One hot range's writes were paced for a second while its machine was a third idle. Other owners held requests for credit for 0.3 to 0.7 s while their round trips took 9 to 13 ms.

## After the changes

The table above sent us to [credit](credit.md#pauses-that-pass), to [uploads on stolen machines](crowds-of-uploads.md#ranges-that-stayed-on-stolen-machines) and to [the balancer](gaps-at-full-size.md).
[The ninth run](full-size.md#the-ninth-run), of f1ad83e1, has those changes and others to the path of a request, so it cannot say what each gained. It failed on the gap. Its machines were a little quicker, and sent 228 MB/s.

| | the limit | took | times the limit | half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| filling | 34 s | 79 s | 2.3 | 74 s | 77 | 79 |
| repairing 60 GB | 1.4 s | 22 s, after a wait of 19 | 16 | 10 s | 14 | 22 |
| the typical request, in the calm | 13.6 ms | 23.0 ms | 1.7 | | | |
| p99 by phase | 168 ms | 96, 246, 152 and 385 ms | 0.6 to 2.3 | | | |
| processor time of a request | 580 µs | 998 µs | 1.7 | | | |
| the same, with the tunnels | 1,430 µs | 2,310 µs | 1.6 | | | |
| packets of a request | 5.7 | 11.8 | 2.1 | | | |

| phase | request | the client's body | a range that is not served | credit | the network | the owner | the log's replicas | disks | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | typical | 0.1 | 0 | 0 | **5.4** | 0.1 | **9.0** | 1.8 | 16.4 |
| | slowest 1% | **357** | 1 | 13 | 23 | 7 | 30 | 9 | 440 |
| hot depot | slowest 1% | **387** | 49 | **289** | 18 | 22 | 37 | 8 | 810 |
| stalled owner | slowest 1% | **89** | 9 | 21 | 27 | 36 | 50 | 10 | 244 |
| lost rack | slowest 1% | 76 | 119 | **278** | 34 | 155 | 48 | 17 | 729 |

The typical request was alike in all phases. The waits for credit without a fault fell from 102 and 160 ms to 13 and 21. That overstates the gain, since more of the slowest 1% now waited for a client, probably the generator that lost half of its time. But in the calm and the stall no second's p99 passed 300 ms for a wait for credit, where the eighth run had four such seconds.

| % | Strake's code | its time in the kernel | all else | stolen | idle | a thread awaited a core | or a disk | the disk had work | MB/s sent | packets/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the reference program | 11 with the next | | 16 | 20 | 53 | 21 | 6 | 24 | 2.5 | 4,300 |
| filling | 11 | 15 | 27 | 16 | 31 | 49 | 4 | 16 | 106 | 6,000 |
| calm, and much the same later | 10 | 9 | 24 | 16 | 42 | 36 | 3 | 20 | 15 | 8,900 |
| repairing | 12 | 10 | 26 | 16 | 37 | 43 | 4 | 20 | 33 | 9,400 |

The last machines of the filling and of the repair were now no slower than the rest, and had no more work. The slowest requests were in the three seconds of the surge, the two after the loss, and seven in which [a slow machine was given two hot ranges](full-size.md#the-ninth-run).

## The eleventh run

[The eleventh run](full-size.md#the-eleventh-run) was of b41838e9. It was void, and the latencies leave out one generator of the twenty. Its hosts took far less of the storage machines' time than in the runs above, and the mean one could send 239 MB/s.
Its generators [spun](full-size.md#generators-whose-processors-never-halt), which probably added about 10 ms to each request outside the front-end. The reference program's p99 is the median of its generators, which the judge did not accept.

| | the limit | took | times the limit | half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| filling, with 322 GB | 33 s | 74 s | 2.3 | 67 s | 68 | 74 |
| repairing 45 GB | 1.0 s | 19 s, after a wait of 18 | 19 | 9 s | 13 | 19 |
| the typical request, in the calm | 9.5 ms | 34 ms | 3.6 | | | |
| p99 by phase | 127 ms | 129, 590, 229 and 172 ms | 1.0 to 4.6 | | | |
| processor time of a request | 715 µs | 1,017 µs | 1.4 | | | |
| the same, with the tunnels | 1,690 µs | 2,560 µs | 1.5 | | | |
| packets of a request | 5.7 | 12.0 | 2.1 | | | |

| phase | request | the client's body | a range that is not served | credit | the network | the owner | the log's replicas | disks | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | typical | 0.1 | 0 | 0 | **6.3** | 0.1 | **9.2** | 2.0 | 17.6 |
| | slowest 1% | 31 | 6 | 12 | 29 | 10 | **62** | 12 | 161 |
| hot depot | slowest 1% | 109 | 119 | **668** | 30 | 38 | 39 | 7 | 1,011 |
| stalled owner | slowest 1% | **122** | 5 | 27 | 17 | 47 | 38 | 7 | 262 |
| lost rack | slowest 1% | 44 | 4 | 22 | 24 | 26 | **51** | 11 | 181 |
| 225,000 requests/s | typical | 0.6 | 0 | 0.5 | **25** | 0.4 | **46** | 6.7 | 82 |
| | slowest 1% | 0 | 834 | **2,758** | 101 | 244 | 46 | 50 | 4,042 |

| % | Strake's code | its time in the kernel | all else | stolen | idle | a thread awaited a core | or a disk | the disk had work | MB/s sent | packets/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the reference program | 13 with the next | | 18 | 8 | 61 | 19 | 6 | 27 | 2.5 | 4,300 |
| filling | 11 | 18 | 31 | 10 | 29 | 53 | 4 | 17 | 117 | 6,100 |
| calm, and much the same later | 10 | 9 | 28 | 6 | 47 | 37 | 3 | 19 | 17 | 8,900 |
| repairing | 11 | 10 | 29 | 7 | 43 | 41 | 3 | 18 | 29 | 9,300 |
| 225,000 requests/s | 16 | 11 | 30 | 7 | 35 | 51 | 3 | 18 | 27 | 12,800 |

- **The last tenth of the filling** had the same work as the rest, and lost 12% of their time against 8%. The tail was 6 s of 74.
- **The last tenth of the repair** were no slower and had no more work. All waited for their own paces.
- **The slowest requests** waited for credit in the surge's first three seconds, until its ranges had been split. Outside the surge that wait is now small, and the slowest 1% wait for one slow replica or for a slow generator.
- **At 225,000 requests/s,** which was [more than the cluster served](full-size.md#the-highest-rate), the round trips grew four or five times while a third of the processors' time was idle. So the tunnels were full, and not the nodes.

## With shared logs

[The twelfth run](full-size.md#the-twelfth-run) came before splits shared their logs and admission was redesigned, and [the thirteenth](full-size.md#the-thirteenth-run) after. Both were void, and the latencies leave out two generators and seven. Their machines could send 281 and 270 MB/s.

| | the limit | took | times the limit | half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| before: filling, with 322 GB | 28 s | 56 s | 2.0 | 46 s | 51 | 56 |
| after | 29 s | 57 s | 2.0 | 46 s | 51 | 57 |
| before: repairing 47 GB | 0.9 s | 15 s, after a wait of 18 | 17 | 7 s | 11 | 15 |
| after: repairing 57 GB | 1.1 s | 21 s, after a wait of 18 | 19 | 9 s | 13 | 21 |
| before: p99 by phase | 84 ms | 72, 221, 102 and 135 ms | 0.9 to 2.6 | | | |
| after | 86 ms | 59, 96, 121 and 117 ms | 0.7 to 1.4 | | | |
| before: processor time of a request | 640 µs | 919 µs | 1.4 | | | |
| after | 610 µs | 937 µs | 1.5 | | | |
| before: packets of a request | 5.8 | 12.6 | 2.2 | | | |
| after | 5.7 | 11.9 | 2.1 | | | |

| phase | request | the client's body | admission | a range that is not served | credit | the network | the owner | the log's replicas | disks | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before: hot depot | slowest 1% | 7 | 76 | 56 | **194** | 47 | 51 | 37 | 7 | 477 |
| after: calm | typical | 0.1 | 0 | 0 | 0 | **4.3** | 0.1 | **6.1** | 1.4 | 11.9 |
| | slowest 1% | 19 | 0 | 0 | 1 | 21 | 0 | **29** | 7 | 78 |
| hot depot | slowest 1% | **112** | 0 | 8 | 28 | 29 | 26 | 44 | 11 | 259 |
| stalled owner | slowest 1% | **47** | 0 | 9 | 12 | 24 | **47** | 44 | 11 | 194 |
| lost rack | slowest 1% | 30 | 0 | 6 | 7 | 30 | 30 | **54** | 11 | 168 |
| 300,000 requests/s | typical | 0.4 | 0.1 | 0 | 0.1 | **22** | 1.1 | **32** | 5.5 | 63 |
| | slowest 1% | 7 | 92 | 801 | **1,525** | 94 | 355 | 48 | 23 | 2,962 |

| %, after | Strake's code | its time in the kernel | all else | stolen | idle | a thread awaited a core | or a disk | the disk had work | MB/s sent | packets/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the reference program | 12 with the next | | 15 | 12 | 61 | 17 | 6 | 23 | 2.5 | 4,300 |
| filling | 12 | 18 | 29 | 11 | 29 | 53 | 5 | 19 | 130 | 6,800 |
| calm, and much the same later | 9 | 8 | 25 | 9 | 49 | 31 | 3 | 18 | 18 | 8,900 |
| repairing | 11 | 9 | 26 | 11 | 42 | 38 | 3 | 18 | 34 | 9,300 |
| 300,000 requests/s | 14 | 10 | 30 | 10 | 35 | 49 | 4 | 18 | 25 | 14,100 |

- **The last tenth of the filling** had the same work as the rest, and lost 12% of their time against 10%. Those of the repair were no slower, and had less work.
- **The slowest requests** no longer wait mostly for credit. They wait for a robbed generator's body, for one slow replica, or for an owner that has been stopped.
- **At 300,000 requests/s** the round trips grew five times while a third of the processors' time was idle, so the tunnels were full.

## What stands in the way

| | the measurement | what it would take |
| --- | --- | --- |
| The surge's p99 | Its splits serve after 0.5 to 1.3 s, of which they take 0.15 to 0.2. They are decided 0.3 to 1.1 s into the surge. | Quicker decisions, which might also split ranges for hiccups. |
| The cost | A request is twice the reference program's packets, and the tunnel takes more than the nodes do. No two requests share a packet between 200 front-ends and 180 owners. | [Fewer front-ends and owners](sharing-packets.md#fewer-front-ends) saved 37% on one machine, but a tunnel cannot carry what each would then have. |
| The highest rate | At 295,000 requests/s the mean machine sends 14,100 packets a second, and a third of its time is idle. | Real network cards, or fewer packets for a request. |
| The typical request | Nine tenths of it are round trips, and its owner computes for 0.1 ms. | A quicker network. |
| Filling | In the eleventh run half of the attempts were refused after their bodies had been sent: the front-ends took in 639 GB for 322. Admitting uploads as wholes has not shortened it. | [Clients that pause before a retry](crowds-of-uploads.md#why-half-of-the-attempts-are-refused) would gain a fifth at most. |
| Repair | It uses an eighth of the links' bytes, and p99 was 168 ms during it, against 172 before. Three nodes would need 132 MB/s of a tunnel that is half full. | One node to a link, where it [reached the rate](repair-rate.md#on-machines-with-steady-theft). |
