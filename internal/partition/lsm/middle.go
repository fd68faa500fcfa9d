package lsm

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

const (
	// Up to this size, Middle counts partition keys rather than estimating bytes.
	exactMiddleBytes = 1 << 20
	middleSamples    = 512
)

// Middle returns a boundary above the tree's start that divides its data about
// evenly, or nil if there is none. Of a few rows it is the middle partition key's.
// It has rows on both sides, unless they all have one partition key.
func (t *Tree) Middle(ctx context.Context) ([]byte, error) {
	s := t.Latest(ctx)
	defer s.Release()
	stats := t.Stats()
	var middle []byte
	var err error
	if total := stats.ActiveBytes + stats.FrozenBytes + stats.TableBytes; total > exactMiddleBytes {
		middle, err = s.middleByBytes(total / middleSamples)
	}
	if middle == nil && err == nil {
		middle, err = s.middleByCount()
	}
	if err != nil || bytes.Compare(middle, t.bounds.Start) <= 0 {
		return nil, err
	}
	return middle, nil
}

// partitions returns the boundaries of up to limit partitions that have rows from start on.
func (s *Snapshot) partitions(start []byte, limit int) (boundaries [][]byte, err error) {
	it := s.Scan(keys.Interval{Start: start})
	for len(boundaries) < limit && it.Next() {
		boundaries = append(boundaries, bytes.Clone(keys.Boundary(it.Key())))
		it.SkipTo(keys.AfterPartition(it.Key()))
	}
	return boundaries, it.Err()
}

func (s *Snapshot) middleByCount() ([]byte, error) {
	const maxCounted = 1 << 17 // More than exactMiddleBytes can hold.
	boundaries, err := s.partitions(nil, maxCounted)
	if len(boundaries) == 0 {
		return nil, err
	}
	return boundaries[len(boundaries)/2], err
}

// middleByBytes returns nil if the estimate leaves no rows on one side.
func (s *Snapshot) middleByBytes(strideBytes int64) ([]byte, error) {
	samples, err := s.sampleKeys(strideBytes)
	if err != nil || len(samples) == 0 {
		return nil, err
	}
	slices.SortFunc(samples, bytes.Compare)
	first, err := s.partitions(nil, 1)
	if err != nil || len(first) == 0 {
		return nil, err
	}
	candidates, err := s.partitions(samples[len(samples)/2], 2)
	for _, candidate := range candidates {
		if !bytes.Equal(candidate, first[0]) {
			return candidate, err
		}
	}
	return nil, err
}

// sampleKeys returns one key for each strideBytes of the memtables and tables.
func (s *Snapshot) sampleKeys(strideBytes int64) (samples [][]byte, err error) {
	var passedBytes int64
	err = s.EachWeight(func(key []byte, size int64) {
		for passedBytes += size; passedBytes >= strideBytes; passedBytes -= strideBytes {
			samples = append(samples, bytes.Clone(key))
		}
	})
	return samples, err
}

// EachWeight passes the size of each row of the memtables, and of each block of the
// tables with one of its keys. It reads little but indexes, and counts garbage too.
func (s *Snapshot) EachWeight(pass func(key []byte, size int64)) error {
	return s.eachWeight(false, pass)
}

// EachResourceWeight is EachWeight for a caller that tells a tenant's containers, tables and queues apart.
// One block may point to the values of dozens, so it reads the tables that point into the log.
func (s *Snapshot) EachResourceWeight(pass func(key []byte, size int64)) error {
	return s.eachWeight(true, pass)
}

func (s *Snapshot) eachWeight(byResource bool, pass func(key []byte, size int64)) error {
	var m merger
	var timer slicer
	m.addBuffers(s.view.buffers, s.seq, false)
	for m.seek(nil); m.valid(); m.next() {
		pass(m.key(), int64(len(m.key())+len(m.value())))
		if err := timer.step(s.ctx, 0); err != nil {
			return err
		}
	}
	for _, r := range s.view.runs {
		for _, w := range r.windows {
			if err := w.eachWeight(s.ctx, byResource, pass); err != nil {
				return err
			}
			runtime.Gosched()
		}
	}
	return nil
}

// eachWeight spreads the values that were left in the log evenly over the blocks, unless that could charge one tenant or resource for another's.
func (w *window) eachWeight(ctx context.Context, byResource bool, pass func(key []byte, size int64)) error {
	if !w.hasPointers() {
		return w.table.EachBlock(ctx, w.Interval, pass)
	}
	if w.outside.oneTenant && (!byResource || bytes.Equal(keys.Resource(w.Start), keys.Resource(w.End))) {
		var blockBytes int64
		if err := w.table.EachBlock(ctx, keys.Interval{}, func(_ []byte, size int64) { blockBytes += size }); err != nil {
			return err
		}
		return w.table.EachBlock(ctx, w.Interval, func(key []byte, size int64) { pass(key, size+scale(w.outside.bytes, size, blockBytes)) })
	}
	var rows sstable.Cursor
	defer rows.Close()
	rows.Reset(ctx, w.table, w.End, sstable.Access{Bulk: true})
	for more := rows.Seek(w.Start); more; more = rows.Next() {
		p, _ := w.outside.parsePointer(rows.Value()) // Its size is zero unless it is one.
		pass(rows.Key(), int64(len(rows.Key())+len(rows.Value())+p.size))
	}
	return rows.Err()
}
