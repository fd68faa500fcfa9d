# When hundreds of routers dial one server

**Decision.** Routers connect slowly ahead of need, to every owner and to the twelve servers that would be used next. Time spent in a handshake is no
evidence against a node, and the reactions to slowness are damped when many nodes seem slow in turn. Sessions are not resumed, and each direction keeps its own connections.

## The cause

600 nodes with far too few processors had gaps of 13 to 29 s, and [we had guessed](overload-at-scale.md) at handshakes. This time we looked, with 240 nodes with TLS on two machines of 8 cores,
which is the same fifteenth of a core each. `depots` wrote its data and then offered 24,000 requests/s, several times what they could carry, with `strake chaos --faults none` beside it.
With [quick failure detection](health.md) just added, the cluster did not even get through writing the data. Each row is one run, and adds to those above it, unless it says otherwise.

| | servers declared down | failovers | the checker's longest gap |
| --- | --- | --- | --- |
| quick detection, and the old balancer | 777 | 258 | 44 s |
| [the new balancer](capacity.md) | 390 | 50 | 26 s, and the one range was never split |
| handshakes excused (40c3cab) | 3,900 | 757 | 39 s |
| connecting ahead, to reserves that changed with health | 1,400 | 249 | 52 s |
| false alarms damped, and tests of bandwidth bounded (cc9092e) | 8 | 174 | 3.4 s, in a check that ended before the full rate came |
| fixed reserves, and limping owners relieved in two racks at a time | 4 | 115 | 5.5 s |
| later work on health, without that rule of two racks; twice | 8, 8 | 33, 110 | **4.5 and 7.0 s** |
| the same with it; twice, by turns | 6, 5 | 79, 73 | 7.9 and 6.3 s |

So the promise of 10 s held in five runs of five at this size, and all the checker's other checks passed; 600 nodes were not tried. The generator itself, which was offering
three to six times what was served, saw waits of 28 to 36 s and gave up on most of its requests. The rule of two racks made no difference that we could see, and is in no commit.

The runs of the first four rows were ended before the checker had always read everything back, so only their gaps count. Handshakes were only 7 to 12% of the processors' time. They mattered as the start of three loops:

1. **Doubt dialled again.** A new owner was dialled by every router, and answered late. Each router that doubted it opened a third connection to probe it. That waited behind the others, two such
   callers had the owner declared down, and the next owner met the same. A doubter now probes over the connection that it already uses, and says nothing until the handshake is over.
2. **Probation filled the links.** We had expected that fix to be enough, and things got worse. Hundreds of nodes were on trial at once, each sent several tests of 128 KiB a second, and all of a machine's nodes shared
   one link. So more fell silent for 300 ms. Too few were silent at any one instant to count as widespread trouble. Tests now cost at most what four nodes' would, and after three silences have
   proved brief, the next must last 3 s more. Refused connections and missing heartbeats are acted on as before.
3. **Busy looked like limping.** Ten owners among 230 idle nodes are always the slowest to answer. Health now excuses much of that, but the failovers that remain are needless.

The first list of reserves held only trusted servers. In a storm it kept changing, and each node ended with 700 connections. It now ignores health; that run ended with about 280 for each node, its clients' included.
Connecting ahead was never measured by itself, so its share of the gain is not known.

## Resuming sessions

One mutual TLS handshake, with both ends' CPU, over loopback on a busy machine, twice each:

| | µs |
| --- | --- |
| TCP alone | 63, 67 |
| full, with Go's default key exchange | 1,251, 1,081 |
| resumed | 775, 1,028 |
| resumed, with X25519 alone | 648, 731 |

Go always makes a fresh key exchange when it resumes, so the saving is at most two fifths. It would apply only to a second connection to the same peer, unless all nodes shared the key to
their tickets, which is one more secret to hand out and rotate. We left it.

## One connection for both directions

It would halve the connections only between nodes that both own ranges, and most now own none or have connected long before. It would also tie a node's own calls to
the state of its port, which the `firewall` fault shows to fail separately. We did not build it. Where every server owns ranges, as with 300 TB of data, connections still grow with the cluster.
