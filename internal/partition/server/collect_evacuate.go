package server

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

const (
	// Blob extents are rewritten while they take more than maxBlobOverhead beyond
	// their live data, and that waste is at least minReclaimBytes.
	maxBlobOverhead = 0.25
	minReclaimBytes = 1 << 20

	// maxEvacuationBytes bounds the live data that one collection copies.
	maxEvacuationBytes = 2 << 30
	movesInFlight      = 4
)

// extentUse is how much of a sealed blob extent is needed.
type extentUse struct {
	id           stream.ExtentID
	length, live int64
}

// worthSealing reports whether an open extent is garbage enough to end early.
func worthSealing(length, live int64) bool {
	return length-live >= minReclaimBytes && 2*live < length
}

// chooseSparse picks the extents to rewrite: the emptiest, until the rest are
// within maxBlobOverhead.
func chooseSparse(used []extentUse) map[stream.ExtentID]bool {
	var live, waste, copied int64
	for _, use := range used {
		live, waste = live+min(use.live, use.length), waste+max(0, use.length-use.live)
	}
	fullness := func(use extentUse) float64 { return float64(use.live) / float64(use.length) }
	emptiestFirst := slices.SortedFunc(slices.Values(used), func(a, b extentUse) int { return cmp.Compare(fullness(a), fullness(b)) })

	sparse := map[stream.ExtentID]bool{}
	for _, use := range emptiestFirst {
		if waste < minReclaimBytes || float64(waste) <= maxBlobOverhead*float64(live) || copied >= maxEvacuationBytes {
			break
		}
		sparse[use.id] = true
		waste, copied = waste-(use.length-use.live), copied+use.live
	}
	return sparse
}

// evacuate copies live spans out of the given extents, which a later collection
// then finds unused. Rows of one partition key that share a span, as a blob and
// its snapshots do, go on sharing it.
func (r *Range) evacuate(ctx context.Context, sparse map[stream.ExtentID]bool) error {
	snapshot := r.tree.Latest(ctx)
	defer snapshot.Release()
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(movesInFlight)

	var group []spansOfRow
	dispatch := func() {
		if rows := group; len(rows) > 0 {
			moves.Go(func() error { return r.move(ctx, rows) })
		}
		group = nil
	}
	err := sweep(&snapshot, r.bounds, func(key []byte, row partition.Row) error {
		if spans := slices.DeleteFunc(row.Spans, func(span stream.Span) bool { return !sparse[span.Extent] }); len(spans) > 0 {
			if len(group) > 0 && !bytes.Equal(keys.Boundary(key), keys.Boundary(group[0].key)) {
				dispatch()
			}
			group = append(group, spansOfRow{bytes.Clone(key), spans})
		}
		return ctx.Err()
	})
	dispatch()
	return cmp.Or(moves.Wait(), err)
}

type spansOfRow struct {
	key   []byte
	spans []stream.Span
}

// move copies the spans of one partition key's rows and points the rows at the copies.
func (r *Range) move(ctx context.Context, rows []spansOfRow) error {
	copies := map[stream.Span]stream.Span{}
	for _, row := range rows {
		for _, span := range row.spans {
			if _, done := copies[span]; done {
				continue
			}
			data, err := r.server.config.Streams.Read(ctx, nil, span, 0, span.Length)
			if err == nil {
				copies[span], err = r.blobs.Write(ctx, data)
			}
			if err != nil {
				return err
			}
		}
		if err := r.runOwn("relocate", row.key, func(tx partition.Tx) error { return relocate(tx, row.key, copies) }); err != nil {
			return err
		}
	}
	return nil
}

// relocate reads the row afresh, since it may have changed while its spans were copied.
func relocate(tx partition.Tx, key []byte, copies map[stream.Span]stream.Span) error {
	tx.Lock(keys.Boundary(key))
	row, found, err := tx.Get(key)
	if !found {
		return err
	}
	for i, span := range row.Spans {
		if moved, ok := copies[span]; ok {
			row.Spans[i] = moved
		}
	}
	tx.Put(key, row)
	return nil
}
