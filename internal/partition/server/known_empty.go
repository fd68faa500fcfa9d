package server

import (
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
)

// An interval joins the commit pipeline's known-empty intervals under its lock, and leaves them before any later write that could end it is applied.
// So if it is empty in a snapshot that has all earlier records, it is empty in every later one for as long as it is in its set.

func (p *commitPipeline) forgetEmptyLocked(batch lsm.Batch) {
	if len(p.knownEmpty) == 0 {
		return
	}
	for w := range batch.Writes() {
		if w.Kind != lsm.KindDiscard {
			p.knownEmpty.NoteWrite(w.Key, w.Kind == lsm.KindDelete)
		}
	}
}

func (t *tx) PastEmpty(of partition.Interest, key []byte) []byte {
	p, seen := t.r.commits, t.view().Seq()
	p.atLogEnd(func(uint64) { key = p.knownEmpty.Past(of, key, seen) })
	return key
}

func (t *tx) NoteEmpty(of partition.Interest, within keys.Interval, holds func(keys.Interval) bool) (identity uint64) {
	p, seen := t.r.commits, t.view().Seq()
	var added []*partition.EmptyInterval
	p.atLogEnd(func(uint64) { added = p.knownEmpty.Add(of, within) })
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
				p.knownEmpty.Forget(of, part.Start, part.Start)
			}
		}
		identity = p.knownEmpty.Identity(of, within, seen)
	})
	return identity
}

// inLatestState lets read see every record that has been applied, durable or not, and returns the last of those.
func inLatestState(t *tx, read func()) (sequence uint64) {
	snapshot, scan := t.snapshot, t.scan
	t.snapshot = t.r.Tree.Latest(&txContext{t.r.life.ctx, t})
	defer func() {
		t.snapshot.Release()
		t.snapshot, t.scan = snapshot, scan
	}()
	read()
	return t.snapshot.Seq()
}
