package server

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/partition"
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
	smallRequestBytes   = partition.SmallRequestBytes
	smallRequestDivisor = 4

	// Promises are forgotten this often, since some of their requests never come.
	promiseLife = 4 * time.Second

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

	promised       int64 // Bytes of large requests that are thought to be on their way.
	promisesExpire time.Duration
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
	if size > smallRequestBytes {
		g.promised = max(0, g.promised-int64(size))
	}
	if err := g.objection(p, g.bytes, now); err != nil {
		return pass{}, err
	}
	g.count(p, +1)
	return p, nil
}

// promise says whether a large request will find room, after those that were promised
// it before. That room is not kept from requests that come unannounced.
func (g *gate) promise(key []byte, size int, now time.Duration) error {
	p := pass{flowOf(key), size}
	g.mu.Lock()
	defer g.mu.Unlock()
	if now >= g.promisesExpire {
		g.promised, g.promisesExpire = 0, now+promiseLife
	}
	if err := g.objection(p, g.bytes+g.promised, now); err != nil {
		return err
	}
	g.promised += int64(size)
	return nil
}

// objection is why a request may not come in while so many bytes are taken, or nil.
func (g *gate) objection(p pass, taken int64, now time.Duration) error {
	// A lone request is let in whatever its size, or it never could be.
	switch held := taken + int64(p.bytes); {
	case !g.keys[p.key].admits(now) || g.tenants[p.tenant].jobs >= maxTenantJobs:
		return errThrottled
	case g.jobs >= maxJobs:
		return errOverloaded
	case held <= g.maxBytes+g.maxBytes/overdraftDivisor && g.mayOverdraw(p, held):
		// It is let in, on the overdraft if need be.
	case taken > 0 && p.bytes > smallRequestBytes && held > g.maxBytes-g.maxBytes/smallRequestDivisor:
		return errNoRoom
	case taken > 0 && held > g.maxBytes:
		return errOverloaded
	}
	return nil
}

func (g *gate) mayOverdraw(p pass, held int64) bool {
	light := int64(g.tenants[p.tenant].bytes) < g.maxBytes/lightTenantDivisor
	if p.bytes > smallRequestBytes {
		return light && held-g.smallBytes <= g.maxBytes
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
