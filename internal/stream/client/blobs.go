package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// A blob extent grows to a fraction of what its set already holds: small ones
// are quick to repair and collect, and large ones keep the metadata small.
// But a full cluster must be able to empty it, so it also fits in a grant.
const (
	minBlobExtentBytes = 16 << 20
	maxBlobExtentBytes = 512 << 20
	blobExtentsPerSet  = 32
	minGrantBytes      = 1 << 20 // Smaller extents would be too many, however small the disks.

	// openBlobExtents is one to write to, and a spare.
	openBlobExtents = 2
)

// blobExtentLimit takes a grant of zero as unknown.
func blobExtentLimit(heldBytes, grantBytes int64) int64 {
	limit := min(max(heldBytes/blobExtentsPerSet, minBlobExtentBytes), maxBlobExtentBytes)
	if grantBytes == 0 {
		return limit
	}
	return min(limit, max(grantBytes, minGrantBytes))
}

// BlobWriter appends to a set's blob stream, for many callers at once. It writes to the oldest of
// its open extents that has no suspect node.
type BlobWriter struct {
	set        *Set
	allocating wait.Slots // Held while asking the manager for an extent.

	apart   bool // See OpenBlobsApart. It keeps no spare.
	written atomic.Int64

	requests *blobGroups

	sending sync.Mutex // Keeps appends in order while they are encrypted, which takes too long for mu. It is taken first.

	mu       sync.Mutex
	open     []*blobExtent // The outgoing ones come last.
	closed   bool
	escapeAt time.Time
	shortage *shortage // Nil unless a write has found no extent, and none has come since.
	// unsealed has the open extents, and earlier ones that appends are still leaving.
	unsealed map[*blobExtent]bool
}

// blobExtent is an open extent of the blob stream.
type blobExtent struct {
	*location
	heldBytes    int64 // By its set, when it was allocated.
	sent         int64
	acknowledged int64
	inFlight     int
	outgoing     bool // It is full, or is to be collected. It stays open only until the others can do without it.
}

// OpenBlobs returns the writer of the set's blobs. Even if the set has never had a blob it gets extents, since
// there may be no manager when the first comes.
func (s *Set) OpenBlobs() *BlobWriter {
	w := &BlobWriter{set: s, allocating: wait.NewSlots(1), unsealed: map[*blobExtent]bool{}}
	w.requests = newBlobGroups(s.client.blobTurns)
	go w.allocateAhead(1)
	go w.replaceStale()
	return w
}

// OpenBlobsApart returns a further writer, whose extents get only what it is given to Rewrite. The set knows nothing of it,
// so nothing may refer to those before CloseApart, and none may be collected meanwhile.
func (s *Set) OpenBlobsApart() *BlobWriter {
	return &BlobWriter{set: s, apart: true, allocating: wait.NewSlots(1), unsealed: map[*blobExtent]bool{}}
}

// CloseApart is Close for such a writer.
func (w *BlobWriter) CloseApart() {
	for _, id := range w.close() {
		w.set.Drop(id)
	}
	w.set.commitWanted.Notify()
}

// Written is the payload that has been appended so far.
func (w *BlobWriter) Written() int64 { return w.written.Load() }

// chooseLocked returns nil if there is no extent, or if a hedge would only meet another late replica.
func (w *BlobWriter) chooseLocked(hedging bool) *blobExtent {
	if len(w.open) == 0 {
		return nil
	}
	extent, until := leastSuspect(w.open, w.set.client.uptime())
	if hedging && until >= health.WhileOverdue {
		return nil
	}
	return extent
}

func (w *BlobWriter) canTake(hedging bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.chooseLocked(hedging) != nil
}

// send starts an append, which the caller must settle. It reports false if no extent will do.
func (w *BlobWriter) send(payloads [][]byte, class admission.Class, hedging bool, ended wait.Signal) (blobAttempt, bool) {
	blocks := asBlocks(payloads...)
	w.sending.Lock()
	defer w.sending.Unlock()
	extent, offset, transfer := w.reserve(int64(len(blocks)), hedging)
	if extent == nil {
		return blobAttempt{}, false
	}
	return blobAttempt{w.set.client.sendBulk(extent.location, offset, class, blocks, ended), extent, transfer}, true
}

