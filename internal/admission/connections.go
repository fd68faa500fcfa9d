package admission

import (
	"cmp"
	"context"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/wait"
)

const (
	// To make room, a connection may be closed that has been anonymous or idle for grace, so that a burst
	// of honest ones is not turned away. Once that has been needed there may be an attack, with honest
	// callers queueing behind it in the kernel, and for a while a quarter of grace must do.
	grace = time.Second

	// Failing that, one may be closed that has been at a single request for transferGrace.
	transferGrace = 15 * time.Second

	// A sweep looks at every connection, so one of over sweepSize is put off in proportion.
	sweepInterval = 20 * time.Millisecond
	sweepSize     = 2048
	sweepDivisor  = 16 // One sweep closes at most this fraction of the connections.
)

// Connections bounds the open connections of a port, and apart from that the anonymous ones, which is
// what all are until they show a credential. Work on a connection cannot wait in a fair queue, since
// nobody knows whose it is until it has been read. So a newcomer is always let in, and room is made for
// it at the expense of the tenant that holds most.
type Connections struct {
	limit, anonymousLimit int
	began                 time.Time
	awaited               atomic.Pointer[time.Time] // When a newcomer came that is waiting. Nil if none is.
	heaviest              atomic.Pointer[string]    // At the last sweep.
	left                  wait.Signal
	recent                *callers

	mu                 sync.Mutex
	members            map[*Connection]bool
	anonymous          int
	latestAccount      *string // Connections share it, so that the name which every request compares stays in the caches.
	sweptAt, evictedAt time.Time
}

// Connection is one of the members of Connections.
type Connection struct {
	set    *Connections
	closer io.Closer
	tenant atomic.Pointer[string]
	since  atomic.Int64 // When it came, or its latest request began or ended.
	busy   atomic.Bool
	hash   uint32 // Of its tenant, or zero while that is Anonymous. Only the connection's own requests use it.

	graceSuspended atomic.Bool // It is waiting for the server.
}

// NewConnections makes room for limit connections, of which anonymousLimit may be anonymous.
func NewConnections(limit, anonymousLimit int) *Connections {
	s := &Connections{limit: limit, anonymousLimit: anonymousLimit, began: time.Now(), left: wait.NewSignal(), recent: new(callers), members: map[*Connection]bool{}}
	s.heaviest.Store(new(Anonymous))
	return s
}

// Admit returns once there is room for a new connection, whose Close must not block.
func (s *Connections) Admit(closer io.Closer) *Connection { return s.AdmitSince(closer, time.Now()) }

// AdmitSince is Admit for a connection that has been waiting since it came, in the kernel too. If that
// time is not known it is zero, and the connection is taken to have waited long.
func (s *Connections) AdmitSince(closer io.Closer, came time.Time) *Connection {
	c := &Connection{set: s, closer: closer}
	c.tenant.Store(new(Anonymous))
	for {
		joined, evicted := s.join(c, time.Now())
		for _, other := range evicted {
			other.closer.Close()
		}
		if joined {
			return c
		}
		since := new(came)
		if other := s.awaited.Load(); other == nil || came.Before(*other) { // Each listener has its own.
			s.awaited.Store(since)
		}
		wait.Within(context.Background(), s.left, sweepInterval)
		s.awaited.CompareAndSwap(since, nil)
	}
}

func (s *Connections) join(c *Connection, now time.Time) (joined bool, evicted []*Connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full() && now.Sub(s.sweptAt) >= sweepInterval*time.Duration(max(1, len(s.members)/sweepSize)) {
		s.sweptAt, evicted = now, s.sweep(now)
		for _, other := range evicted {
			s.evictedAt = now
			s.remove(other)
		}
	}
	if s.full() {
		return false, evicted
	}
	c.since.Store(int64(now.Sub(s.began)))
	s.members[c] = true
	s.anonymous++
	return true, evicted
}

func (s *Connections) full() bool {
	return len(s.members) >= s.limit || s.anonymous >= s.anonymousLimit
}

