package collector

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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
	rowsInFlight = 4

	// A range remembers its last round of moves until its next collection. One of more than so many is followed by another at once.
	fewMoves = 256
)

// move is the rewriting of some live bytes. They are copied once, when the first row needs them.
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
// Each round moves as many spans as there is memory for.
func (c *Collector) empty(ctx context.Context, chosen map[stream.ExtentID]bool, borrowed bool) (emptied bool, err error) {
	if len(chosen) == 0 {
		c.moves = nil
		return false, nil
	}
	c.borrowed = borrowed
	for {
		planned, err := c.planRound(ctx, chosen)
		copied := c.copiedBytes.Load()
		if err == nil && planned > 0 {
			err = c.evacuate(ctx)
		}
		if err != nil || planned <= fewMoves || c.copiedBytes.Load() == copied {
			return true, err
		}
	}
}

// planRound replaces c.moves, and returns their number.
func (c *Collector) planRound(ctx context.Context, chosen map[stream.ExtentID]bool) (int, error) {
	round := plan{limit: max(minMoves, c.config.Memory.maxMoves)}
	err := c.config.Rows.Sweep(ctx, func(_ []byte, row partition.Row) error {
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
	return len(round.spans), err
}

func once() (again bool) { return false }

// evacuate carries out c.moves.
func (c *Collector) evacuate(ctx context.Context) error {
	rows, ctx := errgroup.WithContext(ctx)
	rows.SetLimit(rowsInFlight)
	err := c.config.Rows.Sweep(ctx, func(key []byte, row partition.Row) error {
		var needed []*move
		for _, span := range row.Spans {
			if found := c.moves.covering(span); found != nil {
				needed = append(needed, found)
			}
		}
		if len(needed) > 0 {
			key := bytes.Clone(key)
			rows.Go(func() error { return c.moveRow(ctx, key, needed) })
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

func (c *Collector) moveRow(ctx context.Context, key []byte, needed []*move) error {
	for _, m := range needed {
		if err := c.copyOnce(ctx, m); err != nil {
			return err
		}
	}
	return c.config.Rows.Run("relocate", key, func(tx partition.Tx) error { return c.moves.relocate(tx, key) })
}

func (c *Collector) copyOnce(ctx context.Context, m *move) error {
	_, err, _ := c.copying.Do(fmt.Sprint(m.from), func() (any, error) { return nil, c.copyUnlessCopied(ctx, m) })
	return err
}

func (c *Collector) copyUnlessCopied(ctx context.Context, m *move) error {
	if m.to.Load() != nil {
		return nil
	}
	data, err := c.config.Streams.Read(client.WithClass(ctx, c.class), nil, m.from, 0, m.from.Length)
	if err != nil {
		return err
	}
	write := c.config.Blobs.Write
	if c.borrowed {
		write = c.config.Blobs.WriteToReserve
	}
	to, err := write(ctx, data)
	if err != nil {
		return err
	}
	c.copiedBytes.Add(to.Length)
	c.config.Copied.Add(to.Length)
	m.to.Store(&to)
	return nil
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
