package server

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

const (
	// A range rests between collections for restFactor times the cost of its scan,
	// which is not timed, since that would count any stall. It rests for at least
	// minRest, unless it has emptied extents that can now be dropped, or has since
	// written minChurnBytes of blobs and 1/churnDivisor of what it holds. So the
	// garbage that waits for a collection does not grow with the rate of writes.
	restFactor    = 50
	minRest       = 10 * time.Second
	minChurnBytes = 8 << 20
	churnDivisor  = 16

	// recheckShared is how often to ask again about extents that others still use.
	recheckShared = time.Minute

	expiriesInFlight = 64
)

// garbageWatch is what writes tell the collector. Range.mu guards it.
type garbageWatch struct {
	nextExpiry   ticks // No row expires earlier.
	blobsTouched bool  // Some blob data may have become garbage.
	restUntil    time.Duration
	affordableAt time.Duration // The end of the rest, once hurryAt bytes of blobs have been written.
	hurryAt      int64
	recheckAt    time.Duration // Zero if there is nothing to ask again.

	// These cover the writes that a collection's snapshot does not.
	referenced map[stream.ExtentID]bool // Nil outside a collection.
	discarded  []keys.Interval
	newExpiry  ticks
}

// revives reports whether the collector would bring a discarded row back by
// writing key. A Discard takes no locks, and a Get still finds its rows for a while.
func (g *garbageWatch) revives(key []byte) bool {
	return slices.ContainsFunc(g.discarded, func(within keys.Interval) bool { return within.Contains(key) })
}

func (g *garbageWatch) expect(expiry ticks) {
	g.nextExpiry, g.newExpiry = earliest(g.nextExpiry, expiry), earliest(g.newExpiry, expiry)
}

// admit is where writes and the collector meet. A command may hold a span that
// no row refers to, because it has just written it or the row has just gone. If
// the command commits first, the collector learns of it here and keeps the
// extent. If the collector drops the extent first, the command fails here.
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

func (g *garbageWatch) due(clusterTime ticks, now time.Duration, blobsWritten int64) bool {
	rested := now >= g.restUntil || now >= g.affordableAt && blobsWritten >= g.hurryAt
	expired := g.nextExpiry != 0 && g.nextExpiry <= clusterTime
	return rested && (g.blobsTouched || expired || g.recheckAt != 0 && now >= g.recheckAt)
}

func (r *Range) touchBlobs() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.garbage.blobsTouched = true
}

func (r *Range) runCollections() {
	ctx := r.upkeep.ctx
	_ = wait.Sleep(ctx, settleAfterOpen)
	for wait.For(ctx, r.upkeep.collectionWanted) {
		err := inTurn(ctx, r.server.collecting, func() error { return r.collect(ctx) })
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("could not collect garbage", "error", err)
		}
		r.upkeep.collectionWanted.Clear() // Surveys during the collection saw it as still due.
	}
}

// collectNow reclaims all that can be reclaimed.
func (r *Range) collectNow(context.Context) (rpc.None, error) {
	ctx := r.upkeep.ctx
	r.blobs.Roll()
	err := r.collect(ctx)
	if err == nil {
		err = r.collect(ctx) // Drops the extents that the first one emptied.
	}
	if err == nil {
		_, err = r.checkpointNow(ctx)
	}
	if err == nil {
		err = r.compact(ctx, lsm.Everything)
	}
	return rpc.None{}, err
}

// collect deletes expired rows, drops the blob extents that no row needs, and
// moves the rows' data out of those that are mostly garbage.
func (r *Range) collect(ctx context.Context) error {
	return inTurn(ctx, r.upkeep.collectTurn, func() error {
		r.server.counters.collections.Add(1)
		written := r.blobs.Written()
		extents, err := r.blobExtents()
		var found census
		if err == nil {
			found, err = r.takeCensus(ctx, len(extents) > 0)
		}
		emptied := false
		if err == nil {
			emptied, err = r.reclaim(ctx, extents, found.liveBytes)
		}
		rest, now := restFactor*found.scanned.cost(), r.server.clock.uptime()
		if err != nil {
			rest = max(rest, minRest)
		}

		r.mu.Lock()
		defer r.mu.Unlock()
		g := &r.garbage
		g.referenced, g.discarded, g.restUntil, g.affordableAt = nil, nil, now+max(rest, minRest), now+rest
		g.hurryAt = written
		if !emptied {
			g.hurryAt += max(minChurnBytes, r.blobBytes.Load()/churnDivisor)
		}
		g.blobsTouched = g.blobsTouched || err != nil
		return err
	})
}

// blobExtents lists the blob stream, with what is known of extents that were
// adopted while their writers still had them open.
func (r *Range) blobExtents() ([]stream.Extent, error) {
	var adopted []stream.ExtentID
	for _, extent := range r.set.Extents(stream.Blobs) {
		if !extent.Sealed && !r.blobs.Writes(extent.ID) {
			adopted = append(adopted, extent.ID)
		}
	}
	if len(adopted) > 0 {
		if err := r.set.Refresh(adopted); err != nil {
			return nil, err
		}
	}
	return r.set.Extents(stream.Blobs), nil
}

// census is what one scan of a range found.
type census struct {
	liveBytes map[stream.ExtentID]int64
	scanned   usage
}

