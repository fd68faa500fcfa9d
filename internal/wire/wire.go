// Package wire turns values into bytes, for the network and for storage.
//
// Hot paths append fields by hand and read them back with a Reader. Everything
// else uses Marshal, whose output names its fields and so survives additions.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that no encoder here produced.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends v in as few bytes as it needs.
func AppendUint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendInt appends v in as few bytes as it needs.
func AppendInt(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// AppendBytes appends v after its length.
func AppendBytes[T ~[]byte | ~string](b []byte, v T) []byte {
	return append(AppendUint(b, uint64(len(v))), v...)
}

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Reader reads fields in the order they were appended. After the first
// malformed field every read returns zero, so callers check Err once.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b. Slices that it returns alias b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Uint reads a field written by AppendUint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a field written by AppendInt.
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads the length of a list whose items take at least a byte each, so
// that a hostile length cannot cause a huge allocation.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.fail()
		return 0
	}
	return int(n)
}

// Fixed reads exactly n bytes.
func (r *Reader) Fixed(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.fail()
		return nil
	}
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Bytes reads a field written by AppendBytes.
func (r *Reader) Bytes() []byte { return r.Fixed(r.Count()) }

// Text reads a field written by AppendBytes into a string of its own.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Fixed(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads a field written by AppendBool.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Fixed(len(r.rest)) }

// Len is the number of bytes not yet read.
func (r *Reader) Len() int { return len(r.rest) }

// Err is ErrMalformed if any read so far has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

func (r *Reader) fail() { r.rest, r.failed = nil, true }
