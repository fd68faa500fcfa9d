package sstable

import (
	"iter"

	"strake/internal/partition/keys"
	"strake/internal/prefetch"
)

// filter is a Bloom filter that keeps each key's bits within one cache line.
type filter []byte

const (
	filterLineBytes  = 64
	filterLineBits   = 8 * filterLineBytes
	filterBitsPerKey = 12
	filterProbes     = 7
)

func appendFilter(dst []byte, hashes []uint64) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, filterBytes(len(hashes)))...)
	f := filter(dst[start:])
	for _, hash := range hashes {
		line := f.line(hash)
		for bit := range probes(hash) {
			line[bit/8] |= 1 << (bit % 8)
		}
	}
	return dst
}

func filterBytes(keys int) int { return (keys*filterBitsPerKey/filterLineBits + 1) * filterLineBytes }

// admits is true of every hash that was added, and of few others.
func (f filter) admits(hash uint64) bool {
	line := f.line(hash)
	for bit := range probes(hash) {
		if line[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func (f filter) line(hash uint64) *[filterLineBytes]byte {
	lines := uint64(len(f) / filterLineBytes)
	return (*[filterLineBytes]byte)(f[hash>>32*lines>>32*filterLineBytes:])
}

// probes yields the bits of its line that stand for a hash.
func probes(hash uint64) iter.Seq[uint32] {
	const goldenRatio = 0x9e3779b9
	return func(yield func(uint32) bool) {
		state := uint32(hash)
		for range filterProbes {
			if !yield(state / (1 << 32 / filterLineBits)) {
				return
			}
			state *= goldenRatio
		}
	}
}

// KeySet gathers the keys of several tables, and the boundaries of their partitions, for one Filter. Its zero value is empty.
type KeySet struct {
	hashes       []uint64
	lastBoundary uint64
}

// maxFilteredKeys bounds the memory of a KeySet and of its Filter.
const maxFilteredKeys = 128 << 10

// Add takes the next key, in order.
func (s *KeySet) Add(key []byte) {
	if len(s.hashes) > maxFilteredKeys {
		return
	}
	if boundary := Hash(keys.Boundary(key)); boundary != s.lastBoundary || len(s.hashes) == 0 {
		s.hashes, s.lastBoundary = append(s.hashes, boundary), boundary
	}
	s.hashes = append(s.hashes, Hash(key))
}

// Filter returns the zero Filter if there were too many keys.
func (s *KeySet) Filter() Filter {
	if len(s.hashes) > maxFilteredKeys {
		return Filter{}
	}
	return Filter{appendFilter(nil, s.hashes)}
}

// Filter is in memory only. It answers with one miss of the processor's cache, where
// finding a table's own filter takes about six in turn. The zero Filter admits everything.
type Filter struct{ bits filter }

// Admits takes the Hash of a key or of a boundary.
func (f Filter) Admits(hash uint64) bool { return f.bits == nil || f.bits.admits(hash) }

// Fetch asks for the memory that Admits will read, and does not wait.
func (f Filter) Fetch(hash uint64) {
	if f.bits != nil {
		prefetch.Of(f.bits.line(hash)).Shared().Fetch()
	}
}
