package router

import (
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// A reading is replaced in the background once a write finds it older than refreshClockAfter.
// Beyond maxClockAge the allowance for drift would take too much of an attempt's life.
const (
	refreshClockAfter = 10 * time.Second
	maxClockAge       = 30 * time.Second
)

// ownerClock is what a router knows of one server's clock, in which it states the deadlines of writes.
type ownerClock struct {
	peer   *rpc.Peer
	latest atomic.Pointer[reading]

	mu       sync.Mutex
	fetching *clockFetch
}

type reading struct {
	partition.ClockReading
	received time.Time
}

// clockFetch is one call of partition.ReadClock, which all who need it share.
type clockFetch struct {
	done chan struct{}
	err  error
}

func (r *Router) clockOf(peer *rpc.Peer) *ownerClock {
	clock, ok := r.clocks.Load(peer)
	if !ok {
		clock, _ = r.clocks.LoadOrStore(peer, &ownerClock{peer: peer})
	}
	return clock.(*ownerClock)
}

// read returns a recent reading, and the time now. It never fails with rpc.Unknown.
func (c *ownerClock) read(e *execution, route *route) (*reading, time.Time, error) {
	if latest, now := c.latest.Load(), time.Now(); latest != nil && now.Sub(latest.received) < maxClockAge {
		if now.Sub(latest.received) > refreshClockAfter {
			c.refresh()
		}
		return latest, now, nil
	}
	fetch, err := c.refresh(), errTimedOut
	select {
	case <-fetch.done:
		err = fetch.err
	case <-route.superseded:
		err = errSuperseded
	case <-e.expired:
	case <-e.ctx.Done():
	}
	if err != nil {
		return nil, time.Time{}, rpc.Errorf(rpc.Unavailable, "reading the owner's clock: %v", err)
	}
	return c.latest.Load(), time.Now(), nil
}

// refresh asks for a new reading, unless one is on its way.
func (c *ownerClock) refresh() *clockFetch {
	c.mu.Lock()
	if fetch := c.fetching; fetch != nil {
		c.mu.Unlock()
		return fetch
	}
	fetch := &clockFetch{done: make(chan struct{})}
	c.fetching = fetch
	c.mu.Unlock()

	c.peer.Send(rpc.Method(partition.ReadClock), nil, nil, func(reply rpc.Reply, err error) {
		fresh := &reading{received: time.Now()}
		if err == nil {
			err = wire.Unmarshal(reply.Body, &fresh.ClockReading)
		}
		if err == nil {
			c.latest.Store(fresh)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.fetching, fetch.err = nil, err
		close(fetch.done)
	})
	return fetch
}
