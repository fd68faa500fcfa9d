# One live format in the lower layers

Nodes no longer serve at formats 6 and 7. This entry is about the RPC layer, the streams, the partitions and the front-end's wrappers.

## The problem

Format 6 had no clock in its frames and no grants in its answers. So that a cluster could run at it beside the previous release, each layer had a second way
to find pauses and to pace requests: clock pings, witnesses whose monotonic clocks an owner compared with its own, dated reads, a router that compared
the cluster's time between owners, a wrapper round every handler, and credit that was guessed from an answer's delay. One row read passed about fifteen checks for them.
The request path was about to be redesigned, and every design would have had to carry both ways.

Removing them took out 1,100 lines of code and 1,250 of tests. No speed is claimed for it, since the checks were atomic loads.

## What the names did not say

Three things looked like format 6's, and were in use at format 8.

| what | why it stays |
| --- | --- |
| The router's hold on an owner's refusal, in `credit_format6.go` | We deleted it, on the guess that every refusal now has a grant. A test of a crowd then sent a refusing owner 5,000 requests a second, where it allows 200. A large body that asks for its turn, a range that is opening and a full link are all refused in ways that no window paces. It is now `router/refusals.go`. |
| The router's watch on its wall clock, in `pauses_format6.go` | If every machine is paused, only wall clocks show it. It must also be looked at while the router is idle, or a step would age a write that came long afterwards. |
| The rivals of a recovery, in `rivals_format6.go` | A mirror that was written at format 6 may still be what a rebuild reads. It is now `mirror/rivals.go`. |

## A node of 0.8.0 that has just started

It takes its format from its label, or from `node.toml` if its disk is empty, and that file may say 6 for ever. So for a moment a node of 0.8.0 can speak format 6 in a cluster of format 8.
The first frame with a clock raises it to 7, and all that it sends at 7 it also sends at 8. What matters is therefore what it can send before its first answer.

- **It sends no clock, but a ping with the clock as its body.** A clock is also how a receiver tells a node from a command, and only nodes are checked for following the same recovery.
  Ignoring the ping would have been simplest. The node would then have passed for a command, escaped that check, and got no clock in its answers. One line still recognises it.
- **A request that began by then reports no demand,** and a read is sent without stamps. So are all the requests of a command of 0.8.0 whose `cluster.json` is stale.
  An owner serves those without credit, as it did at format 8.
- **It cannot yet own a range or lead,** since both take an answer first. So the procedures for witnesses, for an owner's own last commit and for the old way to acquire a set could go.

We tried it on a cluster that was founded at format 6 and finalized by 0.8.0. Four nodes ran the new build and two 0.8.0. A seventh came back under load with 0.8.0 and its disk of format 6.
Three runs of the benchmark, two of them by 0.8.0, had no failed or wrong answer, and a command of 0.8.0 with a stale `cluster.json` created and listed accounts.

## Tests

A fifth of the simulation's runs began at format 6. They now begin at the format before the newest, and hear of the next in the middle of the storm, with the same seeds.
They also gained what format 6 had to leave out: the outbox, revocations, and pauses that stop a machine's clocks.
The surge without grants went, with the tests of witnesses. Two tests of large writes and clock readings had been written for format 6 but covered live code, and were rewritten for the deadline clock.
