# small-quorum: nobody led while the quorum needed a leader that lost large packets, nor for 99 s after that ended

## How it showed

On real processes, one coordinator of three was killed. The leader's machine then lost the packets of over 1,400 bytes that it sent, with a split at a key of 900 bytes in its Raft log.
Nobody led for as long as that lasted. The range stayed closed, nothing failed over, and `strake status` said that no coordinator led. With no large entry in the log, the lead passed in 2 s.

When the link was mended after 120 s, the range stayed closed for 99 s more. No write was lost.

## Cause

The other member cannot be sent the end of the log, and cannot win an election without it.

Raft has one writer for each stream to a member. It had filled its socket, and was waiting in a write. The member dropped that stream after 5 s and dialled again, but the writer takes a new connection only between writes.
So it waited for TCP to send again, which by then it did only every two minutes. Each new connection was held open meanwhile. Etcd's own listener gives each write a deadline, and ours did not.
Any fault that fills such a socket would do the same, and not only this one.

## Fix

A write on the Raft port fails if the socket takes no further 16 KiB of it for 5 s. In the same case the range then took writes 1.4 s after the link was mended. Each figure is of one run, at load averages of 120 and 29.

On Linux the Raft port also asks for segments of 1,220 bytes, which binds both ends, so no packet has over 1,280. The end of the log then gets through, and the leader hands over as any with bad links does.
In the same case, with the fault left in place, the lead passed in 2 s and the longest gap was 2.1 s, through two splits and a failover (one run).

Its sockets there keep only about 16 KiB unsent. A full socket takes more only once a third of it has gone, so a stream that was merely very slow had been dropped too.

## Tests

`TestAWriteToAMemberEndsOnlyIfItGetsNowhere` failed before. No lasting test has TCP back off, since injected faults drop no real packets.
`TestRaftSendsOnlySmallPackets` and `TestLittleWaitsInTheSocketOfASlowStream` failed before too. They ask the kernel about a connection, and neither loses a packet or shapes a link.

## Cost

A stream that takes nothing for 5 s is dropped, and what was on its way is sent again. Its reader already gave it up after as long.
Raft sends a fifth more packets for a long message, and seven times as many where there are jumbo frames. That was not measured.

## Tried and failed

A deadline for each write, as etcd has it, undid the one by which a revoked member's stream is cut. `TestARevokedCertificateLosesItsOpenRaftConnections` showed that. A timer closes the connection instead.

## Left

Segments have since been cut to 536 bytes, so that packets have the 576 that every host of IPv4 must take. A long message then needs 2.3 times as many, which was not timed.

Off Linux, or if the link loses even those, nobody leads while the fault lasts. The entry must reach the other member, since the leader cannot know that the dead one lacks it.
`TestTwoMembersOfThreeCommitThoughTheLeaderLosesLargePackets` shows that, and is expected to fail: its injected fault holds up each long message, however small its packets would be.

Writing 1,200 bytes at a time on the Raft port, which would need no socket option, was tried. The test still showed the bug in two runs of two. That is because the injected fault judges each write of the HTTP handler, above the connection.
Cutting the writes up there would pass the test and mend nothing, since a kernel joins small writes again. Nor can the pair drop the entry and go on: the dead member may have it, so it may have been committed.

The test's steps were also run with the kernel dropping the leader's Raft packets by their length, once for each case:

| segments, bytes | the link loses packets of over | the large change |
| --- | --- | --- |
| 536, as now | 1,400 or 576 bytes | commits within 22 ms |
| 536, as now | 400 bytes | does not commit |
| 88, the least that Linux allows | 400 or 128 bytes | commits within 3 ms |

Segments of 88 bytes were not kept. Every cluster would send about seven times as many packets for a long message, for the sake of a link that loses even those of 576 bytes. The marked test would still fail, since its fault ignores the size of segments.

Nothing further was tried, since no way is known to commit an entry that cannot reach a quorum. The mark excuses only the want of a leader while the fault lasts, and the change must commit once it has ended.

Off Linux a very slow stream is still dropped, as by etcd's own listener.

## Attempts to break it

A reader that takes 7.5 s over one write keeps its stream, which is a case of the test.

Before the sockets kept so little, one long write was sent with TLS over a link that the kernel shaped, for 20 s, once for each case. It went on at 1 Mbit/s, and at 10 Mbit/s after the link had been wide.
It was cut at 128 kbit/s after 10 s, and at 1 Mbit/s after 5 s if the link had been wide and the socket had grown. A new connection has a small socket again. Whether a member can catch up at 128 kbit/s was not tried.

With TLS, a member was paused for 18 s while 1,500 ranges were made. It was woken as the other follower was killed, and the next commit took 0.07 s (one run).

By reading alone: a snapshot is the body of a request, so its sender does not write through this listener. No deadline is touched, so those of a revocation and of the open paths still hold.

Somebody else then wrote without end through the Raft port's listener, without TLS, over a relay of packets. Each case was run once, and nothing broke:

| The link | Before | Now |
|---|---|---|
| loses packets of over 1,280 bytes, with IPv4 and IPv6, in each direction | nothing passes | 30 MB/s or more |
| has a round trip of 100 ms | 19 to 20 MB/s | 16 to 20 MB/s |
| loses 5% or 15% of its packets | goes on for 12 s | goes on for 12 s |
| carries 128 kbit/s | is cut after 7 s | goes on for 15 s |

At 50 Mbit/s, a member that was far behind caught up, and the tests of revoked keys passed with TLS. A kernel that refuses the options was not tried: by reading, the port is then as it was.
