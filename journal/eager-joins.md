# Loops that join sooner on an idle machine

**This lost.** It serves a closed loop of few clients 9 to 19% more, but costs an eighth to a quarter more processor time at a moderate fixed rate, for 6 to 9% of the median wait.
So [joining late](what-a-core-is-worth.md) stays, and costs gets of 64 KiB from 128 clients up to a sixth of the rate that they could have.

## The problem

In one noisy pair of runs on 32 processors, several closed loops were cheaper than in 0.8.0 and yet slower. Gets of 64 KiB ran at 43,000 a second against 51,000, at 233 µs against 303.
They used ten processors, so their limit was waiting: a get passes through the loops' queue about four times, and each loop beyond the third joins only at a backlog of 280 µs or more.
The comparisons with other systems are closed loops of just that kind.

## What was tried

The figures are from [switches](experiments.md), in one run of 9 to 14 s each on 32 quiet processors. The intervals are ±1 to ±5 points.
*Idle* means that under half of the machine's time was busy or stolen, and lasts until 62% is. A goroutine read that five times a second.

| a loop joins at | gets of 64 KiB: rate; CPU a request | `depots`, 128 clients: rate; CPU | `depots` at 30,000 or 40,000/s: median; CPU |
| --- | --- | --- | --- |
| 30 µs, always | **+19%;** +11% | | |
| 70 or 30 µs while idle, half of the time each (7ea86a95) | +15%; +8% | +11%; +15% | −9%; **+19%** |
| 120 µs while idle, as in 0.8.0, or 50 from the fourth loop, half of the time each (dc13a121) | +7%; +5% | +1%; +12% | +2%; **+12%** |
| 35 µs while idle, from the third loop and within two thirds of the processors (bb470401) | +9%; +10% | | −6%; **+24%** |

The first changed one constant, and is in no commit. It gave `rows` +4% for +15%, since writes wait for the disk. The second gave one queue +5% for +10%.
The last changed nothing at 2,000/s or at 90,000/s, where the machine is not idle. In the generator, joining at once cost it 8 to 12% and gained nothing.

**We had guessed that idle processors are free.** But the time is charged to the nodes, shows as load to the balancer, and is lost to neighbours and to quotas that the machine's figures do not show.
A node also cannot tell a closed loop, whose rate would rise, from an open one, whose waits hardly fall.

## What stands in the way of the targets against other systems

A get of 64 KiB costs 190 µs with 128 clients on that machine. In profiles on fewer cores, sending it took 14%, reading it from the page cache 7%, and checking and decrypting it 8 to 10%. The other two thirds were the path of any small request, at the poor batching of so few clients.
`sendfile` would skip the checksums, and cannot send what is encrypted. A cache of plain bytes would remove at most that sixth, and only for blobs that are read often. Neither was built.
