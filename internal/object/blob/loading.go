package blob

import (
	"bytes"

	"strake/internal/object/loading"
	"strake/internal/partition"
)

// A restore writes a blob's rows in many commands, and may write them again until it raises its fence. An expiry
// meanwhile would judge by some of the rows, and remove what the others need. So a mark beside the rows that can expire
// names the restore, and counts while that is under way in the range.

// loadMark is stored as an upload that has no chunks.
type loadMark struct{ scope string }

func (m *loadMark) code(c *codec) { text(c, &m.scope) }

func (b *uploads) loadMarkKey() []byte { return b.uploadKey(&Body{UploadID: "load"}) }

// MarkLoading keeps some blobs' rows from expiring until the restore ends in their range.
// The caller holds the locks on the boundaries, and raises no minimum version itself.
func MarkLoading(tx partition.Tx, scope string, boundaries [][]byte) {
	mark := loadMark{scope}
	if len(boundaries) > 0 {
		loading.Restore(scope).Begin(tx)
	}
	for _, boundary := range boundaries {
		b := newRows(tx, boundary)
		b.put(b.uploads.loadMarkKey(), &mark, nil, uploadLife)
	}
}

// outwaitLoad reports whether the row that is due must stay for a restore's sake. The mark is
// renewed when it is due itself, and so brings the collector back to the others.
func (b *rows) outwaitLoad(due []byte) (waits bool, err error) {
	var mark loadMark
	key := b.uploads.loadMarkKey()
	_, found, err := b.get(key, &mark)
	waits = err == nil && found && loading.Restore(mark.scope).In(b.tx) == loading.UnderWay
	if waits && bytes.Equal(due, key) {
		b.put(key, &mark, nil, uploadLife)
	}
	return waits, err
}
