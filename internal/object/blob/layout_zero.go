package blob

import (
	"slices"

	"strake/internal/partition/keys"
)

// Release 0.9.0 gave the layout ID 0 to a copy in steps of a page blob that had no data. Several heads of one blob may have
// that ID, and then keep their segments under the same keys. No copy brought them a piece, so each piece was written
// between the birth and the last change of the head that it belongs to. This file keeps such heads apart as far as that allows.

// isEarlier reports whether a piece under the ID 0 was written to a blob that this one has replaced.
func (l *layout) isEarlier(p Piece) bool { return l.id == 0 && p.written != 0 && p.written < l.born }

// passesOver reports whether a segment is wholly an earlier head's. The layout's own next segment then covers its place.
func (l *layout) passesOver(bound int64, segment []Piece) bool {
	return l.id == 0 && bound < l.tailFrom && len(segment) > 0 && !slices.ContainsFunc(segment, func(p Piece) bool { return !l.isEarlier(p) })
}

// ownPieces keeps a head from showing the pages of another. A later head may have overwritten any part of a segment.
func ownPieces(h *head, segment []Piece) ([]Piece, error) {
	if h.id != 0 {
		return segment, nil
	}
	segment = slices.Clone(segment)
	for i, p := range segment {
		if p.written > h.Modified {
			return nil, errIncomplete
		} else if h.isEarlier(p) {
			segment[i] = p.asLost()
		}
	}
	return segment, nil
}

// dropLayoutZero removes all segments with the ID 0, unless a head other than h has any.
func (b *layouts) dropLayoutZero(h *head) error {
	b.noteDropped(h.key)
	cursor := b.tx.Scan(keys.Interval{Start: b.key(snapshotRow), End: b.key(headRow + 1)})
	for cursor.Next() {
		if b.dropped[string(cursor.Key())] {
			continue
		}
		var other head
		if _, err := parseRow(cursor.Row(), &other); err != nil || other.id == 0 && other.tailFrom > 0 {
			return err
		}
	}
	if err := cursor.Err(); err != nil {
		return err
	}
	return b.retire(keys.Prefixed(b.key(segmentRow, 0)))
}
