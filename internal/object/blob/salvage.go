package blob

import (
	"bytes"
	"cmp"

	"strake/internal/object/catalog"
	"strake/internal/object/tagindex"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// WithoutLost returns one of a blob's rows with a mark in the place of each piece whose bytes a forced seal or recovery
// has given up. Reading those then fails, as it did before, and all else works.
func WithoutLost(key []byte, row partition.Row, isLost func(stream.Span) bool) (partition.Row, error) {
	var fields message = &none{}
	if isAnyHeadKey(key) {
		fields = new(head)
	}
	pieces, err := parseRow(row, fields)
	for i, p := range pieces {
		if p.hasSpan() && isLost(p.Span) {
			pieces[i] = p.asLost()
		}
	}
	row.Value, row.Spans = appendEncoded([]byte{formatVersion}, &record{fields, pieces}), spansOf(pieces)
	return row, err
}

// Gaps finds the rows that an earlier restore has left without some of their bytes. Its zero value is ready.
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
	pieces = appendWithin(nil, pieces, from, to)
	if u.kind != PageBlob {
		pieces = withGapsAsLost(pieces, from, to)
	}
	for _, p := range pieces {
		if p.isLost() {
			gaps = append(gaps, Gap{p.Offset, p.End(), cmp.Or(p.written, u.born)})
		}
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
