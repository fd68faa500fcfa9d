package extent

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const maxStrikes = 5

// relayed is an append for which this node is the primary. The writer sees only
// the primary, so it is the primary that must notice a late replica.
type relayed struct {
	call     rpc.Call
	began    time.Time
	patience func(others time.Duration) time.Duration
	strikes  *atomic.Int32 // Late appends in a row. Each doubles the patience, or a slow replica with no substitute would stop all writes.

	mu       sync.Mutex
	answered [stream.Replicas]bool
	answers  int
	secondAt time.Time
	late     *time.Timer
	over     bool
}

func (n *Node) registerVariants() {
	endpoint := n.config.Endpoint
	if stream.ViaPrimary {
		endpoint.Handle(stream.Relay, n.relay(stream.Append, func(time.Duration) time.Duration { return 150 * time.Millisecond }))
		endpoint.Handle(stream.RelayBulk, n.relay(stream.AppendBulk, func(others time.Duration) time.Duration { return others + 250*time.Millisecond }))
	}
	if stream.CheckReads {
		endpoint.Handle(stream.Check, n.checkWritable)
	}
}

// relay forwards an append before it starts on its own copy, so the three syncs overlap.
func (n *Node) relay(method rpc.Method, patience func(time.Duration) time.Duration) rpc.Handler {
	var strikes atomic.Int32
	return func(call rpc.Call, body []byte) {
		r := wire.NewReader(call.Keep(body))
		secondaries := [...][]byte{r.Bytes(), r.Bytes()}
		request := r.Rest()
		if r.Err() != nil {
			call.Fail(rpc.Errorf(rpc.Invalid, "malformed relay"))
			return
		}
		a := &relayed{call: call, began: time.Now(), patience: patience, strikes: &strikes}
		for i, addr := range secondaries {
			n.config.Endpoint.Peer(string(addr)).Send(method, nil, request, func(_ rpc.Reply, err error) { a.note(i+1, err) })
		}
		n.append(rpc.Callback(func(_ rpc.Reply, err error) { a.note(0, err) }), request)
	}
}

func (a *relayed) note(place int, err error) {
	a.mu.Lock()
	a.answered[place] = true
	if a.answers++; a.answers == stream.Replicas-1 {
		last := slices.Index(a.answered[:], false)
		a.secondAt = time.Now()
		a.late = time.AfterFunc(a.patience(a.secondAt.Sub(a.began))<<min(a.strikes.Load(), maxStrikes), func() {
			a.strikes.Add(1)
			a.note(last, rpc.Errorf(rpc.Unknown, "too slow"))
		})
	} else if a.late != nil {
		a.late.Stop()
	}
	ends := !a.over && (err != nil || a.answers == stream.Replicas)
	a.over = a.over || ends
	a.mu.Unlock()
	if ends && err != nil {
		a.call.Reply(append([]byte{byte(place), byte(rpc.CodeOf(err))}, err.Error()...))
	} else if ends {
		lag := time.Since(a.secondAt)
		if lag < a.patience(0) {
			a.strikes.Store(0)
		}
		a.call.Recycle()
		a.call.Reply(wire.AppendUint(append(make([]byte, 0, 8), byte(place), 0), uint64(lag)))
	}
}
