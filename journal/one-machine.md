# Nodes on one machine call each other through Unix sockets

Nodes that call each other on loopback now use a Unix socket, which saves about 4% of a request.
**This helps only a cluster on one machine.** Nodes on separate machines, or in separate containers, use TCP as before. So that gain must be left out of any estimate for a real deployment.
Rings of shared memory saved 3% more at saturation, and were removed for that same reason.

## The problem

The main job is measured with three nodes on one machine. Their writes to each other, and the reads of those, took 12.7% of the servers' time at 40,000 requests/s on nine cores, and 7% when saturated.
A write cost about 10 µs, since on loopback the sender runs the receiver's side of TCP too. [Making fewer writes](peer-writes.md) had cost more in waiting than it saved.

## What was tried

A connection cannot change its kind in mid-stream, so these are whole runs, and not switches. The profiles had three nodes of three cores at 40,000/s, and about 90,000 samples each.

| share of the servers' time | sending | receiving |
| --- | --- | --- |
| TCP | 10.3% | 2.4% |
| a Unix socket (afbc7cbf) | 4.3% | 3.5% |
| a ring (1b1a8aaa, and 6fa1bbb1 with its tests) | 2.2% | 1.2% |

On 32 quiet processors, with 1,500 depots, each ran by turns with TCP for 6 s a run.

| | TCP | a Unix socket | TCP | a ring |
| --- | --- | --- | --- | --- |
| 2,048 clients: thousands a second | 140, 143, 162 | 151, 150, 162 | 146, 149 | 160, 156 |
| its µs a request | 142, 136, 124 | 132, 131, 124 | 137, 135 | 126, 128 |
| µs a request at 110,000/s | 146, 140, 140 | 140, 133, 135 | 145, 141 | 134, 139 |

So the socket saved 3.6% when saturated and 4.2% at the fixed rate, and the ring 6.6% and 4.5%. Neither changed the median at that rate.

**We had expected more of the Unix socket.** It allocates a buffer for each write, charges it to a control group, and frees it on the reader's core, which makes receiving dearer than with TCP.
It also announces room to write after every read by its peer. So all sockets are now watched for room only while a write has found none.

**The profile promised 9% for the ring at a fixed rate, and it gave half of that.** We infer that the time saved went on shorter passes and smaller batches, as it has before.

## The shortcut

A listener on a loopback address also listens on an abstract Unix name that is made from that address. Like the port, the name belongs to one network namespace and ends with its process.
A caller tries the name first, and uses it only if its own user listens there. Otherwise it dials the port, as it does to reach 0.8.0. The bytes are the same either way, so TLS and the checks of identity apply as before.

A packet filter or a queueing discipline on `lo` no longer sees the traffic between such nodes. No test relies on that: `strake chaos` injects its faults above the sockets, and the lab gives each node a namespace and an address of its own.
The ports for clients have no shortcut. A proxy in front of a node has another address, and so is not passed by.
A build for experiments keeps to TCP with `STRAKE_SWITCHES=tcp-only`.

## The rings, which lost

They were 290 lines that map memory which another process writes, for a gain that no real deployment has. They worked like this.

- A direction earned a ring of 256 KiB after 1,000 short writes in a second, and a process wrote at most 32. So hundreds of nodes on one machine stayed within bounds.
- There was no handshake. The writer sent the ring's descriptor with the last byte that the socket carried, and the socket's end still showed a peer's death.
- The loops looked at each ring in every poll. Before they slept they set a flag in it, and the next writer then sent one byte through the socket. A busy node cost its callers no system call.
- Nothing announced room, so a writer looked again after a pause that doubled from 50 µs.

Five nodes with rings ran `depots` at 15,000/s while one was stopped for 6 s and another was killed. The gap was 459 ms, and no request failed or was wrong.
