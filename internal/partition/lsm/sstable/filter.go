package sstable

import "iter"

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
