package lsm

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

const (
	// A compaction installs its progress after this many tables, which bounds both
	// the work that an interruption wastes and the space that is held twice.
	tablesPerStep = 8
	// A table below this fraction of the target size is not worth keeping as it is.
	smallTableDivisor = 4
)

// Compact does one compaction, if the mode calls for any. An error, or the end of
// ctx, loses only its latest step. It may overlap Flush, but not itself.
func (t *Tree) Compact(ctx context.Context, mode Mode) error { return t.CompactInSteps(ctx, mode, nil) }

// CompactInSteps is Compact, which calls between, unless that is nil, after each step but the last.
func (t *Tree) CompactInSteps(ctx context.Context, mode Mode, between func(context.Context) error) error {
	t.measure(ctx)
	defer t.measure(ctx)
	v := t.view.Load()
	c := t.newCompaction(v.layout, t.choose(v.layout, mode))
	c.between = between
	if c.gathersAll {
		defer t.values.coldReads.Store(0)
	}
	return c.run(ctx)
}

// Rewrite is a compaction of Everything that keeps no table as it is.
func (t *Tree) Rewrite(ctx context.Context) error {
	defer t.measure(ctx)
	l := t.view.Load().layout
	c := t.newCompaction(l, t.choose(l, Everything))
	c.keepsNone = true
	return c.run(ctx)
}

// compaction merges adjacent runs into the oldest of them, from the lowest key to
// the highest, and drops their rows that newer runs hide. Below position the newer inputs are
// empty, so the tree is sound between any two steps, and each step starts afresh from the
// current view.
type compaction struct {
	tree     *Tree
	inputs   []uint64 // The runs' IDs, newest first.
	newest   uint64   // The ID of the tree's newest run when it began.
	position []byte
	between  func(context.Context) error

	keepsNone  bool
	gathersAll bool
	sparse     map[TableID]bool // Values in these sources are gathered in any case.

	hasGarbage bool // Some of the inputs' tombstones may hide nothing any more.

	// deadBytes is the garbage that each input has yet to lose. What flushes
	// charge to it meanwhile is shadowed by runs that the merge does not consult, and stays.
	deadBytes map[uint64]int64
}

func (t *Tree) newCompaction(l *layout, p plan) *compaction {
	runs := l.runs
	c := &compaction{tree: t, gathersAll: p.gathersAll, sparse: l.sources.sparse, deadBytes: map[uint64]int64{}}
	for _, r := range runs[p.first:p.end] {
		c.inputs, c.newest = append(c.inputs, r.id), runs[0].id
		c.deadBytes[r.id] = r.deadBytes
		c.hasGarbage = c.hasGarbage || r.deadBytes > 0
	}
	return c
}

func (c *compaction) run(ctx context.Context) error {
	if len(c.inputs) == 0 {
		return nil
	}
	for {
		if done, err := c.step(ctx); done || err != nil {
			return err
		}
		if c.between != nil {
			if err := c.between(ctx); err != nil {
				return err
			}
		}
		if err := c.interlude().run(ctx); err != nil {
			return err
		}
	}
}

// interlude returns a merge of runs that are newer than the inputs, which may be
// empty. Without it, flushes would pile up for as long as a large merge lasted.
func (c *compaction) interlude() *compaction {
	v := c.tree.view.Load()
	newer := sort.Search(len(v.runs), func(i int) bool { return v.runs[i].id <= c.inputs[0] })
	next := c.tree.policy.tier(v.shapes[:newer])
	if len(v.runs) >= crowdedRuns+quickMergeRuns/2 { // It lets a few gather, or it would rewrite them after every flush.
		next = thin(v.shapes[:newer])
	}
	merge := c.tree.newCompaction(v.layout, next)
	merge.between = c.between
	return merge
}

func (c *compaction) isInput(r run) bool { return slices.Contains(c.inputs, r.id) }

func (c *compaction) outputID() uint64 { return c.inputs[len(c.inputs)-1] }

