package blob

import (
	"bytes"

	"strake/internal/partition"
)

// A restore writes a blob's rows in many commands, and may write them again until it raises its fence. An expiry
// meanwhile would judge by some of the rows, and remove what the others need. So a mark beside the rows that can expire
// names the restore. Whether that is under way is kept in the range's minimum versions, which neither a backup nor
// a second site gets. A mark that has been copied to another cluster therefore holds nothing up there.

// loadMark is stored as an upload that has no chunks.
type loadMark struct{ scope string }

func (m *loadMark) code(c *codec) { text(c, &m.scope) }

// begun is a guard that a range admits until the restore has marked one of its blobs.
func (m *loadMark) begun() partition.Guard { return partition.Guard{Scope: m.scope + "/begun"} }

func (b *uploads) loadMarkKey() []byte { return b.uploadKey(&Body{UploadID: "load"}) }

// MarkLoading keeps some blobs' rows from expiring for as long as their range admits the restore's scope.
// The caller holds the locks on the boundaries, and raises no minimum version itself.
func MarkLoading(tx partition.Tx, scope string, boundaries [][]byte) {
	mark := loadMark{scope}
	if begun := mark.begun(); len(boundaries) > 0 && begun.Passes(tx) {
		begun.Version++
		tx.RaiseMinVersion(begun)
	}
	for _, boundary := range boundaries {
		b := newRows(tx, boundary)
		b.put(b.uploads.loadMarkKey(), &mark, nil, uploadLife)
	}
}

// outwaitLoad reports whether the row that is due must stay for a restore's sake. The mark is
// renewed when it is due itself, and so brings the collector back to the others.
func (b *rows) outwaitLoad(due []byte) (loading bool, err error) {
	var mark loadMark
	key := b.uploads.loadMarkKey()
	_, found, err := b.get(key, &mark)
	loading = err == nil && found && !mark.begun().Passes(b.tx) && partition.Guard{Scope: mark.scope}.Passes(b.tx)
	if loading && bytes.Equal(due, key) {
		b.put(key, &mark, nil, uploadLife)
	}
	return loading, err
}
