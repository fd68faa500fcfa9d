package server

import (
	"context"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// recheckShared is how often to ask again about extents that others still use.
const recheckShared = time.Minute

func (r *Range) runCollections() {
	ctx := r.upkeep.ctx
	_ = wait.Sleep(ctx, settleAfterOpen)
	for wait.For(ctx, r.upkeep.collectionWanted) {
		err := withSlot(ctx, r.server.collecting, func() error { return r.collect(ctx) })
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
	return withSlot(ctx, r.upkeep.collectTurn, func() error {
		r.server.counters.collections.Add(1)
		hurryAt := r.blobs.Written()
		scanned, emptied, err := r.findAndReclaim(ctx)
		if !emptied {
			hurryAt += max(minChurnBytes, r.blobBytes.Load()/churnDivisor)
		}
		now := r.server.clock.uptime()

		r.mu.Lock()
		defer r.mu.Unlock()
		r.garbage.endCollection(now, scanned.cost(), hurryAt, err != nil)
		return err
	})
}

func (r *Range) findAndReclaim(ctx context.Context) (scanned usage, emptied bool, err error) {
	extents, err := r.blobExtents()
	if err != nil {
		return usage{}, false, err
	}
	found, err := r.takeCensus(ctx, len(extents) > 0)
	if err != nil {
		return found.scanned, false, err
	}
	r.blobWeights.Store(&found.weights)
	emptied, err = r.reclaim(ctx, extents, found.liveBytes)
	return found.scanned, emptied, err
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

// reclaim reports whether it has emptied extents, which the next collection will drop.
func (r *Range) reclaim(ctx context.Context, extents []stream.Extent, liveBytes map[stream.ExtentID]int64) (emptied bool, err error) {
	var used []extentUse
	r.mu.Lock()
	for _, extent := range extents {
		switch live := liveBytes[extent.ID]; {
		case !extent.Sealed && r.blobs.Writes(extent.ID): // Ours, and still being written.
		case live == 0 && !r.garbage.referenced[extent.ID]:
			r.set.Drop(extent.ID)
		case live == 0: // Only writes since the census need it, so the next must look again.
			r.garbage.blobsTouched = true
		case extent.Sealed:
			used = append(used, extentUse{extent.ID, extent.Length, live})
		}
	}
	r.mu.Unlock()

	var total int64
	for _, live := range liveBytes {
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

// poolUse adds what other ranges need of the same extents. Without that, each child of a split
// would see the extents that it shares as half garbage, and copy them all.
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
