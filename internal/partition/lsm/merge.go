package lsm

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/memtable"
	"strake/internal/partition/lsm/sstable"
	"strake/internal/wait"
)

// source is a memtable's or a run's rows, in order. A nil value is a tombstone.
// It moves only forward, and not at all once it has reported the end.
type source interface {
	Seek(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
}

// merger shows the newest version of each key in some sources, tombstones included.
type merger struct {
	heads   []head // By key and then age. Exhausted sources are removed.
	started bool
	atOnce  int   // How many runs its first seek may read at once, or zero to read them in turn.
	err     error // Set by a source that fails, which ends the merge.

	bufferCursors []memtable.Cursor
	runCursors    []runCursor
}

// reset makes the merger empty, and keeps only its memory.
func (m *merger) reset() {
	clear(m.heads[:cap(m.heads)])
	clear(m.bufferCursors)
	for i := range m.runCursors {
		m.runCursors[i].Close()
		m.runCursors[i].runPosition = runPosition{}
	}
	*m = merger{heads: m.heads[:0], bufferCursors: m.bufferCursors[:0], runCursors: m.runCursors[:0]}
}

type head struct {
	source source
	key    []byte
	age    int
}

// addBuffers and addRuns may each be called once, in that order, before the first seek.
func (m *merger) addBuffers(buffers []*buffer, seq uint64, onePartition bool) {
	m.bufferCursors = slices.Grow(m.bufferCursors, len(buffers))[:len(buffers)]
	for i, b := range buffers {
		if b.rows.Bytes() > 0 {
			m.bufferCursors[i] = b.rows.Cursor(seq, onePartition)
			m.heads = append(m.heads, head{source: &m.bufferCursors[i], age: len(m.heads)})
		}
	}
}

func (m *merger) addRuns(ctx context.Context, runs []run, within keys.Interval, access sstable.Access) {
	m.runCursors = slices.Grow(m.runCursors, len(runs))[:len(runs)]
	for i, r := range runs {
		if access.OnePartition && !r.filter.Admits(access.PartitionHash) {
			continue
		}
		if windows := r.overlapping(within); len(windows) > 0 {
			m.runCursors[i].runPosition = runPosition{ctx: ctx, windows: windows, within: within, access: access, err: &m.err}
			m.heads = append(m.heads, head{source: &m.runCursors[i], age: len(m.heads)})
		}
	}
}

func (m *merger) valid() bool   { return len(m.heads) > 0 && m.err == nil }
func (m *merger) key() []byte   { return m.heads[0].key }
func (m *merger) value() []byte { return m.heads[0].source.Value() }

// seq is for a merger of memtables alone.
func (m *merger) seq() uint64 { return m.heads[0].source.(*memtable.Cursor).Seq() }

// seek moves to the first key at or after key, unless it is there already.
// The key must not be one that a source returned.
func (m *merger) seek(key []byte) {
	behind := 0
	for behind < len(m.heads) && (!m.started || bytes.Compare(m.heads[behind].key, key) < 0) {
		behind++
	}
	first := !m.started && m.atOnce > 0
	m.started = true
	for i := behind - 1; i >= 0 && m.err == nil; i-- {
		c, isRun := m.heads[i].source.(*runCursor)
		m.reorder(i, m.heads[i].source.Seek(key))
		if first && isRun && c.HasMissed() && m.err == nil {
			i = m.seekRunsTogether(c.ctx, i, key)
		}
	}
}

// seekRunsTogether makes the first seek in the runs among the heads before end, and returns how many heads are left before those.
// Once one run's block was not cached, the others' seldom are, and a scan would wait for each in turn. See journal/many-rows.md.
func (m *merger) seekRunsTogether(ctx context.Context, end int, key []byte) (start int) {
	start = slices.IndexFunc(m.heads[:end], func(h head) bool { _, isRun := h.source.(*runCursor); return isRun })
	if start < 0 || end-start < 2 {
		return end
	}
	waiting, err := wait.Announce(ctx)
	more := make([]bool, end)
	var seeks errgroup.Group
	seeks.SetLimit(m.atOnce)
	for i := start; i < end && err == nil; i++ {
		c := m.heads[i].source.(*runCursor)
		seeks.Go(func() (err error) {
			c.ctx, c.err = waiting, &err
			more[i] = c.Seek(key)
			c.ctx, c.err = ctx, &m.err
			c.SetContext(ctx)
			return err
		})
	}
	m.err = cmp.Or(err, seeks.Wait())
	for i := end - 1; i >= start; i-- {
		m.reorder(i, more[i])
	}
	return start
}

// next moves past every version of the current key.
func (m *merger) next() {
	versions := 1
	for versions < len(m.heads) && bytes.Equal(m.heads[versions].key, m.key()) {
		versions++
	}
	for i := versions - 1; i >= 0 && m.err == nil; i-- {
		m.reorder(i, m.heads[i].source.Next())
	}
}

// reorder puts a head that has moved in its place among those after it.
func (m *merger) reorder(i int, more bool) {
	if !more {
		m.heads = slices.Delete(m.heads, i, i+1)
		return
	}
	moved := m.heads[i]
	moved.key = moved.source.Key()
	for ; i+1 < len(m.heads); i++ {
		next := m.heads[i+1]
		if order := bytes.Compare(moved.key, next.key); order < 0 || order == 0 && moved.age < next.age {
			break
		}
		m.heads[i] = next
	}
	m.heads[i] = moved
}

// runCursor is the source for a run.
type runCursor struct {
	sstable.Cursor
	runPosition
}

type runPosition struct {
	ctx     context.Context
	windows []*window // The current one and those after it.
	within  keys.Interval
	access  sstable.Access
	err     *error
	open    bool // Whether Cursor is in the current window.
	atStart bool // Whether it is at that window's first row.

	prefetched prefetched
}

// Value returns the current value, unless the cursor is atPointer.
func (c *runCursor) Value() []byte { return c.windows[0].outside.untagged(c.Cursor.Value()) }

func (c *runCursor) atPointer() bool { return c.windows[0].outside.isPointer(c.Cursor.Value()) }

func (c *runCursor) pointer() (pointer, error) {
	return c.windows[0].outside.parsePointer(c.Cursor.Value())
}

func (c *runCursor) Seek(key []byte) bool {
	if rest := windowsFrom(c.windows, key); len(rest) < len(c.windows) {
		c.windows, c.open = rest, false
	}
	for len(c.windows) > 0 {
		w := c.windows[0]
		if !c.open {
			c.Reset(c.ctx, w.table, w.Intersect(c.within).End, c.access)
			c.open = true
		}
		c.atStart = bytes.Compare(key, w.Start) <= 0
		if c.atStart {
			key = w.Start
		}
		if c.Cursor.Seek(key) {
			return true
		}
		c.leaveWindow()
	}
	return false
}

func (c *runCursor) Next() bool {
	c.atStart = false
	if c.Cursor.Next() {
		return true
	}
	c.leaveWindow()
	return c.Seek(nil)
}

func (c *runCursor) leaveWindow() {
	c.windows, c.open = c.windows[1:], false
	if err := c.Err(); err != nil {
		c.windows, *c.err = nil, err
	}
}
