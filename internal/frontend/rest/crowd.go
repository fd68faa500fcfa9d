package rest

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/lobby"
	"strake/internal/wait"
)

const (
	// When there is no room for a new connection, one may be closed that has been
	// idle for idleGrace, or failing that, has been at one transfer for transferGrace.
	idleGrace     = time.Second
	transferGrace = 15 * time.Second

	maxStrangers = 2048

	sweepInterval = 50 * time.Millisecond
	sweepDivisor  = 32 // One sweep closes at most this fraction of the connections.
)

// crowd is the connections of all three services, of which there is memory for
// only so many. Beyond that, clients take turns: a newcomer waits in the kernel's
// queue, and while one does, each response to the busiest account ends its connection.
type crowd struct {
	limit     int
	strangers *lobby.Lobby           // Those that have never carried a valid signature, and are not being answered.
	busiest   atomic.Pointer[string] // At the last sweep.
	began     time.Time
	waiting   atomic.Int32
	left      wait.Signal

	mu      sync.Mutex
	members map[*conn]bool
	sweptAt time.Time
}

func newCrowd(limit int) *crowd {
	cr := &crowd{
		limit: limit, strangers: lobby.New(min(limit*3/4, maxStrangers)),
		began: time.Now(), left: wait.NewSignal(), members: map[*conn]bool{},
	}
	cr.busiest.Store(new(""))
	return cr
}

// activity is when a connection's latest request began, and whether that is over.
type activity struct {
	at   atomic.Int64 // Since crowd.began.
	busy atomic.Bool
}

// admit returns once c is a member, and a stranger.
func (cr *crowd) admit(c *conn) {
	cr.strangers.MakeRoom()
	defer cr.strangers.Enter(&c.standing, c.out.Conn)
	for !cr.join(c) {
		cr.waiting.Add(1)
		for _, victim := range cr.sweep() {
			victim.out.Close()
		}
		if *cr.busiest.Load() == "" {
			cr.strangers.Evict()
		}
		select {
		case <-cr.left:
		case <-time.After(sweepInterval):
		}
		cr.waiting.Add(-1)
	}
}

// mustYield reports whether c should end with the response in hand.
func (cr *crowd) mustYield(c *conn) bool {
	return cr.waiting.Load() > 0 && (c.owner() == "" || c.owner() == *cr.busiest.Load())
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
	cr.strangers.Leave(&c.standing)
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
	held, busiest := map[string]int{}, ""
	for c := range cr.members {
		busy, age := c.activity.busy.Load(), now-time.Duration(c.activity.at.Load())
		if !busy && age > idleGrace {
			idle = append(idle, candidate{c, -age})
		} else if busy && age > transferGrace {
			transfers = append(transfers, candidate{c, age})
		}
		if !busy || age <= idleGrace { // A long request will not yield soon.
			owner := c.owner()
			if held[owner]++; held[owner] > held[busiest] {
				busiest = owner
			}
		}
	}
	cr.busiest.Store(&busiest)
	spare := slices.DeleteFunc(idle, func(c candidate) bool { return c.conn.owner() != busiest && c.conn.owner() != "" })
	// Transfers are cut only if they, and not a passing rush, are what fills the room.
	if len(spare) == 0 && len(transfers) > cr.limit/2 {
		spare = transfers
	}
	slices.SortFunc(spare, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	for _, c := range spare[:min(len(spare), 1+cr.limit/sweepDivisor)] {
		victims = append(victims, c.conn)
	}
	return victims
}
