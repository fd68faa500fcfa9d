// Package keys defines the one sorted key space.
//
// A key is an escaped partition key, a zero byte, and a row. Escaping keeps
// order and leaves no zero byte, so keys sort by partition key and then by row,
// and the rows of one partition key are contiguous.
//
// A boundary is an escaped partition key with nothing after it. It sorts before
// all of that partition's rows and after all of the previous one's, so a range
// between two boundaries never divides a partition key.
package keys

import (
	"bytes"
	"fmt"
	"net/url"
	"strings"
)

const (
	separator = 0x00
	escape    = 0x01
)

// AppendEscaped appends part of a partition key. Parts may be appended in turn.
func AppendEscaped[T ~string | ~[]byte](dst []byte, part T) []byte {
	from := 0
	for i := range len(part) {
		if c := part[i]; c <= escape {
			dst, from = append(append(dst, part[from:i]...), escape, c+1), i+1
		}
	}
	return append(dst, part[from:]...)
}

// Unescape reverses AppendEscaped. The result may alias escaped.
func Unescape(escaped []byte) []byte {
	if bytes.IndexByte(escaped, escape) < 0 {
		return escaped
	}
	plain := make([]byte, 0, len(escaped))
	for i := 0; i < len(escaped); i++ {
		c := escaped[i]
		if c == escape && i+1 < len(escaped) {
			i++
			c = escaped[i] - 1
		}
		plain = append(plain, c)
	}
	return plain
}

// AppendRow turns the boundary in dst into the key of one of its rows.
func AppendRow[T ~string | ~[]byte](dst []byte, row T) []byte {
	return append(append(dst, separator), row...)
}

// Split returns a key's boundary and its row. Appending to the boundary copies it.
func Split(key []byte) (boundary, row []byte) {
	if i := bytes.IndexByte(key, separator); i >= 0 {
		return key[:i:i], key[i+1:]
	}
	return key[:len(key):len(key)], nil
}

// Boundary returns the boundary just before key's partition.
func Boundary(key []byte) []byte {
	boundary, _ := Split(key)
	return boundary
}

// Shorten returns a boundary of at most limit bytes that is at or before the given one.
func Shorten(boundary []byte, limit int) []byte {
	if len(boundary) <= limit {
		return boundary
	}
	for limit > 0 && boundary[limit-1] == escape { // It might part an escape from the byte that follows.
		limit--
	}
	return boundary[:limit:limit]
}

// Tenant returns the part of a key before its first slash.
func Tenant(key []byte) []byte {
	if i := bytes.IndexByte(key, '/'); i >= 0 {
		return key[:i]
	}
	return key
}

// Resource returns the part of a key's boundary before its third slash. That names a container, a table or a queue.
func Resource(key []byte) []byte {
	slashes := 0
	for i, c := range key {
		if c == '/' {
			slashes++
		}
		if slashes == 3 || c == separator {
			return key[:i]
		}
	}
	return key
}

// AfterPartition returns the least position past all rows of key's partition.
func AfterPartition(key []byte) []byte { return append(Boundary(key), separator+1) }

// Interval is the keys from Start up to but excluding End. An empty End is
// past every key, so the zero Interval is the whole key space.
type Interval struct {
	Start []byte `cbor:"Start"`
	End   []byte `cbor:"End"`
}

// Prefixed returns the interval of the keys that start with prefix.
func Prefixed(prefix []byte) Interval {
	end := bytes.Clone(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Interval{prefix, end}
}

// Contains reports whether key lies in the interval.
func (i Interval) Contains(key []byte) bool {
	return bytes.Compare(i.Start, key) <= 0 && i.EndsAfter(key)
}

// EndsAfter reports whether key sorts before the interval's end.
func (i Interval) EndsAfter(key []byte) bool { return len(i.End) == 0 || bytes.Compare(key, i.End) < 0 }

// Empty reports whether no key lies in the interval.
func (i Interval) Empty() bool { return !i.EndsAfter(i.Start) }

// Intersect returns the keys that lie in both intervals.
func (i Interval) Intersect(other Interval) Interval {
	if bytes.Compare(other.Start, i.Start) > 0 {
		i.Start = other.Start
	}
	if len(other.End) > 0 && i.EndsAfter(other.End) {
		i.End = other.End
	}
	return i
}

// Overlaps reports whether some key lies in both intervals.
func (i Interval) Overlaps(other Interval) bool { return !i.Intersect(other).Empty() }

// Equal reports whether both have the same start and end.
func (i Interval) Equal(other Interval) bool {
	return bytes.Equal(i.Start, other.Start) && bytes.Equal(i.End, other.End)
}

func (i Interval) String() string { return fmt.Sprintf("[%s, %s)", Format(i.Start), Format(i.End)) }

// Format writes a key for people, with unprintable bytes as %XX.
func Format(key []byte) string {
	var text strings.Builder
	for _, c := range key {
		if c <= ' ' || c > '~' || c == '%' {
			fmt.Fprintf(&text, "%%%02X", c)
		} else {
			text.WriteByte(c)
		}
	}
	return text.String()
}

// Parse reverses Format.
func Parse(text string) ([]byte, error) {
	key, err := url.PathUnescape(text)
	return []byte(key), err
}

// SamePartition reports whether two keys have one partition key.
func SamePartition(a, b []byte) bool { return bytes.Equal(Boundary(a), Boundary(b)) }
