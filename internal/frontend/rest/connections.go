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

// connections bounds the open connections of all three services, since there is memory for only so
// many. At the limit, clients take turns. A new one waits in the kernel's queue, and room is made
// for it in two ways: a sweep closes idle connections, and each response to a stranger or to the
// account with most connections ends its own.
type connections struct {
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

func newConnections(limit int) *connections {
	cs := &connections{
		limit: limit, strangers: lobby.New(min(limit*3/4, maxStrangers)),
		began: time.Now(), left: wait.NewSignal(), members: map[*conn]bool{},
	}
	cs.busiest.Store(new(""))
	return cs
}

// activity is when a connection's latest request began, and whether that is over.
type activity struct {
	at   atomic.Int64 // Since connections.began.
	busy atomic.Bool
}

// admit returns once there is room for c. It starts in the lobby, as a stranger.
func (cs *connections) admit(c *conn) {
	cs.strangers.MakeRoom()
	defer cs.strangers.Enter(&c.lobbyPlace, c.out.Conn)
	for !cs.join(c) {
		cs.waiting.Add(1)
		for _, victim := range cs.sweep() {
			victim.out.Close()
		}
		if *cs.busiest.Load() == "" {
			cs.strangers.Evict()
		}
		select {
		case <-cs.left:
		case <-time.After(sweepInterval):
		}
		cs.waiting.Add(-1)
	}
}

// leaveLobby keeps a stranger's connection from being closed while its request is answered.
func (cs *connections) leaveLobby(c *conn) {
	if c.owner() == "" {
		cs.strangers.Leave(&c.lobbyPlace)
	}
}

// returnToLobby undoes leaveLobby, unless that request has shown whose connection it is.
func (cs *connections) returnToLobby(c *conn) {
	if c.owner() == "" {
		cs.strangers.Enter(&c.lobbyPlace, c.out.Conn)
	}
}

// mustYield reports whether c should end with the response in hand.
func (cs *connections) mustYield(c *conn) bool {
	return cs.waiting.Load() > 0 && (c.owner() == "" || c.owner() == *cs.busiest.Load())
}

func (cs *connections) join(c *conn) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if len(cs.members) >= cs.limit {
		return false
	}
	c.activity.at.Store(int64(time.Since(cs.began)))
	cs.members[c] = true
	return true
}

func (cs *connections) remove(c *conn) {
	cs.strangers.Leave(&c.lobbyPlace)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.members, c)
	cs.left.Notify()
}

// sweep picks the connections that can best be spared.
func (cs *connections) sweep() (victims []*conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if time.Since(cs.sweptAt) < sweepInterval {
		return nil
	}
	cs.sweptAt = time.Now()
	type candidate struct {
		conn *conn
		cost time.Duration // The work that would be lost. The longer a connection has idled, the less it costs.
	}
	var idle, transfers []candidate
	now := time.Since(cs.began)
	held, busiest := map[string]int{}, ""
	for c := range cs.members {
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
	cs.busiest.Store(&busiest)
	spare := slices.DeleteFunc(idle, func(c candidate) bool { return c.conn.owner() != busiest && c.conn.owner() != "" })
	// Transfers are cut only if they, and not a passing rush, are what fills the room.
	if len(spare) == 0 && len(transfers) > cs.limit/2 {
		spare = transfers
	}
	slices.SortFunc(spare, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	for _, c := range spare[:min(len(spare), 1+cs.limit/sweepDivisor)] {
		victims = append(victims, c.conn)
	}
	return victims
}
