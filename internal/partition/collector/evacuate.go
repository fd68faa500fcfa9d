package collector

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

const (
	// Spans are copied in the order in which they lie, a batch to an append. One that is written in the disks' reserves is shorter, since little may fit there.
	batchBytes, borrowedBatchBytes = 1 << 20, 64 << 10
	batchesInFlight                = 4

	// So many rows are pointed at their copies at once, and share the log's appends.
	rowsInFlight = 256

	// A range remembers its last round of moves until its next collection. One of more than so many is followed by another at once.
	fewMoves = 256
)

// move is the rewriting of some live bytes. They are copied once, however many rows need them.
type move struct {
	from stream.Span
	to   atomic.Pointer[stream.Span] // Nil until the copy is durable.
}

// moves has the sorted, disjoint moves of each extent that is being emptied.
type moves map[stream.ExtentID][]*move

// covering returns the move that has all of span's bytes, or nil.
func (m moves) covering(span stream.Span) *move {
	inExtent := m[span.Extent]
	i := sort.Search(len(inExtent), func(i int) bool { return inExtent[i].from.End() >= span.End() })
	if i == len(inExtent) || inExtent[i].from.Offset > span.Offset {
		return nil
	}
	return inExtent[i]
}

// forward returns where span's bytes have been copied to, if they have.
func (m moves) forward(span stream.Span) (stream.Span, bool) {
	found := m.covering(span)
	if found == nil || found.to.Load() == nil {
		return stream.Span{}, false
	}
	to := found.to.Load()
	return stream.Span{Extent: to.Extent, Offset: to.Offset + span.Offset - found.from.Offset, Length: span.Length}, true
}

// empty moves the live bytes out of the chosen extents, after which a later collection finds those unused.
// Each round moves as many spans as there is memory for, and no more than an interruption may waste.
func (c *Collector) empty(ctx context.Context, chosen map[stream.ExtentID]bool, borrowed bool) (emptied bool, err error) {
	if len(chosen) == 0 {
		c.moves = nil
		return false, nil
	}
	c.borrowed = borrowed
	for {
		round, err := c.planRound(ctx, chosen, nil)
		copied := c.copiedBytes.Load()
		if err == nil && len(round.spans) > 0 {
			err = c.copyAll(ctx, c.config.Blobs)
			err = cmp.Or(err, c.relocateAll(ctx)) // What has been copied is kept, though the rest has failed.
		}
		if err != nil || round.leftOut == nil && len(round.spans) <= fewMoves || c.copiedBytes.Load() == copied {
			return true, err
		}
	}
}

// planRound replaces c.moves with those of the wanted rows, or of all if that is nil.
func (c *Collector) planRound(ctx context.Context, chosen map[stream.ExtentID]bool, wanted func([]byte, partition.Row) bool) (*plan, error) {
	round := &plan{limit: max(minMoves, c.config.Memory.maxMoves)}
	err := c.config.Rows.Sweep(ctx, func(key []byte, row partition.Row) error {
		if wanted != nil && !wanted(key, row) {
			return ctx.Err()
		}
		for _, span := range row.Spans {
			if chosen[span.Extent] {
				round.add(span)
			}
		}
		return ctx.Err()
	}, once)
	if err == nil {
		c.moves = round.moves(c.moves, func(id stream.ExtentID) bool { return !chosen[id] && c.config.Set.Lists(id) })
	}
	return round, err
}

func once() (again bool) { return false }

// batches divides the moves that have yet to be made, in the order in which they lie.
func (m moves) batches(mostBytes int64) (batches [][]*move) {
	room := int64(0)
	for _, id := range slices.Sorted(maps.Keys(m)) {
		for _, next := range m[id] {
			if next.to.Load() != nil {
				continue
			}
			stored := stream.StoredBytes(next.from.Length)
			if stored > room {
				batches, room = append(batches, nil), mostBytes
			}
			last := &batches[len(batches)-1]
			*last, room = append(*last, next), room-stored
		}
	}
	return batches
}

// copyAll makes the copies of c.moves.
func (c *Collector) copyAll(ctx context.Context, to *client.BlobWriter) error {
	mostBytes := int64(batchBytes)
	if c.borrowed {
		mostBytes = borrowedBatchBytes
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(batchesInFlight)
	for _, batch := range c.moves.batches(mostBytes) {
		copies.Go(func() error { return c.copyBatch(ctx, batch, to) })
	}
	return copies.Wait()
}

func (c *Collector) copyBatch(ctx context.Context, batch []*move, writer *client.BlobWriter) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	from := make([]stream.Span, len(batch))
	for i, m := range batch {
		from[i] = m.from
	}
	payloads, err := c.config.Streams.ReadSpans(client.WithClass(ctx, c.class), from)
	if err != nil {
		return err
	}
	copies, err := writer.Rewrite(ctx, payloads, c.borrowed)
	for i, to := range copies {
		if writer == c.config.Blobs {
			c.copiedBytes.Add(to.Length)
		}
		c.config.Copied.Add(to.Length)
		batch[i].to.Store(&to)
	}
	return err
}

// relocateAll points the rows at the copies that have been made.
func (c *Collector) relocateAll(ctx context.Context) error {
	rows, ctx := errgroup.WithContext(ctx)
	rows.SetLimit(rowsInFlight)
	copied := func(span stream.Span) bool { _, ok := c.moves.forward(span); return ok }
	err := c.config.Rows.Sweep(ctx, func(key []byte, row partition.Row) error {
		if slices.ContainsFunc(row.Spans, copied) {
			key := bytes.Clone(key)
			rows.Go(func() error {
				return c.config.Rows.Run("relocate", key, func(tx partition.Tx) error { return c.moves.relocate(tx, key) })
			})
		}
		return ctx.Err()
	}, once)
	return cmp.Or(rows.Wait(), err)
}

// class raises an evacuation that uploads have overtaken. No other garbage goes until it ends, so
// otherwise a disk that is too busy for background work would fill.
func (c *Collector) class() admission.Class {
	if uploaded := c.config.Blobs.Written() - c.copiedBytes.Load(); uploaded >= c.overtakenAt.Load() {
		return admission.Bulk
	}
	return admission.Compaction
}

// relocate reads the row afresh, since it may have changed while its spans were copied.
func (m moves) relocate(tx partition.Tx, key []byte) error {
	tx.Lock(keys.Boundary(key))
	row, found, err := tx.Get(key)
	if !found {
		return err
	}
	for i, span := range row.Spans {
		if to, ok := m.forward(span); ok {
			row.Spans[i] = to
		}
	}
	tx.Put(key, row)
	return nil
}