// reserve gives an append its place, if an extent will do, and says how long it may take to get there.
func (w *BlobWriter) reserve(size int64, hedging bool) (extent *blobExtent, offset int64, transfer time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	extent = w.chooseLocked(hedging)
	if extent == nil {
		return nil, 0, 0
	}
	if hedging {
		w.set.client.counters.hedgedAppends.Add(1)
	}
	offset = extent.sent
	extent.sent += size
	extent.inFlight++
	// With no spare the manager may be away, so a full extent grows on, as far as any may.
	full := extent.sent >= blobExtentLimit(extent.heldBytes, w.set.client.grantBytes.Load())
	if full {
		extent.outgoing = true
		w.leaveNeedlessLocked()
	}
	if extent.sent >= maxBlobExtentBytes {
		w.leaveLocked(extent)
	}
	if (full || offset == 0) && !w.apart && w.allocating.Taken() == 0 {
		go w.allocateAhead(openBlobExtents)
	}
	return extent, offset, transferTime(extent.sent - extent.acknowledged)
}

// settle ends an append. Acknowledged is the extent's length with it, if it succeeded.
func (w *BlobWriter) settle(extent *blobExtent, acknowledged int64, failed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	extent.inFlight--
	extent.acknowledged = max(extent.acknowledged, acknowledged)
	extent.check()
	if failed || !slices.Contains(w.open, extent) {
		w.leaveLocked(extent)
	}
}

// leaveLocked sends an extent nothing more. The last append to leave it seals it, so none is
// acknowledged after the seal.
func (w *BlobWriter) leaveLocked(extent *blobExtent) {
	w.open = slices.DeleteFunc(w.open, func(e *blobExtent) bool { return e == extent })
	if extent.inFlight > 0 || !w.unsealed[extent] {
		return
	}
	delete(w.unsealed, extent)
	if extent.acknowledged == 0 {
		w.set.Drop(extent.id())
	} else {
		w.set.seal(extent.id(), extent.acknowledged)
		w.set.commitWanted.Notify()
	}
}

// stayingLocked lists the open extents that are not outgoing.
func (w *BlobWriter) stayingLocked() []*blobExtent {
	return slices.DeleteFunc(slices.Clone(w.open), func(e *blobExtent) bool { return e.outgoing })
}

// othersInAll lists the nodes, besides the writer's own, whose loss would stop all the extents.
func (w *BlobWriter) othersInAll(extents []*blobExtent) []string {
	return slices.DeleteFunc(sharedNodes(extents), func(node string) bool { return node == w.set.client.config.Self.ID })
}

// leaveNeedlessLocked leaves the outgoing extents, except those that are the only way round some node.
// There may be no manager to replace them.
func (w *BlobWriter) leaveNeedlessLocked() {
	kept := w.stayingLocked()
	if len(kept) == 0 {
		return
	}
	for _, extent := range slices.Clone(w.open) {
		switch {
		case !extent.outgoing:
		case len(w.othersInAll(append(kept, extent))) < len(w.othersInAll(kept)):
			kept = append(kept, extent)
		default:
			w.leaveLocked(extent)
		}
	}
	w.open = kept
}

// leaveOutgoing leaves the outgoing extents, unless there are no others.
func (w *BlobWriter) leaveOutgoing() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for staying := len(w.stayingLocked()); staying > 0 && len(w.open) > staying; {
		w.leaveLocked(w.open[staying])
	}
}

// allocateAhead is stock in the background. If it fails, the write that needs an extent tries again.
func (w *BlobWriter) allocateAhead(count int) { _ = w.stock(w.set.ctx, count) }

// stock makes sure that count extents are open. A spare is kept apart from the extent before it,
// but like that one it has a replica on the writer's own node, from which it is read.
// If there is to be a spare, there are more until no other node is in all the extents.
func (w *BlobWriter) stock(ctx context.Context, count int) error {
	if err := w.allocating.Acquire(ctx); err != nil {
		return err
	}
	defer w.allocating.Release()
	err := w.allocateLacking(ctx, count)
	if code := rpc.CodeOf(err); code == rpc.OK || code == rpc.Full || code == rpc.NotFound { // No better extents are to be had.
		w.leaveOutgoing()
	}
	return err
}

func (w *BlobWriter) allocateLacking(ctx context.Context, count int) error {
	for {
		request := stream.AllocateRequest{Kind: stream.Blobs}
		w.mu.Lock()
		closed, staying := w.closed, w.stayingLocked()
		w.mu.Unlock()
		open := len(staying)
		if open > 0 {
			request.Apart = staying[0].nodes()
		}
		if open >= count && count > 1 && open < maxOpenExtents && w.set.client.anyNodeAvoidable.Load() {
			request.Apart = w.othersInAll(staying)
			request.Strict = len(request.Apart) > 0
		}
		if closed {
			return rpc.Errorf(rpc.NotOwner, "set %d is being released", w.set.owner.Set)
		}
		if open >= count && !request.Strict {
			return nil
		}
		if err := w.allocate(ctx, request); err != nil {
			return err
		}
	}
}

