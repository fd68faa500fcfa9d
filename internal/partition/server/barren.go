package server

import (
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
)

// An interval joins the commit pipeline's barren sets under its lock, and leaves them before any later write that could end it is applied.
// So if it is barren in a snapshot that has all earlier records, it is barren in every later one for as long as it is in its set.

func (p *commitPipeline) forgetBarrenLocked(batch lsm.Batch) {
	if len(p.barren) == 0 {
		return
	}
	for w := range batch.Writes() {
		if w.Kind != lsm.KindDiscard {
			p.barren.NoteWrite(w.Key, w.Kind == lsm.KindDelete)
		}
	}
}

func (t *tx) PastBarren(of partition.Interest, key []byte) []byte {
	p, seen := t.r.commits, t.view().Seq()
	p.atLogEnd(func(uint64) { key = p.barren.Past(of, key, seen) })
	return key
}

func (t *tx) NoteBarren(of partition.Interest, within keys.Interval, holds func(keys.Interval) bool) (identity uint64) {
	p, seen := t.r.commits, t.view().Seq()
	var added []*partition.Barren
	p.atLogEnd(func(uint64) { added = p.barren.Add(of, within) })
	held := make([]bool, len(added))
	since := inLatestState(t, func() {
		for i, part := range added {
			held[i] = t.snapshot.Seq() == seen || holds(part.Interval)
		}
	})
	p.atLogEnd(func(uint64) {
		for i, part := range added {
			if held[i] && t.failure == nil {
				part.Since = since
			} else {
				p.barren.Forget(of, part.Start, part.Start)
			}
		}
		identity = p.barren.Identity(of, within, seen)
	})
	return identity
}

// inLatestState lets read see every record that has been applied, durable or not, and returns the last of those.
func inLatestState(t *tx, read func()) (sequence uint64) {
	snapshot, scan := t.snapshot, t.scan
	t.snapshot = t.r.tree.Latest(&txContext{t.r.life.ctx, t})
	defer func() {
		t.snapshot.Release()
		t.snapshot, t.scan = snapshot, scan
	}()
	read()
	return t.snapshot.Seq()
}
