package client

import (
	"context"
	"sync"
	"sync/atomic"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// A blob extent grows to a fraction of what its set already holds: small ones
// are quick to repair and collect, and large ones keep the metadata small.
const (
	minBlobExtentBytes = 16 << 20
	maxBlobExtentBytes = 512 << 20
	blobExtentsPerSet  = 32
)

// BlobWriter appends to a set's blob stream, for many callers at once.
type BlobWriter struct {
	set        *Set
	allocating wait.Slots // Held while asking the manager for an extent.

	written atomic.Int64

	mu      sync.Mutex
	current *blobExtent
	spare   *location
	closed  bool
	// unsealed has current, and earlier extents that appends are still leaving.
	unsealed map[*blobExtent]bool
}

// blobExtent is an open extent of the blob stream.
type blobExtent struct {
	*location
	limit        int64
	sent         int64
	acknowledged int64
	inFlight     int
}

// OpenBlobs returns the set's one blob writer.
func (s *Set) OpenBlobs() *BlobWriter {
	w := &BlobWriter{set: s, allocating: wait.NewSlots(1), unsealed: map[*blobExtent]bool{}}
	if len(s.Extents(stream.Blobs)) > 0 {
		go w.allocateAhead()
	}
	return w
}

// Write durably appends payload. An attempt that fails leaves only garbage.
func (w *BlobWriter) Write(ctx context.Context, payload []byte) (span stream.Span, err error) {
	for range maxAttempts {
		blocks := asBlocks(payload) // Those of a failed attempt may still be on their way out.
		extent, offset, sent := w.send(blocks)
		for extent == nil {
			if err := w.allocateSpare(ctx); err != nil {
				return span, err
			}
			extent, offset, sent = w.send(blocks)
		}
		err = w.set.client.awaitBulk(ctx, sent)
		w.settle(extent, offset+int64(len(blocks)), err)
		if err == nil {
			w.written.Add(int64(len(payload)))
			return stream.Span{Extent: extent.id(), Offset: offset, Length: int64(len(payload))}, nil
		}
	}
	return span, rpc.Errorf(rpc.Unavailable, "writing a blob: %v", err)
}

// Written is the payload that has been appended so far.
func (w *BlobWriter) Written() int64 { return w.written.Load() }

// send returns a nil extent if there is none to write to.
func (w *BlobWriter) send(blocks []byte) (*blobExtent, int64, bulkAppend) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current == nil && w.spare != nil {
		w.current, w.spare = &blobExtent{location: w.spare, limit: w.nextLimit()}, nil
		w.unsealed[w.current] = true
		go w.allocateAhead()
	}
	extent := w.current
	if extent == nil {
		return nil, 0, bulkAppend{}
	}
	offset := extent.sent
	extent.sent += int64(len(blocks))
	extent.inFlight++
	if extent.sent >= extent.limit {
		w.leaveFullLocked()
	}
	return extent, offset, sendBulk(extent.location, offset, blocks)
}

// leaveFullLocked ends the current extent, which has reached its limit. With no
// spare the manager may be away, so it grows on, as far as any blob extent may.
func (w *BlobWriter) leaveFullLocked() {
	switch {
	case w.spare != nil || w.current.sent >= maxBlobExtentBytes:
		w.current = nil
	case w.allocating.Taken() == 0:
		go w.allocateAhead()
	}
}

// settle records how an append ended. An extent is sealed by the last append to
// leave it, so none is acknowledged after the seal.
func (w *BlobWriter) settle(extent *blobExtent, end int64, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	extent.inFlight--
	if err == nil {
		extent.acknowledged = max(extent.acknowledged, end)
	} else if w.current == extent {
		w.current = nil
		if w.spare != nil && w.spare.suspectUntil() > w.set.client.uptime() {
			w.set.Drop(w.spare.id())
			w.spare = nil
		}
	}
	extent.check()
	if w.current != extent {
		w.sealIfIdleLocked(extent)
	}
}

func (w *BlobWriter) sealIfIdleLocked(extent *blobExtent) {
	if extent.inFlight == 0 && w.unsealed[extent] {
		delete(w.unsealed, extent)
		w.set.seal(extent.id(), extent.acknowledged)
		w.set.commitWanted.Notify()
	}
}

func (w *BlobWriter) nextLimit() int64 {
	var held int64
	for _, extent := range w.set.Extents(stream.Blobs) {
		held += extent.Length
	}
	return min(max(held/blobExtentsPerSet, minBlobExtentBytes), maxBlobExtentBytes)
}

// allocateAhead allocates ahead. If it fails, the write that needs an extent tries again.
func (w *BlobWriter) allocateAhead() { _ = w.allocateSpare(w.set.ctx) }

// allocateSpare makes sure that there is a spare, from which send takes its next extent.
func (w *BlobWriter) allocateSpare(ctx context.Context) error {
	if err := w.allocating.Acquire(ctx); err != nil {
		return err
	}
	defer w.allocating.Release()
	w.mu.Lock()
	closed, stocked := w.closed, w.spare != nil
	request := stream.AllocateRequest{Kind: stream.Blobs}
	if w.current != nil {
		request.Apart = w.current.nodes()
	}
	w.mu.Unlock()
	if closed {
		return rpc.Errorf(rpc.NotOwner, "set %d is being released", w.set.owner.Set)
	}
	if stocked {
		return nil
	}
	spare, err := w.set.allocate(ctx, request)
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		w.spare = spare
	}
	return err
}

// Open returns the extent being written and its length so far, or zeros.
func (w *BlobWriter) Open() (stream.ExtentID, int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current == nil {
		return 0, 0
	}
	return w.current.id(), w.current.acknowledged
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
	return w.allocating.Taken() > 0 || w.spare != nil && w.spare.id() == id
}

// Roll ends the extent being written, so that it can be collected.
func (w *BlobWriter) Roll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if extent := w.current; extent != nil {
		w.current = nil
		w.sealIfIdleLocked(extent)
	}
}

// Close seals every extent at what has been acknowledged so far. The caller
// must refer to no span that a Write returns afterwards.
func (w *BlobWriter) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed, w.current, w.spare = true, nil, nil
	for extent := range w.unsealed {
		w.set.seal(extent.id(), extent.acknowledged)
	}
	clear(w.unsealed)
}
