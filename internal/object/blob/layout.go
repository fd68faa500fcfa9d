package blob

import (
	"cmp"
	"math"

	"strake/internal/format"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const endless = math.MaxInt64

// layout finds a head's pieces. Those from tailFrom on are in the head itself,
// so most blobs are one row. Segments divide the offsets below it among them:
// each is keyed by its bound, and covers from the bound before. No piece
// crosses a bound, and the last bound is tailFrom.
type layout struct {
	id       Ticks // Of its segments.
	born     Ticks // When the content was last replaced as a whole. Snapshots inherit it.
	tailFrom int64
	tail     []Piece
}

// errIncomplete keeps rows that are missing from being read or copied as zeros, and bytes that are lost from being read.
var errIncomplete = rpc.Errorf(rpc.Corrupt, "a part of the blob is missing")

// maxLayouts is how many one command makes: for a snapshot, and for the version that follows it.
const maxLayouts = 2

// layouts keeps a blob's segments, and the rows that say who shares them.
type layouts struct {
	*rowStore
	made    int             // By this command.
	dropped map[string]bool // The heads' and sharers' rows that this command has deleted, and still sees.
}

// newLayout stores pieces, under an ID that follows from the command's time.
func (b *layouts) newLayout(pieces []Piece, born Ticks) layout {
	l := layout{id: b.newID(), born: born}
	b.setTail(&l, pieces)
	return l
}

func (b *layouts) newID() Ticks {
	b.made++
	return maxLayouts*b.now + Ticks(b.made-1)
}

// retireSegments removes those of a layout whose bounds lie above from.
func (b *layouts) retireSegments(l *layout, from int64) error {
	if from >= l.tailFrom {
		return nil
	}
	return b.retire(keys.Interval{Start: b.key(segmentRow, int64(l.id), from+1), End: b.key(segmentRow, int64(l.id), l.tailFrom+1)})
}

// setTail makes pieces the layout's last, moving them to segments if there are too many.
func (b *layouts) setTail(l *layout, pieces []Piece) {
	l.tail = pieces
	if len(pieces) > maxTailPieces {
		if l.id == 0 && l.tailFrom == 0 { // See layout_zero.go.
			l.id = b.newID()
		}
		l.tail, l.tailFrom = nil, sizeOf(pieces)
		b.putSegments(l, pieces, l.tailFrom)
	}
}

// putSegments stores pieces in segments of about equal size, the last with bound.
func (b *layouts) putSegments(l *layout, pieces []Piece, bound int64) {
	for left := (len(pieces) + maxSegmentPieces - 1) / maxSegmentPieces; left > 1; left-- {
		n := len(pieces) / left
		b.put(b.key(segmentRow, int64(l.id), sizeOf(pieces[:n])), &none{}, pieces[:n], 0)
		pieces = pieces[n:]
	}
	b.put(b.key(segmentRow, int64(l.id), bound), &none{}, pieces, 0)
}

// eachSegment visits in order the segments that cover from from up to to, and
// last the tail, with an endless bound, if it does. Visit returns whether to go on.
func (b *layouts) eachSegment(l *layout, from, to int64, visit func(bound int64, pieces []Piece) bool) error {
	if from < l.tailFrom {
		cursor := b.tx.Scan(keys.Interval{
			Start: b.key(segmentRow, int64(l.id), from+1),
			End:   b.key(segmentRow, int64(l.id), l.tailFrom+1),
		})
		var bound int64
		for cursor.Next() {
			pieces, err := parseCurrent(cursor, &none{})
			if err != nil {
				return err
			}
			bound = lastNumber(cursor.Key())
			if !l.passesOver(bound, pieces) && (!visit(bound, pieces) || bound >= to) {
				return nil
			}
		}
		if err := cursor.Err(); err != nil {
			return err
		}
		if bound != l.tailFrom {
			return errIncomplete
		}
	}
	visit(endless, l.tail)
	return nil
}

// somePieces returns the content from from up to reached, which is to unless
// that would take many more than limit pieces. Some may stand for bytes that are lost.
func (b *layouts) somePieces(h *head, from, to int64, limit int) (pieces []Piece, reached int64, err error) {
	pieces, reached, err = b.storedPieces(h, from, to, limit)
	end := min(reached, h.Size)
	if err != nil || h.Type == PageBlob || lengthOf(pieces) >= end-from {
		return pieces, reached, err
	} else if !b.mayStoreGaps() {
		return nil, 0, errIncomplete
	}
	return withGapsAsLost(pieces, from, end), reached, nil
}

// mayStoreGaps reports whether the mark of a gap may be copied to a row. Release 0.8.0 would list the blocks around it wrongly.
func (b *rowStore) mayStoreGaps() bool { return b.tx.Format().AtLeast(format.V9) }

// storedPieces is somePieces with any gaps left as they are.
func (b *layouts) storedPieces(h *head, from, to int64, limit int) (pieces []Piece, reached int64, err error) {
	var stopped error
	err = b.eachSegment(&h.layout, from, to, func(bound int64, segment []Piece) bool {
		had := len(pieces)
		segment, stopped = ownPieces(h, segment)
		pieces, reached = appendWithin(pieces, segment, from, to), min(bound, to)
		stopped = cmp.Or(stopped, b.reservePieces(len(pieces)-had))
		return stopped == nil && len(pieces) <= limit
	})
	return pieces, reached, cmp.Or(err, stopped)
}

func (b *rowStore) reservePieces(n int) error { return b.tx.Reserve(n * gatheredPieceBytes) }

// pieces returns the content from from up to to.
func (b *layouts) pieces(h *head, from, to int64) ([]Piece, error) {
	pieces, reached, err := b.somePieces(h, from, to, maxPieces)
	if err == nil && reached < to {
		return nil, errTooFragmented
	}
	return pieces, err
}

// splice replaces the content from from up to to. The caller saves the head.
func (b *layouts) splice(l *layout, from, to int64, with []Piece) error {
	var kept []Piece
	var bounds []int64
	err := b.eachSegment(l, from, to, func(bound int64, segment []Piece) bool {
		kept, bounds = append(kept, spliced(segment, from, to, nil)...), append(bounds, bound)
		return true
	})
	if err != nil {
		return err
	}
	kept = spliced(kept, from, to, with)

	// The segments that were touched become one, with the last one's bound, which
	// is then divided if need be. A Put overrides an earlier Delete of its key.
	if last := len(bounds) - 1; bounds[last] == endless {
		bounds = bounds[:last]
		boundary := l.tailFrom
		b.setTail(l, appendWithin(nil, kept, boundary, endless))
		kept = appendWithin(nil, kept, 0, boundary)
	}
	if len(bounds) > 0 {
		last := len(bounds) - 1
		for _, bound := range bounds[:last] {
			b.delete(b.key(segmentRow, int64(l.id), bound))
		}
		b.putSegments(l, kept, bounds[last])
	}
	return nil
}
