package client

import (
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// maxReadingAge bounds how long before a lease a witness's clock may have been read. That keeps
	// the allowance for drift small, and a pause of the witness that is long past does not count.
	maxReadingAge = time.Second
	driftDivisor  = 100
)

// witness is a node in another rack, by whose clock leases are timed as well. Every clock of a
// virtual machine may stand still while it is paused, and then nothing in it can tell that a lease has ended.
//
// A witness is not asked whether it has been fenced, since a takeover need not have reached it.
// All of a client's logs share one call to it at a time.
type witness struct {
	client *Client
	peer   *rpc.Peer
	latest atomic.Pointer[reading]

	mu     sync.Mutex
	asking bool
	next   *question // It is sent when the one before has ended. Nil if nobody waits for it.
}

// reading is a time that a witness's clock had reached when ours said received.
type reading struct {
	stream.ClockReading
	received time.Duration // As Client.uptime.
}

// readings has the latest reading, or nil, from each replica of an extent.
type readings [stream.Replicas]*reading

// question is one call of stream.ReadClock.
type question struct {
	done   chan struct{}
	answer *reading // Nil if it failed.
}

// witnessOn returns nil for a node in this rack, which may be paused along with this one.
func (c *Client) witnessOn(node coordinator.Member) *witness {
	if node.Rack == c.config.Self.Rack || node.ID == c.config.Self.ID {
		return nil
	}
	w, ok := c.witnesses.Load(node)
	if !ok {
		w, _ = c.witnesses.LoadOrStore(node, &witness{client: c, peer: node.Peer(c.config.Endpoint)})
	}
	return w.(*witness)
}

// ask returns a question that had not been sent before the call.
func (w *witness) ask() *question {
	w.mu.Lock()
	if w.next == nil {
		w.next = &question{done: make(chan struct{})}
	}
	q, idle := w.next, !w.asking
	w.asking = true
	w.mu.Unlock()
	if idle {
		w.sendNext()
	}
	return q
}

func (w *witness) sendNext() {
	w.mu.Lock()
	q := w.next
	w.next, w.asking = nil, q != nil
	w.mu.Unlock()
	if q == nil {
		return
	}
	w.peer.Send(stream.ReadClock, nil, nil, func(reply rpc.Reply, err error) {
		if clock, malformed := stream.ParseClockReading(reply.Body); err == nil && malformed == nil {
			q.answer = &reading{clock, w.client.uptime()}
			w.latest.Store(q.answer)
		}
		close(q.done)
		go w.sendNext() // This may be the connection's reader, or a Send that has failed at once.
	})
}

// readings must be taken before a lease is asked for. A later one could follow a pause, and hide it.
func (l *location) readings() (before readings) {
	for i, replica := range l.replicas {
		if replica.witness != nil {
			before[i] = replica.witness.latest.Load()
		}
	}
	return before
}

// times reports whether a reading is recent enough to time the grant by.
func (r *reading) times(g *grant) bool { return r != nil && g.askedAt-r.received <= maxReadingAge }

// lastsAt reports whether the grant still ran when a witness's clock said now. If our clock has stood
// still since it said before, the witness's has gone further than ours, and the grant ends that much sooner.
func (g *grant) lastsAt(before, now *reading) bool {
	allowed := g.expiry - before.received - (g.askedAt-before.received).Abs()/driftDivisor
	return now != nil && now.Boot == before.Boot && now.Uptime-before.Uptime < allowed
}

// witnessed reports whether the lease still ran, by a clock in another rack, at some instant after
// the call. It goes by the first of two to answer, so one slow replica holds up no read.
func (l *Log) witnessed() bool {
	leased := l.Leased()
	l.mu.Lock()
	g, e := l.latestGrantLocked()
	l.mu.Unlock()
	if e == nil {
		return false
	}
	var questions [stream.Replicas]*question
	var done [stream.Replicas]chan struct{}
	for i, replica := range e.replicas {
		if replica.witness != nil { // It is asked even if that can serve only the next lease.
			if q := replica.witness.ask(); leased && g.before[i].times(&g) {
				questions[i], done[i] = q, q.done
			}
		}
	}
	patience := time.NewTimer(delaysForSeveral * l.set.client.vouchTime.hedgeDelay())
	defer patience.Stop()
	for done != [stream.Replicas]chan struct{}{} {
		var i int
		select {
		case <-done[0]:
		case <-done[1]:
			i = 1
		case <-done[2]:
			i = 2
		case <-patience.C:
			return false
		}
		if done[i] = nil; questions[i].answer != nil {
			return g.lastsAt(g.before[i], questions[i].answer)
		}
	}
	return false
}
