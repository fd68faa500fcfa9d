package manager

import (
	"github.com/google/btree"

	"strake/internal/coordinator"
	"strake/internal/stream"
)

// deletedIDs is the record of every extent that has been deleted, and is kept for good: a
// node that confirmed a deletion may come back with an old disk, years later. IDs are
// given out in order, so it is stored as runs, of which there is about one for each live extent at most.
type deletedIDs struct{ runs *btree.BTreeG[run] }

// run is the IDs from first up to, but not including, end.
type run struct{ first, end stream.ExtentID }

func newDeletedIDs() deletedIDs {
	const degree = 64
	return deletedIDs{btree.NewG(degree, func(a, b run) bool { return a.first < b.first })}
}

// before returns the last run that starts at or before id, or else an empty one.
func (d deletedIDs) before(id stream.ExtentID) (found run) {
	d.runs.DescendLessOrEqual(run{first: id}, func(r run) bool {
		found = r
		return false
	})
	return found
}

func (d deletedIDs) has(id stream.ExtentID) bool { return id < d.before(id).end }

// add returns the ops that record the deletion of id.
func (d deletedIDs) add(id stream.ExtentID) (ops []coordinator.Op) {
	joined := run{id, id + 1}
	switch left := d.before(id); {
	case left.end > id:
		return nil
	case left.end == id:
		joined.first = left.first
	}
	if right, found := d.runs.Delete(run{first: id + 1}); found {
		joined.end = right.end
		ops = append(ops, coordinator.Op{Key: recordKey(deletedRecord, right.first)})
	}
	d.runs.ReplaceOrInsert(joined)
	return append(ops, joined.op())
}
