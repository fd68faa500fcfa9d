package server

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	// No one key or tenant may take the room that the others need, even for a moment.
	maxJobs       = 10_240
	maxTenantJobs = 8192
	maxKeyJobs    = 4096

	// A key that keeps more than sustainedKeyJobs in hand for throttleAfter is sending
	// more than the server can carry. Fewer are clients that wait their turn, and a
	// shorter backlog is a handover or a log that is changing extents.
	sustainedKeyJobs = 1280
	throttleAfter    = 500 * time.Millisecond
	throttleFor      = 2 * time.Second // Since it was last refused.

	// Requests beyond smallRequestBytes leave a part of the memory to the others.
	smallRequestBytes   = 64 << 10
	smallRequestDivisor = 4

	// A light tenant, one that holds a small part of the memory, may overdraw it, so
	// that one who has taken it all keeps out nobody else.
	lightTenantDivisor = 16
	overdraftDivisor   = 4

	// Large requests, however many tenants send them, leave the overdraft to small
	// ones, and anyone's small ones may have this part of it.
	smallReserveDivisor = 2 * overdraftDivisor

	keyBuckets, tenantBuckets = 1024, 64
)

var (
	errOverloaded = rpc.Errorf(rpc.Busy, "the server has too many requests in hand")
	errThrottled  = rpc.Errorf(rpc.Busy, "this partition key or account is sending more than its server can carry")

	// errNoRoom has the router send the request again: a few dozen uploads are no overload.
	errNoRoom = rpc.Errorf(rpc.Unavailable, "the server has too many large requests in hand")
)

// flow is who a request is from: a bucket of partition keys, one of tenants, and one
// of ranges.
type flow struct {
	key, tenant uint16
	inRange     uint8
}

func flowOf(key []byte) flow {
	return flow{
		key:    uint16(xxhash.Sum64(keys.Boundary(key)) % keyBuckets),
		tenant: uint16(xxhash.Sum64(keys.Tenant(key)) % tenantBuckets),
	}
}

// gate bounds the work that a server has in hand, and sheds the heaviest key or
// tenant first. It judges by backlogs, whatever their cause, and never by rates:
// so what it refuses could only have waited, and the server is never left idle.
type gate struct {
	maxBytes int64

	mu         sync.Mutex
	jobs       int
	bytes      int64
	smallBytes int64 // Those of small requests.
	keys       [keyBuckets]keyBacklog
	tenants    [tenantBuckets]struct{ jobs, bytes int }
}

// keyBacklog is the jobs of one bucket of keys.
type keyBacklog struct {
	jobs           int
	shortAt        time.Duration // When a job last found it short.
	throttledUntil time.Duration
}

// pass is what a job hands back when it leaves.
type pass struct {
	flow
	bytes int
}

func (g *gate) enter(key []byte, size int, now time.Duration) (pass, error) {
	p := pass{flowOf(key), size}
	g.mu.Lock()
	defer g.mu.Unlock()
	// A lone request is let in whatever its size, or it never could be.
	switch held := g.bytes + int64(size); {
	case !g.keys[p.key].admits(now) || g.tenants[p.tenant].jobs >= maxTenantJobs:
		return pass{}, errThrottled
	case g.jobs >= maxJobs:
		return pass{}, errOverloaded
	case held <= g.maxBytes+g.maxBytes/overdraftDivisor && g.mayOverdraw(p):
		// It is let in, on the overdraft if need be.
	case g.jobs > 0 && size > smallRequestBytes && held > g.maxBytes-g.maxBytes/smallRequestDivisor:
		return pass{}, errNoRoom
	case g.jobs > 0 && held > g.maxBytes:
		return pass{}, errOverloaded
	}
	g.count(p, +1)
	return p, nil
}

func (g *gate) mayOverdraw(p pass) bool {
	light := int64(g.tenants[p.tenant].bytes) < g.maxBytes/lightTenantDivisor
	if p.bytes > smallRequestBytes {
		return light && g.bytes-g.smallBytes+int64(p.bytes) <= g.maxBytes
	}
	return light || g.smallBytes < g.maxBytes/smallReserveDivisor
}

func (g *gate) leave(p pass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count(p, -1)
}

func (g *gate) count(p pass, by int) {
	g.jobs += by
	g.keys[p.key].jobs += by
	g.tenants[p.tenant].jobs += by
	g.tenants[p.tenant].bytes += by * p.bytes
	g.bytes += int64(by * p.bytes)
	if p.bytes <= smallRequestBytes {
		g.smallBytes += int64(by * p.bytes)
	}
}

// admits reports whether the key may have another job, and starts or prolongs its throttling.
func (k *keyBacklog) admits(now time.Duration) bool {
	if k.jobs < sustainedKeyJobs {
		k.shortAt = now
		return true
	}
	if now-k.shortAt > throttleAfter || now < k.throttledUntil {
		k.throttledUntil = now + throttleFor
		return false
	}
	return k.jobs < maxKeyJobs
}
