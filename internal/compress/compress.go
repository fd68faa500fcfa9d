// Package compress compresses small pieces of data, each by itself.
//
// It removes repeats with S2, and then codes what is left by Huffman's method,
// which is all that helps with identifiers and Base64. Either step is left out
// if it gains too little to pay for undoing it.
//
//	packed = steps, length, length between the steps, bytes
//
// Invariants:
//  1. What is packed is shorter than it was.
//  2. Unpack yields at most MaxBytes, whatever it is given. It has no checksum: that is for its callers.
package compress

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"strake/internal/wire"
)

// The steps that were taken. The numbers are stored.
const (
	stepS2      = 1
	stepHuffman = 2
)

const (
	// MaxBytes is the most that is packed.
	MaxBytes = huff0.BlockSizeMax

	// A step must save one part in this many.
	leastGainDivisor = 32
)

// ErrMalformed reports bytes that Append did not write.
var ErrMalformed = errors.New("packed data is malformed")

// workshop is the memory that packing or unpacking one piece takes.
type workshop struct {
	huffman *huff0.Scratch
	between []byte
}

var (
	compressors   = sync.Pool{New: func() any { return &workshop{huffman: &huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }}
	decompressors = sync.Pool{New: func() any { return &workshop{huffman: new(huff0.Scratch)} }}
)

// Append appends plain to dst in packed form, or reports false if that would be no shorter.
func Append(dst, plain []byte) ([]byte, bool) {
	if len(plain) > MaxBytes {
		return dst, false
	}
	w := compressors.Get().(*workshop)
	defer compressors.Put(w)
	gains := func(from, to []byte) bool { return len(to) < len(from)-len(from)/leastGainDivisor }

	steps, compressed := byte(0), plain
	w.between = s2.Encode(w.between[:cap(w.between)], plain)
	if gains(plain, w.between) {
		steps, compressed = stepS2, w.between
	}
	betweenBytes := len(compressed)
	if coded, _, err := huff0.Compress4X(compressed, w.huffman); err == nil && gains(compressed, coded) {
		steps, compressed = steps|stepHuffman, coded
	}
	out := wire.AppendUint(wire.AppendUint(append(dst, steps), uint64(len(plain))), uint64(betweenBytes))
	if len(out)-len(dst)+len(compressed) >= len(plain) {
		return dst, false
	}
	return append(out, compressed...), true
}

// Decompress appends to dst what was packed.
func Decompress(dst, compressed []byte) ([]byte, error) {
	r := wire.NewReader(compressed)
	steps, plainBytes, betweenBytes, stored := r.Byte(), r.Uint(), r.Uint(), r.Rest()
	if r.Err() != nil || plainBytes > MaxBytes || betweenBytes > plainBytes {
		return nil, ErrMalformed
	}
	dst = slices.Grow(dst, int(plainBytes))
	plain := dst[len(dst):][:plainBytes:plainBytes]

	w := decompressors.Get().(*workshop)
	defer decompressors.Put(w)
	var ok bool
	switch steps {
	case stepS2:
		ok = undoS2(plain, stored)
	case stepHuffman:
		ok = w.undoHuffman(plain, stored)
	case stepS2 | stepHuffman:
		w.between = slices.Grow(w.between[:0], int(betweenBytes))[:betweenBytes]
		ok = w.undoHuffman(w.between, stored) && undoS2(plain, w.between)
	}
	if !ok {
		return nil, ErrMalformed
	}
	return dst[:len(dst)+len(plain)], nil
}

// undoS2 reports whether stored exactly fills dst.
func undoS2(dst, stored []byte) bool {
	if length, err := s2.DecodedLen(stored); err != nil || length != len(dst) {
		return false
	}
	_, err := s2.Decode(dst, stored)
	return err == nil
}

// undoHuffman reports whether stored exactly fills dst.
func (w *workshop) undoHuffman(dst, stored []byte) bool {
	_, coded, err := huff0.ReadTable(stored, w.huffman)
	if err != nil {
		return false
	}
	decoded, err := w.huffman.Decoder().Decompress4X(dst[:0:len(dst)], coded)
	return err == nil && len(decoded) == len(dst)
}
