# What strangers could do to each port

Every buffer had a limit, so we expected `test/hostile` to pass at once. But the limits were for each connection, and a stranger chooses how many there are.
These are a node's growth in peak resident memory, on a cluster without TLS.

| port | attack | before | after |
| --- | --- | --- | --- |
| rpc, storage node | 32 MiB frames that never end | 1,531 MiB | 11 MiB |
| rpc, coordinator | the same | 24,153 MiB | 10 MiB |
| etcd | 1 MiB headers, and huge bodies for `/members/hashkv` | 1,973 MiB | 14 MiB |
| Blob | 9,000 connections without a signature | honest clients got 503 | they are served; 115 MiB |

Noise, and senseless bodies for every rpc method, crashed nothing.

**The internal ports.** We could have shared one budget between all unfinished frames. That puts a lock on the path of large requests, and only turns the attack into
starvation, since the stranger would hold the budget. And whoever may send frames may as well delete the data. So the ports now want the cluster's random ID before anything
else, and no longer tell it to whoever connects, as both used to. This is no substitute for TLS: a caller that has the ID can still exhaust a node.

**The front-ends.** A lower limit on connections would only make them easier to use up. A connection that has never carried a good signature now goes on a list,
and beyond 2,048 the oldest is closed. Once it has, it costs one test of a flag for each request. A client with a key can still hold them all.

**Memory for bodies** was one queue for all accounts, so one account's slow uploads made the others wait. A fixed share for each wastes most of it when one account is active.
An account may now hold three times what it leaves free: alone it gets three quarters, and a newcomer finds room.

## Found on the way

To check that front-ends can read the accounts without coordinators, we froze all five for 55 s under 4,000 requests/s of `depots`. They could, but a few
cold row reads waited for the whole 52 s that were left. One part of a split had dropped an extent and made its node forget where that was, though another part on the same node still read it.
With that mended, the same run had no retry and a gap of 102 ms, on a busy machine.
