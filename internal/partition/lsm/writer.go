package lsm

import (
	"bytes"
	"context"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

// runWriter turns rows, in order, into the windows of a run.
type runWriter struct {
	compacting  bool
	pointing    bool     // Its tables have tags. It is set before the first row.
	outside     *outside // Of the table that is being built.
	sourceIndex map[*valueSource]int
	tagged      []byte
	ctx         context.Context
	tree        *Tree
	job         *job
	builder     *sstable.Builder
	slicer      slicer
	firstKey    []byte
	edge        []byte // The table must end before this key, unless it is nil.
	windows     []*window
}

func (t *Tree) newRunWriter(ctx context.Context, j *job, expectedBytes int64, yield Yield) *runWriter {
	return &runWriter{
		ctx: ctx, tree: t, job: j, builder: t.storage.NewBuilder(min(expectedBytes, t.tableBytes())),
		slicer: slicer{yield: yield},
	}
}

func (w *runWriter) close() { w.builder.Close() }

// step accounts for a row that has been read, whether or not it is added.
func (w *runWriter) step(valueBytes int) error { return w.slicer.step(w.ctx, valueBytes) }

func (w *runWriter) add(key, value []byte, warm bool) error {
	if err := w.beginRow(key); err != nil {
		return err
	}
	if w.pointing && value != nil {
		w.tagged = append(append(w.tagged[:0], tagInline), value...)
		value = w.tagged
	}
	return w.addStored(key, value, warm)
}

func (w *runWriter) addPointer(key []byte, p pointer, warm bool) error {
	if err := w.beginRow(key); err != nil {
		return err
	}
	index, listed := w.sourceIndex[p.source]
	if !listed {
		index = len(w.outside.sources)
		w.sourceIndex[p.source], w.outside.sources = index, append(w.outside.sources, sourceUse{valueSource: p.source})
	}
	w.outside.sources[index].pointers++
	w.outside.bytes += int64(p.size)
	w.tagged = p.appendTo(w.tagged[:0], index)
	return w.addStored(key, w.tagged, warm)
}

func (w *runWriter) beginRow(key []byte) error {
	if !w.builder.Empty() && w.edge != nil && bytes.Compare(key, w.edge) >= 0 {
		if err := w.endTable(); err != nil {
			return err
		}
	}
	if w.builder.Empty() {
		w.firstKey, w.edge = bytes.Clone(key), edgeAfter(key, w.tree.apart)
		if w.pointing {
			w.outside, w.sourceIndex = new(outside), map[*valueSource]int{}
		}
	}
	return nil
}

func (w *runWriter) addStored(key, value []byte, warm bool) error {
	w.builder.SkipCompression = w.tree.hurried()
	w.builder.Add(key, value, warm)
	if w.builder.Bytes() < w.tree.tableBytes() {
		return nil
	}
	return w.endTable()
}

// edgeAfter returns the first of an interval's two edges that lies after key, or nil.
func edgeAfter(key []byte, interval keys.Interval) []byte {
	for _, edge := range [][]byte{interval.Start, interval.End} {
		if bytes.Compare(key, edge) < 0 {
			return edge
		}
	}
	return nil
}

// endTable stores the rows that are not yet in a window.
func (w *runWriter) endTable() error {
	if w.builder.Empty() {
		return nil
	}
	interval := keys.Interval{Start: w.firstKey, End: successor(w.builder.LastKey())}
	if w.pointing {
		w.outside.oneTenant = bytes.Equal(keys.Tenant(w.firstKey), keys.Tenant(w.builder.LastKey()))
	}
	table, err := w.builder.Finish(w.ctx)
	if err != nil {
		return err
	}
	table.Compacted = w.compacting
	w.windows = append(w.windows, newWindow(table, w.outside, interval, false, table.Bytes, true))
	w.noteWritten(table.ID)
	return nil
}

func (w *runWriter) noteWritten(id TableID) {
	w.tree.mu.Lock()
	defer w.tree.mu.Unlock()
	w.job.written = append(w.job.written, id)
}
