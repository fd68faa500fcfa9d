package sstable

import (
	"bytes"
	"math"

	"strake/internal/compress"
	"strake/internal/prefetch"
	"strake/internal/wire"
)

// A block keeps its keys together, so that a search touches few cache lines:
//
//	block  = length of headers, header..., value...
//	header = bytes shared with the key before, rest of the key, 1 + value length or 0 for a tombstone
//
// It is searched from the start, which the bound on its rows keeps cheap. In a
// table it may be stored as compressedMark and its packed form, and the sizes that
// indexes give are those as stored.
const (
	compressedMark = 0 // No block has headers of that length.

	targetBlockBytes = 4 << 10
	maxBlockRows     = 64
	largeBlockBytes  = 2 * targetBlockBytes // A block beyond this is one large row.
)

// appendStored appends a block in the shorter of its forms.
func appendStored(dst, block []byte) []byte {
	if compressed, ok := compress.Append(append(dst, compressedMark), block); ok {
		return compressed
	}
	return append(dst, block...)
}

// appendUncompressed appends the block that was stored.
func appendUncompressed(dst, stored []byte) ([]byte, error) {
	if stored[0] != compressedMark {
		return append(dst, stored...), nil
	}
	dst, err := compress.Decompress(dst, stored[1:])
	if err != nil {
		return nil, ErrCorrupt
	}
	return dst, nil
}

type blockBuilder struct {
	headers, values  []byte
	rows, tombstones int
}

func (b *blockBuilder) add(previousKey, key, value []byte) {
	shared, size := 0, 0
	if b.rows > 0 {
		shared = SharedPrefix(previousKey, key)
	}
	if value != nil {
		size = 1 + len(value)
	} else {
		b.tombstones++
	}
	b.headers = wire.AppendUint(b.headers, uint64(shared))
	b.headers = wire.AppendBytes(b.headers, key[shared:])
	b.headers = wire.AppendUint(b.headers, uint64(size))
	b.values = append(b.values, value...)
	b.rows++
}

func (b *blockBuilder) bytes() int { return len(b.headers) + len(b.values) }

// hasRoomFor keeps a large value from being read along with small neighbours.
func (b *blockBuilder) hasRoomFor(value []byte) bool {
	return b.rows < maxBlockRows && b.bytes()+len(value)/2 < targetBlockBytes
}

// finish appends the block to dst and starts another.
func (b *blockBuilder) finish(dst []byte) []byte {
	dst = append(wire.AppendBytes(dst, b.headers), b.values...)
	*b = blockBuilder{headers: b.headers[:0], values: b.values[:0]}
	return dst
}

// blockReader yields a block's rows in turn.
type blockReader struct {
	headers, values []byte
	corrupt         bool
}

func readBlock(block []byte) blockReader {
	r := wire.NewReader(block)
	rows := blockReader{headers: r.Bytes(), values: r.Rest(), corrupt: r.Err() != nil}
	prefetch.OfSlice(rows.headers).Shared().Fetch()
	return rows
}

func (r *blockReader) more() bool { return len(r.headers) > 0 }

// next takes a row, whose key is so many bytes of the one before and then suffix.
func (r *blockReader) next() (shared int, suffix, value []byte, found bool) {
	return r.seek(nil, math.MaxInt)
}

// seek takes the first row at or after key, without rebuilding the keys before it. The row that was taken
// last had matched bytes in common with key, so the new one's first shared bytes are those of key too.
func (r *blockReader) seek(key []byte, matched int) (shared int, suffix, value []byte, found bool) {
	headers, at, valueAt := r.headers, 0, 0
	for at < len(headers) {
		var length, size int
		shared, at = headerField(headers, at)
		length, at = headerField(headers, at)
		suffixAt := at
		size, at = headerField(headers, at+length)
		valueEnd := valueAt + max(size-1, 0)
		if at > len(headers) || valueEnd > len(r.values) {
			*r = blockReader{corrupt: true}
			return 0, nil, nil, false
		}
		if shared <= matched { // Otherwise it differs from key just as the row before did.
			suffix = headers[suffixAt:][:length:length]
			rest := key[min(shared, len(key)):]
			common := SharedPrefix(suffix, rest)
			if common == len(rest) || common < length && suffix[common] > rest[common] {
				if size > 0 {
					value = r.values[valueAt:valueEnd:valueEnd]
				}
				r.headers, r.values = headers[at:], r.values[valueEnd:]
				return shared, suffix, value, true
			}
			matched = shared + common
		}
		valueAt = valueEnd
	}
	r.headers = nil
	return 0, nil, nil, false
}

// headerField reads a number. If there is none, the next place is past the end.
func headerField(headers []byte, at int) (field, next int) {
	for shift := 0; at < len(headers) && shift < 32; shift += 7 {
		b := headers[at]
		field, at = field|int(b&0x7f)<<shift, at+1
		if b < 0x80 {
			return field, at
		}
	}
	return 0, len(headers) + 1
}

func searchBlock(block, key []byte) (value []byte, found bool, err error) {
	r := readBlock(block)
	shared, suffix, value, found := r.seek(key, 0)
	switch {
	case r.corrupt:
		return nil, false, ErrCorrupt
	case found && bytes.Equal(suffix, key[shared:]):
		return value, true, nil
	}
	return nil, false, nil
}
