package rest

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/wait"
)

const (
	// When there is no room for a new connection, one may be closed that has been
	// idle for idleGrace, or failing that, has been at one transfer for transferGrace.
	idleGrace     = time.Second
	transferGrace = 15 * time.Second

	sweepInterval = 50 * time.Millisecond
	sweepDivisor  = 32 // One sweep closes at most this fraction of the connections.
)

// crowd is the connections of all three services, of which there is memory for
// only so many. Beyond that, clients take turns: a newcomer waits in the kernel's
// queue, and while one does, each response ends its connection.
type crowd struct {
	limit   int
	began   time.Time
	waiting atomic.Int32
	left    wait.Signal

	mu      sync.Mutex
	members map[*conn]bool
	sweptAt time.Time
}

func newCrowd(limit int) *crowd {
	return &crowd{limit: limit, began: time.Now(), left: wait.NewSignal(), members: map[*conn]bool{}}
}

// activity is when a connection's latest request began, and whether that is over.
type activity struct {
	at   atomic.Int64 // Since crowd.began.
	busy atomic.Bool
}

// admit returns once c is a member.
func (cr *crowd) admit(c *conn) {
	for !cr.join(c) {
		cr.waiting.Add(1)
		for _, victim := range cr.sweep() {
			victim.beneath.Close()
		}
		select {
		case <-cr.left:
		case <-time.After(sweepInterval):
		}
		cr.waiting.Add(-1)
	}
}

func (cr *crowd) join(c *conn) bool {
	cr.mu.Lock()
	defer cr.mu.Unlock()
	if len(cr.members) >= cr.limit {
		return false
	}
	c.activity.at.Store(int64(time.Since(cr.began)))
	cr.members[c] = true
	return true
}

func (cr *crowd) remove(c *conn) {
	cr.mu.Lock()
	defer cr.mu.Unlock()
	delete(cr.members, c)
	cr.left.Notify()
}

// sweep picks the connections that can best be spared.
func (cr *crowd) sweep() (victims []*conn) {
	cr.mu.Lock()
	defer cr.mu.Unlock()
	if time.Since(cr.sweptAt) < sweepInterval {
		return nil
	}
	cr.sweptAt = time.Now()
	type candidate struct {
		conn *conn
		cost time.Duration // The work that would be lost. The longer a connection has idled, the less it costs.
	}
	var idle, transfers []candidate
	now := time.Since(cr.began)
	for c := range cr.members {
		busy, age := c.activity.busy.Load(), now-time.Duration(c.activity.at.Load())
		if !busy && age > idleGrace {
			idle = append(idle, candidate{c, -age})
		} else if busy && age > transferGrace {
			transfers = append(transfers, candidate{c, age})
		}
	}
	spare := idle
	// Transfers are cut only if they, and not a passing rush, are what fills the room.
	if len(idle) == 0 && len(transfers) > cr.limit/2 {
		spare = transfers
	}
	slices.SortFunc(spare, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	for _, c := range spare[:min(len(spare), 1+cr.limit/sweepDivisor)] {
		victims = append(victims, c.conn)
	}
	return victims
}
