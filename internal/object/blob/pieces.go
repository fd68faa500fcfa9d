package blob

import (
	"slices"

	"strake/internal/stream"
)

// Piece is a run of a blob's bytes. Lists of pieces are sorted and never
// overlap; only page blobs have gaps, which read as zeros.
type Piece struct {
	Offset, Length int64 // Its place in the blob.

	// The bytes are Inline if there are any, and otherwise lie Skip bytes into Span.
	Inline []byte
	Span   stream.Span
	Skip   int64

	blockID []byte // Set on the first piece of each block of a block blob.
	sum     uint64 // Beside the ID of a block that was appended to a file, the checksum of the whole block.
	written Ticks  // In a page blob, when. Spans move, so they cannot tell pages apart.
	cleared bool   // It has no bytes, and only records when pages were cleared or, with a Skip, that bytes are lost.
}

const (
	// gatheredPieceBytes is the memory of a Piece in a list that grows, with its span and its place in a reply.
	gatheredPieceBytes = 320

	// A decoded Piece takes up to this many times its bytes in a reply, and those stay in memory too.
	pieceGrowth = 12
)

// End is the offset just past the piece.
func (p Piece) End() int64 { return p.Offset + p.Length }

func (p Piece) hasSpan() bool { return len(p.Inline) == 0 && !p.cleared }

// The Skip of a piece that stands for lost bytes.
const (
	lostBytes  = 1
	lostBlocks = 2 // The IDs of any blocks that began among them are lost too. It is read from a gap, and stored only from format 9.
)

// asLost returns what stands for bytes that a backup lacked.
func (p Piece) asLost() Piece {
	p.Span, p.Skip, p.cleared = stream.Span{}, lostBytes, true
	return p
}

// withGapsAsLost returns the pieces from from up to to of a blob that should have no gaps. A restore by release 0.8.0 or earlier left those.
func withGapsAsLost(pieces []Piece, from, to int64) []Piece {
	if lengthOf(pieces) >= to-from {
		return pieces
	}
	var marked []Piece
	for _, p := range append(pieces, Piece{Offset: to}) {
		if p.Offset > from {
			marked = append(marked, Piece{Offset: from, Length: p.Offset - from, Skip: lostBlocks, cleared: true})
		}
		marked, from = append(marked, p), p.End()
	}
	return marked[:len(marked)-1]
}

func (p Piece) hasLostIDs() bool { return p.cleared && p.Skip == lostBlocks }

func (p Piece) isLost() bool { return p.cleared && p.Skip != 0 }

func (p Piece) isZeros() bool { return p.cleared && !p.isLost() }

// Within returns the part of the piece from from up to to, which must overlap it.
// That part refers only to the blocks that it needs, so that the rest can be collected.
func (p Piece) Within(from, to int64) Piece {
	from, to = max(from, p.Offset), min(to, p.End())
	if cut := from - p.Offset; len(p.Inline) > 0 {
		p.Inline = p.Inline[cut : cut+to-from]
	} else if p.hasSpan() {
		p.Span, p.Skip = p.Span.Narrow(p.Skip+cut, to-from)
	}
	p.Offset, p.Length = from, to-from
	return p
}

// codeStored leaves out the span, which a row keeps beside its value.
func (p *Piece) codeStored(c *codec) {
	number(c, &p.Offset)
	number(c, &p.Length)
	c.bytes(&p.Inline)
	number(c, &p.Skip)
	c.bytes(&p.blockID)
	if len(p.blockID) > 0 { // Page blobs have no blocks.
		number(c, &p.sum)
	} else {
		number(c, &p.written)
	}
	c.flag(&p.cleared)
}

func (p *Piece) code(c *codec) {
	p.codeStored(c)
	number(c, &p.Span.Extent)
	number(c, &p.Span.Offset)
	number(c, &p.Span.Length)
}

// appendWithin appends the parts of pieces that lie from from up to to.
func appendWithin(dst, pieces []Piece, from, to int64) []Piece {
	for _, p := range pieces {
		if max(p.Offset, from) < min(p.End(), to) {
			dst = append(dst, p.Within(from, to))
		}
	}
	return dst
}

// spliced returns pieces with all from from up to to replaced by with.
func spliced(pieces []Piece, from, to int64, with []Piece) []Piece {
	result := appendWithin(make([]Piece, 0, len(pieces)+len(with)+1), pieces, 0, from)
	return appendWithin(append(result, with...), pieces, to, endless)
}

// appendMoved appends pieces so that the first starts at offset.
func appendMoved(dst, pieces []Piece, offset int64) []Piece {
	for _, p := range pieces {
		p.Offset += offset - pieces[0].Offset
		dst = append(dst, p)
	}
	return dst
}

func withoutCleared(pieces []Piece) []Piece {
	return slices.DeleteFunc(pieces, Piece.isZeros)
}

// sizeOf is the offset past the last piece.
func sizeOf(pieces []Piece) int64 {
	if len(pieces) == 0 {
		return 0
	}
	return pieces[len(pieces)-1].End()
}

// lengthOf is the number of bytes that the pieces cover.
func lengthOf(pieces []Piece) (total int64) {
	for i := range pieces {
		total += pieces[i].Length
	}
	return total
}

// spansOf returns one span for each piece that has one.
func spansOf(pieces []Piece) []stream.Span {
	var spans []stream.Span
	for _, p := range pieces {
		if p.hasSpan() {
			spans = append(slices.Grow(spans, len(pieces)-len(spans)), p.Span)
		}
	}
	return spans
}

// firstExtent is zero if no piece lies in one.
func firstExtent(pieces []Piece) stream.ExtentID {
	for _, p := range pieces {
		if p.hasSpan() {
			return p.Span.Extent
		}
	}
	return 0
}

// attachSpans reverses spansOf, and reports whether the spans fit the pieces.
func attachSpans(pieces []Piece, spans []stream.Span) bool {
	for i := range pieces {
		if pieces[i].hasSpan() {
			if len(spans) == 0 {
				return false
			}
			pieces[i].Span, spans = spans[0], spans[1:]
		}
	}
	return len(spans) == 0
}
