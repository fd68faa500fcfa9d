# The writes to peers

Writes to peers and reads from them are 18% of the servers' time at a fixed rate, and 10% at saturation. We tried four ways to make them fewer or cheaper, and kept the two that cost no waiting.

## The problem

On three nodes of three cores, a node made these writes a second. Each pass writes to every connection that has frames, and passes are short below saturation.

| | at 40,000/s | saturated, at 57,000/s |
| --- | --- | --- |
| calls on the data lane | 15,600 | 8,000 |
| answers on the data lane | 11,100 | 5,300 |
| the bulk lane | about 1,300 | 1,900 |
| writes a request | 2.1 | 0.8 |

A write costs about 10 µs, nearly all of it in TCP, and on loopback that includes the receiver's side. Entering the kernel is a hundredth of that, so io_uring could not pay, and we did not build it.

## What was tried

Each had [a switch](experiments.md). The figures are changes in the servers' time a request, on 32 cores with three nodes of eight processors and 1,500 depots, in one run of 40 s for each column.
The host was busy during the last two, and the cluster did not keep up with 120,000/s.

| change | 90,000/s | its median; its p99 | 120,000/s | 2,048 clients |
| --- | --- | --- | --- | --- |
| A connection writes no sooner after its last write than 5 or 15 µs for each call in flight. | −6.0% ±1.5 | +35%; +16% | −1.4% ±1.6 | −2.2% ±1.0 |
| 15 µs in place of 5, in the slots that hold at all, and so half of its effect | −1.9% ±1.4 | +14%; +8% | −2.2% ±1.9 | −1.1% ±1.0 |
| Answers travel on the connection that carries calls the other way. | −1.9% ±1.6 | no change | −2.1% ±1.9 | −1.3% ±1.5 |

**Holding writes lost.** From those rows, 5 µs a call saves about 4% and makes the median a fifth longer, and 15 µs saves 8% for a median that is half longer. We had expected a tenth, from six hops of 125 µs. A longer wait puts more calls in flight, which lengthens the hold.
The main job is judged by its waits, and at saturation, where the time is needed, passes are long anyway.

**Sharing a connection lost.** Its 2% would need a new format, and a way to fail the calls whose answers were lost with the other connection. It also makes the next problem worse. b2dfa5d2 has both.

## What was kept

**A socket's reader spins for its writer.** One loop's read and another's write on the same socket met 740 times a second at 42,000/s. The kernel puts the second to sleep, and on a busy machine it then wakes on a core that is taken.
The lock that already kept `Close` from freeing the descriptor is now exclusive, and spins. Those sleeps are gone, and none took their place. A switch on three nodes of three cores showed no change in the time a request: −1.2% ±2.5 for one queue, +2.6% ±4.7 for blobs of 1 MB, and +0.3% ±1.7 for `depots` at 40,000/s. It was not measured on 32 cores, where a sleep costs most.
The other way was to have the second task return and be woken again, which would make it wait for the next pass.

**A command whose request and reply are both known to be short takes the data lane,** though its kind may be long. A read of a blob that the owner only locates then shares the writes of its stamps. Gets of 64 KiB became 3.0% ±2.3 cheaper, and `depots` did not change (−0.1% ±1.1), both on three nodes of three cores.

## Not kept: sending no blob to a node that has it

A front-end named its node, and an owner did not send bytes of which that node had a replica. [A prototype](own-replica.md) had promised 13%. It gained 1.8% ±2.4 in gets of 64 KiB and 0.2% ±1.3 in `depots`, which is not worth a new field. In those gets, owners had been sending under a twentieth of the bytes. 83b6fcc4 has it.

## Not built

Encoding and decoding envelopes is 0.5% of a saturated request, and a third of them are local. Joining a read's confirmation to its reply is about 0.2%. Neither is worth a second way to call an owner.