// seekEscape asks, now and then, for an extent without the nodes that hold up all the open ones.
func (w *BlobWriter) seekEscape(late *blobExtent, waited time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	nodes := late.overdueNodes()
	if len(nodes) == 0 || !late.worthEscaping(waited) || time.Since(w.escapeAt) < escapeInterval {
		return
	}
	w.escapeAt = time.Now()
	go func() {
		if w.allocating.Acquire(w.set.ctx) == nil {
			defer w.allocating.Release()
			_ = w.allocate(w.set.ctx, stream.AllocateRequest{Kind: stream.Blobs, Apart: nodes, Strict: true}) // Then the write waits.
		}
	}()
}

// allocate opens one more extent. If that makes too many, the most suspect goes.
func (w *BlobWriter) allocate(ctx context.Context, request stream.AllocateRequest) error {
	allocated, err := w.set.allocate(ctx, request)
	if err != nil {
		return err
	}
	extent := &blobExtent{location: allocated, heldBytes: w.heldBytes()}
	w.mu.Lock()
	defer w.mu.Unlock()
	if staying := w.stayingLocked(); len(staying) >= maxOpenExtents {
		w.leaveLocked(mostSuspect(staying))
	}
	if !w.closed {
		w.open, w.unsealed[extent] = append(w.open, extent), true
		w.leaveNeedlessLocked()
	} else if w.apart {
		w.set.Drop(extent.id())
	}
	return nil
}

func (w *BlobWriter) heldBytes() (held int64) {
	for _, extent := range w.set.Extents(stream.Blobs) {
		held += extent.Length
	}
	return held
}

// ExtentLimit is the length at which it would end a new extent.
func (w *BlobWriter) ExtentLimit() int64 {
	return blobExtentLimit(w.heldBytes(), w.set.client.grantBytes.Load())
}

// Open returns how much has been written to each of the open extents.
func (w *BlobWriter) Open() map[stream.ExtentID]int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	lengths := map[stream.ExtentID]int64{}
	for _, extent := range w.open {
		lengths[extent.id()] = extent.sent
	}
	return lengths
}

// Writes reports whether the extent is, or may be about to become, one that this
// writer appends to.
func (w *BlobWriter) Writes(id stream.ExtentID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for extent := range w.unsealed {
		if extent.id() == id {
			return true
		}
	}
	return w.allocating.Taken() > 0
}

// Roll ends the extents that have been written to, so that they can be collected. Those that the writer
// cannot do without stay until the manager has replaced them, unless the cluster is full.
func (w *BlobWriter) Roll() {
	written := w.openExtents(func(e *blobExtent) bool { return e.sent > 0 || w.set.IsOutdated(e.extent) })
	if len(written) == 0 {
		return
	}
	w.mu.Lock()
	for _, extent := range written {
		extent.outgoing = true
	}
	w.leaveNeedlessLocked()
	w.mu.Unlock()
	if rpc.CodeOf(w.stock(w.set.ctx, openBlobExtents)) == rpc.Full {
		w.leave(written)
	}
}

func (w *BlobWriter) openExtents(wanted func(*blobExtent) bool) []*blobExtent {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.open), func(e *blobExtent) bool { return !wanted(e) })
}

func (w *BlobWriter) leave(extents []*blobExtent) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, extent := range extents {
		w.leaveLocked(extent)
	}
}

// SealAll ends every extent that has been written to. It returns the set's blob extents that may hold anything. Those
// that it wrote are sealed once their appends have ended, and those that it adopted when their own writers say.
func (w *BlobWriter) SealAll(ctx context.Context) (used []stream.ExtentID, err error) {
	if err := w.allocating.Acquire(ctx); err != nil { // So that no extent is listed and not yet among the open ones.
		return nil, err
	}
	defer w.allocating.Release()
	open := w.Open()
	for _, extent := range w.set.Extents(stream.Blobs) {
		if sent, ours := open[extent.ID]; !ours || sent > 0 {
			used = append(used, extent.ID)
		}
	}
	w.leave(w.openExtents(func(e *blobExtent) bool { return e.sent > 0 }))
	return used, nil
}

// Close seals every extent at what has been acknowledged so far. The caller
// must refer to no span that a Write returns afterwards.
func (w *BlobWriter) Close() { w.close() }

// close returns the extents that hold nothing. A release drops them unasked.
func (w *BlobWriter) close() (empty []stream.ExtentID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for extent := range w.unsealed {
		if extent.acknowledged > 0 {
			w.set.seal(extent.id(), extent.acknowledged)
		} else {
			empty = append(empty, extent.id())
		}
	}
	w.closed, w.open = true, nil
	clear(w.unsealed)
	return empty
}