// sweep picks the connections that can best be spared.
func (s *Connections) sweep(now time.Time) (spare []*Connection) {
	allowed := grace
	if now.Sub(s.evictedAt) < 2*grace {
		allowed = grace / 4
	}
	var transfers []*Connection
	held, heaviest := map[string]int{}, Anonymous
	for c := range s.members {
		if c.graceSuspended.Load() {
			continue
		}
		tenant, age := c.Tenant(), now.Sub(s.began)-time.Duration(c.since.Load())
		if long := c.Busy() && age > grace && tenant != Anonymous; long { // It will not yield soon.
			if age > transferGrace {
				transfers = append(transfers, c)
			}
			continue
		}
		held[tenant]++
		if held[tenant] > held[heaviest] && s.anonymous < s.anonymousLimit {
			heaviest = tenant
		}
		if tenant == Anonymous && age > allowed || !c.Busy() && age > grace {
			spare = append(spare, c)
		}
	}
	s.heaviest.Store(&heaviest)
	spare = slices.DeleteFunc(spare, func(c *Connection) bool { return c.Tenant() != heaviest && c.Tenant() != Anonymous })
	// Transfers are cut only if they, and not a passing rush, are what fills the room.
	if len(spare) == 0 && len(transfers) > s.limit/2 {
		spare = transfers
	}
	slices.SortFunc(spare, func(a, b *Connection) int { return cmp.Compare(a.since.Load(), b.since.Load()) })
	return spare[:min(len(spare), 1+len(s.members)/sweepDivisor)]
}

func (s *Connections) remove(c *Connection) {
	if s.members[c] && c.Tenant() == Anonymous {
		s.anonymous--
	}
	delete(s.members, c)
}

// Leave stops counting the connection, which will then never be closed to make room. It may be called again.
func (c *Connection) Leave() {
	c.set.mu.Lock()
	defer c.set.mu.Unlock()
	c.set.remove(c)
	c.set.left.Notify()
}

// Identify notes the account whose credential the connection has just carried.
func (c *Connection) Identify(account string) {
	if c.Tenant() == account {
		return
	}
	c.set.mu.Lock()
	defer c.set.mu.Unlock()
	if c.set.members[c] && c.Tenant() == Anonymous {
		c.set.anonymous--
		c.set.left.Notify()
	}
	if c.set.latestAccount == nil || *c.set.latestAccount != account {
		c.set.latestAccount = new(strings.Clone(account))
	}
	c.tenant.Store(c.set.latestAccount)
	c.hash = crc32.ChecksumIEEE([]byte(*c.set.latestAccount)) | 1
}

// SuspendGrace stops the connection's grace from running until resume, while it is the server that keeps it
// waiting. Otherwise a backlog would have connections closed just after their handshakes were paid for.
func (c *Connection) SuspendGrace() (resume func()) {
	began := time.Now()
	c.graceSuspended.Store(true)
	return func() {
		c.since.Add(int64(time.Since(began)))
		c.graceSuspended.Store(false)
	}
}

// Tenant is the account that was last identified, or Anonymous.
func (c *Connection) Tenant() string { return *c.tenant.Load() }

// Begin marks the connection as busy with a request, until End.
func (c *Connection) Begin(now time.Time) {
	c.since.Store(int64(now.Sub(c.set.began)))
	c.busy.Store(true)
}

// End follows Begin, once the response has gone. It reports whether the connection is an account's that makes few of the requests.
// Its grace begins now, however long the request took: its client is likeliest to send the next one at once.
func (c *Connection) End(now time.Time) (light bool) {
	c.since.Store(int64(now.Sub(c.set.began)))
	c.busy.Store(false)
	return c.set.recent.note(c.hash) && c.hash != 0
}

// Busy reports whether the connection is between Begin and End.
func (c *Connection) Busy() bool { return c.busy.Load() }

// MustYield reports whether the connection should end with the response in hand, so that clients take turns. Each that
// does comes back as a newcomer, at twice the cost of a small request. So the longer newcomers wait, the more of them do.
// One whose request was refused always does, since it would be closed as idle while its client pauses.
func (c *Connection) MustYield(refused bool) bool {
	since := c.set.awaited.Load()
	return since != nil && (c.Tenant() == Anonymous || c.Tenant() == *c.set.heaviest.Load() && (refused || rand.N(MaxWait) < time.Since(*since)))
}