func (c *compaction) step(ctx context.Context) (done bool, err error) {
	j, v, end := c.tree.begin(&c.tree.compaction)
	defer end()
	var newer, inputs, older []run
	var inputBytes int64
	for _, r := range v.runs {
		if c.isInput(r) {
			inputs, inputBytes = append(inputs, r), inputBytes+r.bytes()
		} else if r.id < c.outputID() {
			older = append(older, r)
		} else if r.id <= c.newest {
			newer = append(newer, r)
		}
	}
	out := c.tree.newRunWriter(ctx, j, inputBytes, c.tree.compactionYield)
	out.compacting, out.pointing = true, !c.gathersAll && slices.ContainsFunc(inputs, run.hasPointers)
	defer out.close()
	var m merger
	m.addRuns(ctx, inputs, keys.Interval{Start: c.position}, sstable.Access{Bulk: true})
	m.seek(c.position)
	above := newShadows(ctx, newer, c.position)
	if err := c.merge(&m, above, &prober{ctx: ctx, runs: older}, out); err != nil {
		return false, err
	}
	merged := keys.Interval{Start: c.position}
	if m.valid() {
		merged.End = bytes.Clone(m.key())
	}
	c.install(j, merged, out.windows, above)
	evictReplaced(inputs, merged, out.windows)
	c.position = merged.End
	return !m.valid(), nil
}

// merge writes one step's worth of tables, and leaves m at the first key that they lack.
func (c *compaction) merge(m *merger, newer *shadows, older *prober, out *runWriter) error {
	for m.valid() && len(out.job.written) < tablesPerStep {
		cursor := m.heads[0].source.(*runCursor)
		if w := cursor.windows[0]; cursor.atStart && c.canKeep(w, m, older) && !newer.reach(w.Interval) {
			if err := out.endTable(); err != nil {
				return err
			}
			out.windows = append(out.windows, w)
			m.seek(w.End)
			continue
		}
		key, value := m.key(), m.value()
		if err := out.step(len(value)); err != nil {
			return err
		}
		needed := value != nil
		if !needed {
			_, needed = older.probe(key)
		}
		if needed && !newer.hide(key) {
			if err := c.copyRow(cursor, out); err != nil {
				return err
			}
		}
		m.next()
	}
	if err := cmp.Or(m.err, newer.err); err != nil {
		return err
	}
	return out.endTable()
}

// canKeep reports whether the window that m is about to enter can go to the output
// as it is: no other input has a row within it, and rewriting would gain nothing.
func (c *compaction) canKeep(w *window, m *merger, older *prober) bool {
	if c.keepsNone || len(m.heads) > 1 && w.EndsAfter(m.heads[1].key) {
		return false
	}
	if w.clipped || w.hasPointers() || c.tree.straddlesApart(w) || w.table.Bytes < c.tree.tableBytes()/smallTableDivisor {
		return false
	}
	return !w.table.HasTombstones || !c.hasGarbage && slices.ContainsFunc(older.runs, func(r run) bool {
		return len(r.overlapping(w.Interval)) > 0
	})
}

// install replaces what the inputs had in the merged interval.
func (c *compaction) install(j *job, merged keys.Interval, windows []*window, newer *shadows) {
	t := c.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	output := run{windows: windows}.withoutDiscards(j.discards)
	current := t.view.Load()
	runs := slices.Clone(current.runs)
	at, found := slices.BinarySearchFunc(runs, c.outputID(), func(r run, id uint64) int { return cmp.Compare(id, r.id) })
	if !found { // It was emptied, by an earlier step or by a discard.
		runs = slices.Insert(runs, at, run{id: c.outputID()})
	}
	for i, r := range runs {
		if k := slices.IndexFunc(newer.runs, func(n run) bool { return n.id == r.id }); k >= 0 {
			runs[i].deadBytes += newer.spentBytes[k]
		}
		if !c.isInput(r) {
			continue
		}
		done, ahead := run{windows: r.overlapping(merged)}, run{windows: windowsFrom(r.windows, merged.Start)}
		freed := scale(c.deadBytes[r.id], done.bytes(), ahead.bytes())
		c.deadBytes[r.id] -= freed
		r.deadBytes = max(r.deadBytes-freed, 0)
		if i == at {
			runs[i] = r.replace(merged, output.windows)
		} else {
			runs[i] = r.replace(merged, nil)
		}
	}
	t.publish(current.buffers, runs)
}

// evictReplaced frees what the cache holds of the inputs' rows that were merged.
func evictReplaced(inputs []run, merged keys.Interval, output []*window) {
	for _, r := range inputs {
		for _, w := range r.overlapping(merged) {
			if kept := (run{windows: output}).windowAt(w.Start) == w; !kept {
				w.table.Evict(w.Intersect(merged))
			}
		}
	}
}
