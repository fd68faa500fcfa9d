package rest

import (
	"iter"
	"slices"
	"strings"

	"strake/internal/wire"
)

// MetadataPrefix starts the name of each header of metadata.
const MetadataPrefix = "x-ms-meta-"

const maxMetadataBytes = 8 << 10

// Metadata is a client's names and values in the form that is stored: encoded
// in pairs, in the order of their names without regard to case.
type Metadata []byte

// Metadata gathers and checks the request's x-ms-meta- headers. It is nil if there are none.
func (r *Request) Metadata() (Metadata, error) {
	var fields []Field
	for _, h := range r.Headers {
		if HasPrefixFold(h.Name, MetadataPrefix) {
			fields = append(fields, Field{h.Name[len(MetadataPrefix):], h.Value})
		}
	}
	return NewMetadata(fields)
}

// NewMetadata checks, sorts and encodes names and values.
func NewMetadata(fields []Field) (Metadata, error) {
	size := 0
	for _, f := range fields {
		if f.Name == "" {
			return nil, Fail("EmptyMetadataKey", "")
		}
		if !isIdentifier(f.Name) {
			return nil, Fail("InvalidMetadata", "")
		}
		if !IsMetadataValue(f.Value) {
			return nil, Fail("InvalidMetadata", "The value of "+f.Name+" is not printable ASCII. Encode it, for instance in Base64.")
		}
		size += len(f.Name) + len(f.Value)
	}
	if size > maxMetadataBytes {
		return nil, Fail("MetadataTooLarge", "")
	}
	slices.SortFunc(fields, func(a, b Field) int {
		return strings.Compare(strings.ToLower(a.Name), strings.ToLower(b.Name))
	})
	var encoded []byte
	for i, f := range fields {
		if i > 0 && strings.EqualFold(f.Name, fields[i-1].Name) {
			return nil, Fail("InvalidMetadata", "The name "+f.Name+" is given twice.")
		}
		encoded = wire.AppendBytes(wire.AppendBytes(encoded, f.Name), f.Value)
	}
	return encoded, nil
}

// IsMetadataValue reports whether text reads the same from a header, which has no character set and no blanks at its ends, as from a listing.
func IsMetadataValue(text string) bool {
	unprintable := func(c rune) bool { return c < ' ' && c != '\t' || c > '~' }
	return !strings.ContainsFunc(text, unprintable) && strings.TrimSpace(text) == text
}

// HasPrefixFold reports whether s starts with prefix, in any case.
func HasPrefixFold(s, prefix string) bool {
	return len(s) >= len(prefix) && strings.EqualFold(s[:len(prefix)], prefix)
}

func isIdentifier(name string) bool {
	for i, c := range name {
		letter := c == '_' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
		if !letter && (i == 0 || c < '0' || c > '9') {
			return false
		}
	}
	return true
}

// All yields the names and values.
func (m Metadata) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for r := wire.NewReader(m); r.Len() > 0 && yield(r.Text(), r.Text()); {
		}
	}
}

// Equal reports whether both hold the same values under the same names, in any case.
func (m Metadata) Equal(other Metadata) bool {
	a, b := wire.NewReader(m), wire.NewReader(other)
	for a.Len() > 0 && b.Len() > 0 {
		if !strings.EqualFold(a.Text(), b.Text()) || a.Text() != b.Text() {
			return false
		}
	}
	return a.Len() == b.Len()
}

// SetMetadata adds an x-ms-meta- header for each name.
func (w *Response) SetMetadata(m Metadata) {
	for name, value := range m.All() {
		w.SetHeader(MetadataPrefix+name, value)
	}
}

// Metadata writes a Metadata element.
func (x XML) Metadata(m Metadata) {
	x.Open("Metadata")
	for name, value := range m.All() {
		x.Text(name, value)
	}
	x.Close("Metadata")
}
