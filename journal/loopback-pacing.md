# Loopback connections were paced

Where the kernel's congestion control is BBR, a connection on loopback now begins without it. That saves about 7% of a get of 64 KiB. It changes nothing between machines, nor where the default is another.

## The problem

In a profile of gets of 64 KiB, 8.4% of the servers' time lay in one unlock inside `tcp_write_xmit`, with timer interrupts beneath it. That is the setting of the pacing timer, which on a virtual machine means an exit to the host.

[We had already](blocked-processors.md) replaced BBR with Reno on loopback, but only once a connection had been made. BBR turns pacing on as it starts, and nothing turns it off again. So each answer of more than one packet set a timer, and its later packets waited for that.

## The change

`socket.Prepare` chooses Reno before the handshake, on a listener that is bound to loopback and on a socket that dials it. A listener for all addresses cannot tell who will call, so its loopback connections are still paced.

| gets of 64 KiB, three nodes of three cores | before | after |
| --- | --- | --- |
| the share of the timer in the profile | 8.4% | none |
| the share of all sending | 29.8% | 26.3% |
| servers' µs over the generator's, in three runs by turns | 3.75, 3.63, 3.58 | 3.23, 3.34, 3.37 |
| servers' µs | 111, 136, 125 | 112, 119, 140 |
| p99, ms | 5.9, 6.4, 5.9 | 5.4, 5.5, 6.8 |

The machine's speed changed by a quarter between these runs, so only the profile shows the gain plainly. The generator dials in the new way too, which may have changed its own cost. In `depots` the timer had been 0.2%.
A rival that is measured on loopback under BBR still pays for its pacing.
