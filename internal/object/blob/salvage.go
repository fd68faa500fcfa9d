package blob

import (
	"bytes"
	"slices"

	"strake/internal/object/catalog"
	"strake/internal/object/tagindex"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// WithoutLost returns one of a blob's rows without the pieces whose bytes a forced seal or recovery has given up. Reading
// those then fails, as it did before. A page blob's gaps read as zeros, so its row needs a mark in their place.
func WithoutLost(key []byte, row partition.Row, isLost func(stream.Span) bool) (_ partition.Row, needsFormat8 bool, err error) {
	var fields message = &none{}
	if isAnyHeadKey(key) {
		fields = new(head)
	}
	pieces, err := parseRow(row, fields)
	for i, p := range pieces {
		if p.written != 0 && p.hasSpan() && isLost(p.Span) {
			pieces[i], needsFormat8 = p.asLost(), true
		}
	}
	pieces = slices.DeleteFunc(pieces, func(p Piece) bool { return p.hasSpan() && isLost(p.Span) })
	row.Value, row.Spans = appendEncoded([]byte{formatVersion}, &record{fields, pieces}), spansOf(pieces)
	return row, needsFormat8, err
}

// Gaps finds the rows that WithoutLost has taken pieces from, in an earlier restore. Its zero value is ready.
type Gaps struct {
	boundary []byte
	uses     map[Ticks]layoutUse // By the layouts' IDs. A blob's heads come before its segments.
	layout   Ticks               // Of the last segment.
	bound    int64               // Likewise.
}

// layoutUse is what heads need of a layout. Any further segments have been retired, and some of those may have gone.
type layoutUse struct {
	kind Type
	born Ticks
	upTo int64
}

// Gap names bytes that a blob lacks. A snapshot that lacks the same bytes has the same Gap.
type Gap struct {
	from, to int64
	written  Ticks // When those pages were. For any other type, when its content was last replaced as a whole.
}

// gaps returns what pieces lack of a stretch.
func (u layoutUse) gaps(pieces []Piece, from, to int64) (gaps []Gap) {
	for _, p := range append(appendWithin(nil, pieces, from, to), Piece{Offset: to}) {
		if p.isLost() {
			gaps = append(gaps, Gap{p.Offset, p.End(), p.written})
		} else if u.kind != PageBlob && p.Offset > from {
			gaps = append(gaps, Gap{from, p.Offset, u.born})
		}
		from = p.End()
	}
	return gaps
}

// In takes rows in order, and returns what one lacks of its content.
func (g *Gaps) In(key []byte, row partition.Row) []Gap {
	boundary, name := keys.Split(key)
	if !bytes.Equal(boundary, g.boundary) {
		*g = Gaps{boundary: append(g.boundary[:0], boundary...), uses: map[Ticks]layoutUse{}}
	}
	switch {
	case tagindex.IsEntry(key):
	case isAnyHeadKey(key):
		var h head
		tail, err := parseRow(row, &h)
		use := layoutUse{h.Type, h.born, h.tailFrom}
		if use.upTo > g.uses[h.id].upTo {
			g.uses[h.id] = use
		}
		if err == nil {
			return use.gaps(tail, h.tailFrom, h.Size)
		}
	case name[0] == segmentRow:
		if id := Ticks(lastNumber(key[:len(key)-numberBytes])); id != g.layout {
			g.layout, g.bound = id, 0
		}
		from := g.bound
		g.bound = lastNumber(key)
		pieces, err := parseRow(row, &none{})
		if use := g.uses[g.layout]; err == nil && g.bound <= use.upTo {
			return use.gaps(pieces, from, g.bound)
		}
	}
	return nil
}

func isAnyHeadKey(key []byte) bool {
	_, name := keys.Split(key)
	return name[0] <= headRow
}

// IsUnacknowledged reports whether a key is that of a chunk of a request that has not ended.
func IsUnacknowledged(key []byte) bool {
	_, name := keys.Split(key)
	return name[0] == uploadRow
}

// PathOf names the blob that a row belongs to.
func PathOf(key []byte) string {
	container, name := namesOf(keys.Boundary(key))
	return container + "/" + name
}

// NeedsGuard reports whether a row has a hold or a policy. A second site may have that before it hears that the container is guarded.
func NeedsGuard(key []byte, row partition.Row) bool {
	var h head
	if isAnyHeadKey(key) {
		_, _ = parseRow(row, &h) // Whoever reads a row that is malformed is told of it.
	}
	return h.Immutability.Restricts()
}

// GuardEntry makes the delete of a container look for what is protected in it.
func GuardEntry(entry *catalog.Entry) error {
	policy, err := parsePolicy(entry.Policy)
	policy.Guarded = true
	entry.Policy = policy.stored()
	return err
}
