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
	latest atomic.Pointer[reading]

	mu       sync.Mutex
	fetching *clockFetch
}

type reading struct {
	partition.ClockReading
	received time.Time
	margin   time.Duration // How long before it is given up on a client's write must be dead.
}

// clockFetch is one call of partition.ReadClock, which all who need it share.
type clockFetch struct {
	way  *way
	done chan struct{}
	err  error
}

// readClock returns a recent reading of the owner's clock. It never fails with rpc.Unknown.
func (r *Router) readClock(e *execution) (*reading, error) {
	l := e.route.link
	if latest := l.clock.latest.Load(); latest != nil && e.now.Sub(latest.received) < maxClockAge {
		if e.now.Sub(latest.received) > refreshClockAfter {
			r.refreshClock(l)
		}
		return latest, nil
	}
	e.loopHandle.Leave()
	defer e.readTime()
	defer r.probeLinkIfSlow(l).Stop()
	fetch, err := r.refreshClock(l), errTimedOut
	select {
	case <-fetch.done:
		if err = fetch.err; err != nil {
			r.probeLink(l)
		}
	case <-fetch.way.abandoned:
		err = errForwarded
	case <-e.route.superseded:
		err = errSuperseded
	case <-e.expired:
	case <-e.ctx.Done():
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "reading the owner's clock: %v", err)
	}
	return l.clock.latest.Load(), nil
}

// refreshClock asks for a new reading, unless one is coming by the link's present way.
func (r *Router) refreshClock(l *link) *clockFetch {
	c, w := &l.clock, l.way.Load()
	c.mu.Lock()
	if fetch := c.fetching; fetch != nil && fetch.way == w {
		c.mu.Unlock()
		return fetch
	}
	fetch := &clockFetch{way: w, done: make(chan struct{})}
	c.fetching = fetch
	c.mu.Unlock()

	w.send(rpc.Method(partition.ReadClock), 0, nil, nil, func(reply rpc.Reply, err error) {
		var report partition.ClockReport
		received := time.Now()
		if err == nil {
			err = wire.Unmarshal(reply.Body, &report)
		}
		if err == nil {
			c.latest.Store(&reading{report.Reading, received, unseenPause + report.ReplicaRoundTrip})
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		fetch.err = err
		if c.fetching == fetch {
			c.fetching = nil
		}
		close(fetch.done)
	})
	return fetch
}
