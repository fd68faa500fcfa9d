package lsm

import (
	"context"
	"slices"

	"strake/internal/partition/lsm/memtable"
	"strake/internal/partition/lsm/sstable"
)

// A flush learns how much it overwrites by probing for a sample of its puts: one
// in putsPerSample, and all the large ones.
const (
	putsPerSample      = 7 // Prime, so as not to fall in step with patterns of rows.
	alwaysSampledBytes = 8 << 10
)

// maxFilteredRuns bounds the memory of the runs' filters, which is outside the cache.
const maxFilteredRuns = 12

// Flush writes all frozen memtables, which must be durable, as the newest run.
// After an error it may be tried again. It may overlap Compact, but not itself.
func (t *Tree) Flush(ctx context.Context) error {
	j, v, end := t.begin(&t.flush)
	defer end()
	if len(v.frozen()) == 0 {
		return nil
	}
	f := flush{view: v, older: newFlushProber(ctx, v.runs, t.filterTimeout), killedBytes: make([]int64, len(v.runs))}
	discarded := maskFor(v.frozen(), memtable.Newest, t.bounds)
	f.discards = planDiscards(ctx, discarded, v.runs)
	if t.leavesInLog() {
		f.logged = t.chooseLogSources(v.frozen())
	}
	f.out = t.newRunWriter(ctx, j, t.Stats().FrozenBytes-f.logged.valueBytes(), t.flushYield)
	defer f.out.close()
	f.out.pointing = len(f.logged) > 0
	if err := f.write(discarded); err != nil {
		return err
	}
	t.aroundInstall(func() { t.installFlush(&f) })
	if !t.hurried() {
		t.measure(ctx)
	}
	return nil
}

type flush struct {
	view        *view
	out         *runWriter
	logged      logSources
	older       *flushProber
	discards    []discard
	puts        int
	keys        sstable.KeySet
	filter      sstable.Filter
	killedBytes []int64 // What the new run turns to garbage in each of the view's runs.
}

func (f *flush) write(discarded mask) error {
	var m merger
	m.addBuffers(f.view.frozen(), memtable.Newest, false)
	for m.seek(nil); m.valid(); m.next() {
		key, value := m.key(), m.value()
		if err := f.out.step(len(value)); err != nil {
			return err
		}
		f.older.pass(len(value))
		if _, hidden := discarded.hides(key); hidden {
			continue
		}
		if value != nil {
			f.samplePut(key, value)
		} else if !f.needsTombstone(key) {
			continue
		}
		if err := f.add(key, value, m.seq()); err != nil {
			return err
		}
	}
	f.logged.finish()
	f.filter = f.keys.Filter()
	return f.out.endTable()
}

func (f *flush) add(key, value []byte, seq uint64) error {
	f.keys.Add(key)
	if len(f.logged) > 0 {
		if p, ok := f.logged.point(f.out.tree, seq, value); ok {
			return f.out.addPointer(key, p, true)
		}
	}
	return f.out.add(key, value, true)
}

func (f *flush) samplePut(key, value []byte) {
	weight := int64(1)
	if len(value) < alwaysSampledBytes {
		f.puts++
		if f.puts%putsPerSample != 0 {
			return
		}
		weight = putsPerSample
	}
	if old, shadows := f.older.probe(key); shadows {
		f.killedBytes[old.run] += weight * old.rowBytes
	}
}

// needsTombstone is false for a key that lived and died in memory. The answer
// outlasts a concurrent compaction, which adds no key to the older runs.
func (f *flush) needsTombstone(key []byte) bool {
	old, shadows := f.older.probe(key)
	if shadows {
		f.killedBytes[old.run] += old.rowBytes
	}
	return shadows
}

func (t *Tree) installFlush(f *flush) {
	t.mu.Lock()
	defer t.mu.Unlock()
	current := t.view.Load()
	runs := slices.Clone(current.runs)
	for i, killed := range f.killedBytes {
		// If the run has been merged since, its rows are in the next older one.
		if at := slices.IndexFunc(runs, func(r run) bool { return r.id <= f.view.runs[i].id }); at >= 0 {
			runs[at].deadBytes += killed
		}
	}
	for i, r := range runs {
		runs[i] = r.withoutDiscards(f.discards)
		runs[i].deadBytes = scale(r.deadBytes, runs[i].bytes(), r.bytes())
	}
	if t.compaction != nil {
		t.compaction.discards = append(t.compaction.discards, f.discards...)
	}
	t.lastRunID++
	runs = slices.Insert(runs, 0, run{windows: f.out.windows, id: t.lastRunID, filter: f.filter})
	if len(runs) > maxFilteredRuns {
		runs[maxFilteredRuns].filter = sstable.Filter{}
	}
	t.publish(slices.Clone(current.buffers[:len(current.buffers)-len(f.view.frozen())]), runs)
}