// takeCensus scans the range, expiring rows as it goes. From its snapshot until
// the collection ends, garbageWatch notes what new writes refer to.
func (r *Range) takeCensus(ctx context.Context, hasBlobs bool) (census, error) {
	now := r.server.clock.now()
	r.mu.Lock()
	g := &r.garbage
	expired := g.nextExpiry != 0 && g.nextExpiry <= now
	g.blobsTouched, g.recheckAt, g.newExpiry, g.referenced = false, 0, 0, map[stream.ExtentID]bool{}
	snapshot := r.tree.Latest(ctx)
	r.mu.Unlock()
	defer snapshot.Release()
	if !hasBlobs && !expired {
		return census{}, nil
	}

	found := census{liveBytes: map[stream.ExtentID]int64{}}
	var nextExpiry ticks
	var expiries errgroup.Group
	expiries.SetLimit(expiriesInFlight)
	err := sweep(&snapshot, r.bounds, func(key []byte, row partition.Row) error {
		found.scanned.rowsRead++
		found.scanned.bytes += len(key) + len(row.Value)
		for _, span := range row.Spans {
			found.liveBytes[span.Extent] += stream.StoredBytes(span.Length)
		}
		if expiry := ticksOf(row.ExpiresAt); expiry == 0 || expiry > now {
			nextExpiry = earliest(nextExpiry, expiry)
		} else {
			key := bytes.Clone(key)
			expiries.Go(func() error { return r.expire(key) })
		}
		return ctx.Err()
	})
	if expiryErr := expiries.Wait(); err == nil {
		err = expiryErr
	}
	if err != nil {
		return census{}, err
	}
	r.mu.Lock()
	g.nextExpiry = earliest(nextExpiry, g.newExpiry)
	r.mu.Unlock()
	// The snapshot may show deletes that are not yet durable. An empty command is
	// answered only once they are.
	return found, r.runOwn("barrier", nil, func(tx partition.Tx) error { tx.Lock(); return nil })
}

func (r *Range) expire(key []byte) error {
	return r.runOwn("expire", key, func(tx partition.Tx) error { return r.server.config.Application.Expire(tx, key) })
}

func sweep(snapshot *lsm.Snapshot, within keys.Interval, visit func(key []byte, row partition.Row) error) error {
	rows := snapshot.Sweep(within)
	for rows.Next() {
		row, err := parseRow(rows.Value())
		if err == nil {
			err = visit(rows.Key(), row)
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}

// runOwn runs one of the collector's commands and waits until it is durable. One
// that is about the row at key writes nothing if that has been discarded meanwhile.
func (r *Range) runOwn(name string, key []byte, run func(partition.Tx) error) error {
	finished := make(chan error, 1)
	r.server.workers.start(&job{
		r: r, request: partition.Request{Key: key}, arrived: r.server.clock.uptime(), finished: func(err error) { finished <- err },
		command: &partition.Command{
			Name: name, Effect: partition.Deletes,
			Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) { return nil, run(tx) },
		},
	})
	return <-finished
}

// reclaim reports whether it has emptied extents, which the next collection will drop.
func (r *Range) reclaim(ctx context.Context, extents []stream.Extent, liveBytes map[stream.ExtentID]int64) (emptied bool, err error) {
	var used []extentUse
	r.mu.Lock()
	for _, extent := range extents {
		switch live := liveBytes[extent.ID]; {
		case !extent.Sealed && r.blobs.Writes(extent.ID):
		case live == 0 && !r.garbage.referenced[extent.ID]:
			r.set.Drop(extent.ID)
		case live == 0:
			r.garbage.blobsTouched = true
		case extent.Sealed:
			used = append(used, extentUse{extent.ID, extent.Length, live})
		}
	}
	r.mu.Unlock()

	var total int64
	for live := range maps.Values(liveBytes) {
		total += live
	}
	r.blobBytes.Store(total)
	if id, length := r.blobs.Open(); worthSealing(length, liveBytes[id]) {
		r.blobs.Roll()
		r.touchBlobs()
	}

	if used, err = r.poolUse(used); err != nil {
		return false, err
	}
	if sparse := chooseSparse(used); len(sparse) > 0 {
		defer r.touchBlobs()
		return true, r.evacuate(ctx, sparse)
	}
	return false, nil
}

// poolUse adds what other ranges need of the same extents. Without that, each
// child of a split would see its inheritance as half garbage, and copy it all.
func (r *Range) poolUse(used []extentUse) ([]extentUse, error) {
	var ours []stream.Usage
	for _, use := range used {
		if use.live < use.length {
			ours = append(ours, stream.Usage{Extent: use.id, LiveBytes: use.live})
		}
	}
	if len(ours) == 0 {
		return used, nil
	}
	pooled, err := r.set.ShareUsage(ours)
	for _, usage := range pooled {
		i := slices.IndexFunc(used, func(use extentUse) bool { return use.id == usage.Extent })
		if i >= 0 && usage.LiveBytes > used[i].live {
			used[i].live = usage.LiveBytes
			r.mu.Lock()
			r.garbage.recheckAt = r.server.clock.uptime() + recheckShared
			r.mu.Unlock()
		}
	}
	return used, err
}
