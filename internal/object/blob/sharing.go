package blob

import (
	"bytes"

	"strake/internal/format"
	"strake/internal/partition/keys"
)

// A flush or an append only adds segments, so a previous version of such a blob needs no copy of them. Nor, from format 9, does a snapshot. It keeps the
// layout's ID, and its tailFrom says how many are its own. Each head that shares a layout has a row that says so.
// These sort by falling tailFrom, so the first tells which segments are still needed.

// sharerKey is the key of the row for a version that shares a layout.
func (b *layouts) sharerKey(l *layout, version Ticks) []byte {
	return b.key(sharerRow, int64(l.id), endless-l.tailFrom, int64(version))
}

// sharerID stands in the place of a version in a head's sharerKey. A snapshot's is negative, since a version may begin at its time.
func sharerID(h *head) Ticks {
	if _, name := keys.Split(h.key); name[0] == snapshotRow {
		return -Ticks(lastNumber(h.key))
	}
	return h.Version
}

// ownerKey is the key of the row for the head that a shared layout was made for. That one may go on adding segments.
func (b *layouts) ownerKey(l *layout) []byte {
	return b.sharerKey(&layout{id: l.id, tailFrom: endless}, 0)
}

// share records that a previous version or a snapshot uses the layout as it is now.
func (b *layouts) share(l *layout, version Ticks) {
	if l.tailFrom > 0 {
		b.put(b.ownerKey(l), &none{}, nil, 0)
		b.put(b.sharerKey(l, version), &none{}, nil, 0)
	}
}

// setApart keeps a new snapshot, which has its blob's layout, from the blob's later changes.
// An append blob's is shared only if it is long, since shared segments cannot be packed.
func (b *layouts) setApart(taken *head) error {
	mayShare, limit := taken.Type != PageBlob && taken.tailFrom > 0 && b.tx.Format().AtLeast(format.V9), maxPieces
	if mayShare {
		limit = stepPieces
	}
	if !mayShare || taken.Type == AppendBlob {
		pieces, reached, err := b.somePieces(taken, 0, taken.Size, limit)
		switch {
		case err != nil:
			return err
		case reached == taken.Size:
			taken.layout = b.newLayout(pieces, taken.born)
			return nil
		case !mayShare:
			return errTooFragmented
		}
	}
	b.share(&taken.layout, sharerID(taken))
	return nil
}

// dropLayout removes the segments that no head but h needs.
func (b *layouts) dropLayout(h *head) error {
	l := &h.layout
	if l.tailFrom == 0 {
		return nil
	} else if l.id == 0 {
		return b.dropLayoutZero(h)
	}
	own := b.sharerKey(l, sharerID(h))
	_, isSharer, err := b.tx.Get(own)
	if err != nil {
		return err
	}
	if !isSharer {
		own = b.ownerKey(l)
	}
	needed, err := b.neededByOthers(l, own)
	if err != nil {
		return err
	}
	b.delete(own)
	b.noteDropped(own)
	return b.retireSegments(l, needed)
}

func (b *layouts) noteDropped(key []byte) {
	if b.dropped == nil {
		b.dropped = map[string]bool{}
	}
	b.dropped[string(key)] = true
}

// neededByOthers returns the offset up to which a layout's segments are used by heads other than the one with that row.
func (b *layouts) neededByOthers(l *layout, own []byte) (int64, error) {
	cursor := b.tx.Scan(keys.Prefixed(b.key(sharerRow, int64(l.id))))
	for cursor.Next() {
		if key := cursor.Key(); !bytes.Equal(key, own) && !b.dropped[string(key)] {
			return endless - lastNumber(key[:len(key)-numberBytes]), nil
		}
	}
	return 0, cursor.Err()
}
