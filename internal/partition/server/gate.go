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
	// These bound the jobs that have been admitted and not yet answered: in all, of one tenant, and
	// of one partition key. So no key or tenant can take the room that the others need, even for a
	// moment.
	maxJobs       = 10_240
	maxTenantJobs = 8192
	maxKeyJobs    = 4096

	// A key that has had more than sustainedKeyJobs for throttleAfter is sending more than the
	// server can carry, and is held to that number. Fewer jobs may be just many clients with one
	// request each, and a briefer backlog may be just a handover or a log that is changing extents.
	sustainedKeyJobs = 1280
	throttleAfter    = 500 * time.Millisecond
	throttleFor      = 2 * time.Second // Since it was last refused.

	// Requests larger than smallRequestBytes come in only while 1/smallRequestDivisor of the memory is free.
	smallRequestBytes   = partition.SmallRequestBytes
	smallRequestDivisor = 4

	// The last large request to come in may overshoot by a whole chunk of a blob. If it had to fit,
	// lesser ones would take all room as it came free, and a chunk would never find enough.
	maxOvershootBytes = partition.MaxBlobBytes + smallRequestBytes

	// Promises are forgotten this often, since some of their requests never come.
	promiseLife = 4 * time.Second

	// A tenant is light if it holds less than 1/lightTenantDivisor of the memory. Its requests may
	// go over the limit by 1/overdraftDivisor, so that a tenant who has taken all the memory keeps
	// out nobody else.
	lightTenantDivisor = 16
	overdraftDivisor   = 4

	// The overdraft is for small requests only. Even a heavy tenant's may use it, while small
	// requests together hold less than 1/smallReserveDivisor of the memory.
	smallReserveDivisor = 2 * overdraftDivisor

	keyBuckets, tenantBuckets = 1024, 64
)

var (
	errOverloaded = rpc.Errorf(rpc.Busy, "the server has too many requests in hand")
	errThrottled  = rpc.Errorf(rpc.Busy, "this partition key or account is sending more than its server can carry")

	// errNoRoom has the router send the request again: a few dozen uploads are no overload.
	errNoRoom = rpc.Errorf(rpc.Unavailable, "the server has too many large requests in hand")
)

// flow says who a request is from. Its fields are hashes, so that the gate and the line can count
// in arrays of a fixed size.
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

// gate is admission control. It bounds the jobs that a server has admitted and the memory of their
// requests, and refuses the heaviest key or tenant first. It goes by how many jobs are outstanding,
// never by rates of arrival, so it refuses only what would have had to wait, and never leaves the
// server idle.
type gate struct {
	maxBytes int64

	mu         sync.Mutex
	jobs       int
	bytes      int64
	smallBytes int64 // Those of small requests.
	keys       [keyBuckets]keyBacklog
	tenants    [tenantBuckets]struct{ jobs, bytes int }

	outflow        outflow
	promised       int64 // Bytes of large requests that are thought to be on their way.
	promisesExpire time.Duration
}

// keyBacklog is the jobs of one bucket of keys.
type keyBacklog struct {
	jobs           int
	shortAt        time.Duration // When a job last found fewer than sustainedKeyJobs here.
	throttledUntil time.Duration
}

// pass records what a job has taken from the gate, which it gives back when it is answered.
type pass struct {
	flow
	bytes int
}

func (g *gate) enter(key []byte, size int, now time.Duration) (pass, error) {
	p := pass{flowOf(key), size}
	g.mu.Lock()
	defer g.mu.Unlock()
	if size > smallRequestBytes {
		g.outflow.age(now)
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
	case taken > 0 && p.bytes > smallRequestBytes && g.tooManyLarge(max(taken, held-maxOvershootBytes), now):
		return errNoRoom
	case taken > 0 && held > g.maxBytes:
		return errOverloaded
	}
	return nil
}

func (g *gate) tooManyLarge(taken int64, now time.Duration) bool {
	return taken >= g.maxBytes-g.maxBytes/smallRequestDivisor || taken-g.smallBytes >= g.outflow.room(now)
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
	if p.bytes > smallRequestBytes {
		g.outflow.add(p.bytes)
	}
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
