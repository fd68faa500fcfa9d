# revocation: a dead node could not be removed, and what had been revoked went on working

## How it showed

**Nodes.** Once the leader had changed, `strake node remove` of a dead node failed, though the verdict turned healthy. The node was never shut out,
and served again when it was started. One that had been added and never started could not be removed either. After a removal that did
succeed, the node's certificate was still served on connections that had not yet greeted, and on any connection to a Raft port.

## Cause

**Nodes.** A new partition manager knows only the servers that own ranges or send heartbeats, and refused to drain any other. The command asked the stream
manager about nodes of which it had no record. Certificates were checked at the handshake, and once more for the callers that had greeted when the roster changed.

## Fix

**Nodes.** The partition manager records the drain of a server that it has not heard, so that it gets no range if it returns. The command asks the stream manager
only about nodes that it knows. An endpoint checks each connection again once it has been greeted, and also breaks those that it dialled itself.
The Raft port checks at every request, and cuts short the requests in hand, which is what its streams are.

## Tests

**Nodes.** `TestAServerThatDiedUnderAnEarlierLeaderCanBeDrained`, `TestHangUpMissesNoConnection`, `TestARevokedCertificateLosesItsOpenRaftConnections`,
and `TestNodesThatTheLeaderNeverHeardAreRemoved` in `test/operations`.

## Cost

**Nodes.** A goroutine for each request in hand at a Raft port.

## Tried and failed

Nothing.

## Left

**Nodes.** Clients know nothing of revocations, and trust a removed node's certificate until it expires. By reading, etcd does too when it dials:
that matters only to somebody who has such a key, and can also answer at a coordinator's Raft address.
