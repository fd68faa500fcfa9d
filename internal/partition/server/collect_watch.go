package server

import (
	"slices"
	"time"

	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

const (
	// A range rests between collections for restFactor times the cost of its scan. The cost is
	// estimated, since timing the scan would count any stall.
	restFactor = 50

	// It also rests for at least minRest, with two exceptions: it has emptied extents that can now
	// be dropped, or it has since written minChurnBytes of blobs and 1/churnDivisor of what it
	// holds. The second keeps uncollected garbage from growing with the rate of writes.
	minRest       = 10 * time.Second
	minChurnBytes = 8 << 20
	churnDivisor  = 16
)

// garbageWatch is what writes tell the collector. Range.mu guards it.
type garbageWatch struct {
	nextExpiry   ticks         // No row expires earlier.
	blobsTouched bool          // Some blob data may have become garbage.
	recheckAt    time.Duration // When to ask about shared extents again, or zero.

	// The collector rests until restUntil, or only until affordableAt once the
	// range has written hurryAt bytes of blobs in all.
	restUntil, affordableAt time.Duration
	hurryAt                 int64

	// These cover the writes that a collection's snapshot does not.
	referenced map[stream.ExtentID]bool // Nil outside a collection.
	discarded  []keys.Interval
	newExpiry  ticks
}

// admit settles the race between a write and the collector. A command may hold a span that no row
// refers to, because it has just written the bytes or the row has just gone. If the command commits
// first, the collector learns of it here and keeps the extent. If the collector drops the extent
// first, the command fails here.
func (g *garbageWatch) admit(tx *tx, set *client.Set) error {
	for _, id := range tx.extents {
		if !set.Lists(id) {
			return rpc.Errorf(rpc.Unavailable, "extent %d was collected while the command ran", id)
		}
		if g.referenced != nil {
			g.referenced[id] = true
		}
	}
	if g.referenced != nil {
		g.discarded = append(g.discarded, tx.discarded...)
	}
	g.blobsTouched = g.blobsTouched || tx.blobsTouched
	return nil
}

// revives reports whether the collector would bring a discarded row back by
// writing key. A Discard takes no locks, and a Get still finds its rows for a while.
func (g *garbageWatch) revives(key []byte) bool {
	return slices.ContainsFunc(g.discarded, func(within keys.Interval) bool { return within.Contains(key) })
}

// expect notes when the first row of a write expires, if any does.
func (g *garbageWatch) expect(expiry ticks) {
	g.nextExpiry, g.newExpiry = earliest(g.nextExpiry, expiry), earliest(g.newExpiry, expiry)
}

// due reports whether a collection is both allowed and likely to find something.
func (g *garbageWatch) due(clusterTime ticks, now time.Duration, blobsWritten int64) bool {
	rested := now >= g.restUntil || now >= g.affordableAt && blobsWritten >= g.hurryAt
	recheck := g.recheckAt != 0 && now >= g.recheckAt
	return rested && (g.blobsTouched || recheck || g.hasExpired(clusterTime))
}

func (g *garbageWatch) hasExpired(clusterTime ticks) bool {
	return g.nextExpiry != 0 && g.nextExpiry <= clusterTime
}

// beginCollection goes with the taking of a snapshot, under the same lock.
func (g *garbageWatch) beginCollection() {
	g.blobsTouched, g.recheckAt, g.newExpiry = false, 0, 0
	g.referenced = map[stream.ExtentID]bool{}
}

// endCollection stops noting what writes refer to, and starts the rest.
func (g *garbageWatch) endCollection(now, scanCost time.Duration, hurryAt int64, failed bool) {
	g.referenced, g.discarded = nil, nil
	rest := restFactor * scanCost
	g.restUntil, g.affordableAt, g.hurryAt = now+max(rest, minRest), now+rest, hurryAt
	if failed {
		g.blobsTouched, g.affordableAt = true, g.restUntil
	}
}

// touchBlobs asks for a collection, once the collector has rested.
func (r *Range) touchBlobs() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.garbage.blobsTouched = true
}
