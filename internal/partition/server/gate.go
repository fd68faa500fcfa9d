package server

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	maxJobs = 8192

	// The server is congested when, for a whole window, even the luckiest job
	// waited congestedWait for a processor. A burst does not do that; a queue does.
	gateWindow    = 100 * time.Millisecond
	congestedWait = 3 * time.Millisecond

	// A key or a tenant is heavy if it sends this share of the requests.
	heavyShare = 0.25

	// Its allowance shrinks quickly while the congestion lasts, and then grows slowly.
	allowanceCut    = 0.8
	allowanceGrowth = 1.05
	minAllowance    = 100 // Requests a window.

	keyBuckets, tenantBuckets = 1024, 64
)

var (
	errOverloaded = rpc.Errorf(rpc.Busy, "the server has too many requests in hand")
	errThrottled  = rpc.Errorf(rpc.Busy, "this partition key or account is sending more than its server can carry")
)

// gate bounds the work that a server has in hand. Under overload it sheds the
// heaviest partition key first, or else the heaviest tenant, which is the part of
// a key before its first slash.
type gate struct {
	maxBytes int64

	mu       sync.Mutex
	jobs     int
	bytes    int64
	inHand   [keyBuckets]int32
	offered  [keyBuckets + tenantBuckets]int32 // In this window: keys, then tenants.
	total    int
	throttle throttle
	admitted int // In this window, of the throttled bucket's requests.

	windowEnds   time.Duration
	shortestWait time.Duration
	observed     bool
}

// throttle limits one bucket to an allowance of requests in each window.
type throttle struct {
	on        bool
	bucket    int
	allowance float64
}

// pass is what a job hands back when it leaves.
type pass struct{ key, bytes int }

func (g *gate) enter(key []byte, size int, now time.Duration) (pass, error) {
	tenantName, _, _ := bytes.Cut(key, []byte{'/'})
	p := pass{int(xxhash.Sum64(keys.Boundary(key)) % keyBuckets), size}
	tenant := keyBuckets + int(xxhash.Sum64(tenantName)%tenantBuckets)

	g.mu.Lock()
	defer g.mu.Unlock()
	if now >= g.windowEnds {
		congested := g.observed && g.shortestWait > congestedWait
		g.throttle = g.throttle.next(g.offered[:], g.total, congested)
		clear(g.offered[:])
		g.total, g.admitted, g.observed, g.windowEnds = 0, 0, false, now+gateWindow
	}
	g.total++
	g.offered[p.key]++
	g.offered[tenant]++

	// The allowance is spread over the window, so that it does not come as a burst.
	elapsed := 1 - float64(g.windowEnds-now)/float64(gateWindow)
	if t := g.throttle; t.on && (t.bucket == p.key || t.bucket == tenant) {
		if float64(g.admitted) > t.allowance*elapsed+minAllowance {
			return pass{}, errThrottled
		}
		g.admitted++
	}
	// No one key may take the room that its neighbours need.
	if g.jobs >= maxJobs || g.inHand[p.key] >= maxJobs/2 || g.jobs > 0 && g.bytes+int64(size) > g.maxBytes {
		return pass{}, errOverloaded
	}
	g.jobs++
	g.inHand[p.key]++
	g.bytes += int64(size)
	return p, nil
}

func (g *gate) leave(p pass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.jobs--
	g.inHand[p.key]--
	g.bytes -= int64(p.bytes)
}

// observeWait notes how long a job waited for a processor.
func (g *gate) observeWait(wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.observed || wait < g.shortestWait {
		g.observed, g.shortestWait = true, wait
	}
}

// next decides the throttle for a window from what was offered in the last one.
func (t throttle) next(offered []int32, total int, congested bool) throttle {
	if t.on && float64(offered[t.bucket]) > t.allowance {
		if congested {
			t.allowance = max(minAllowance, t.allowance*allowanceCut)
		} else {
			t.allowance *= allowanceGrowth
		}
		return t
	}
	if bucket, ok := heaviest(offered, total); ok && congested {
		return throttle{true, bucket, max(minAllowance, float64(offered[bucket])*allowanceCut)}
	}
	return throttle{}
}

// heaviest finds a heavy key, or else a heavy tenant that has others to crowd out.
func heaviest(offered []int32, total int) (bucket int, ok bool) {
	most := slices.Max(offered[:keyBuckets])
	if float64(most) >= heavyShare*float64(total) {
		return slices.Index(offered, most), true
	}
	most = slices.Max(offered[keyBuckets:])
	ok = float64(most) >= heavyShare*float64(total) && int(most) < total
	return keyBuckets + slices.Index(offered[keyBuckets:], most), ok
}
