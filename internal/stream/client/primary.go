package client

import (
	"hash/maphash"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

var primarySeed = maphash.MakeSeed()

// primary is this node if it is a replica. Otherwise it is the same node for
// every extent of one crew, so that a round is still one write.
func (l *location) primary() (best int) {
	for i, r := range l.replicas {
		if r.peer.Local() {
			return i
		}
		if maphash.String(primarySeed, r.node) > maphash.String(primarySeed, l.replicas[best].node) {
			best = i
		}
	}
	return best
}

// relay sends an append through the primary. It calls answered for every replica
// once all have it, or else for the one to blame.
func (l *location) relay(method rpc.Method, header, blocks []byte, answered func(replica int, lag time.Duration, err error)) {
	primary := l.primary()
	head := make([]byte, 0, 64)
	for place := 1; place < stream.Replicas; place++ {
		head = wire.AppendBytes(head, l.replicas[(primary+place)%stream.Replicas].peer.Addr())
	}
	l.replicas[primary].peer.Send(method, append(head, header...), blocks, func(reply rpc.Reply, err error) {
		switch b := reply.Body; {
		case err != nil:
			answered(primary, 0, err)
		case b[1] != 0:
			answered((primary+int(b[0]))%stream.Replicas, 0, &rpc.Error{Code: rpc.Code(b[1]), Message: string(b[2:])})
		default:
			last, lag := primary+int(b[0]), wire.NewReader(b[2:])
			answered((last+1)%stream.Replicas, 0, nil)
			answered((last+2)%stream.Replicas, 0, nil)
			answered(last%stream.Replicas, time.Duration(lag.Uint()), nil)
		}
	})
}
