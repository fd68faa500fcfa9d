// Package buffer recycles byte slices.
//
// Fresh memory must be cleared, is in no cache, and brings the next garbage
// collection closer. Giving a buffer back is always optional; whoever does so
// must be the only one left with any part of it.
package buffer

import (
	"cmp"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Capacities rise from minBytes to maxBytes in equal steps within each doubling.
const (
	minBytes = 1 << minShift // Below this, there is too little garbage to matter.
	maxBytes = 1 << maxShift

	minShift, maxShift = 6, 23
	stepBits           = 2
	stepsPerDoubling   = 1 << stepBits
)

// pools hold each buffer as a pointer to its first byte, which needs no allocation.
var pools [(maxShift-minShift)*stepsPerDoubling + 1]sync.Pool

// largestKept is zero unless KeepAtMost has been called.
var largestKept atomic.Int64

// KeepAtMost leaves any buffer of over so many bytes to the garbage collector.
func KeepAtMost(bytes int64) { largestKept.Store(bytes) }

func isRecycled(bytes int) bool {
	return minBytes <= bytes && bytes <= maxBytes && int64(bytes) <= cmp.Or(largestKept.Load(), maxBytes)
}

// classOf returns the pool with the least capacity that holds n bytes.
func classOf(n int) (class, capacity int) {
	magnitude := bits.Len(uint(n)) - 1 // Of the greatest power of two that is not above n.
	stepShift := magnitude - stepBits
	steps := (n-1)>>stepShift + 1 // Rounded up.
	return (magnitude-minShift)*stepsPerDoubling + steps - stepsPerDoubling, steps << stepShift
}

// Get returns n bytes with arbitrary contents.
func Get(n int) []byte {
	if !isRecycled(n) {
		return make([]byte, n)
	}
	class, capacity := classOf(n)
	if first, ok := pools[class].Get().(*byte); ok {
		return unsafe.Slice(first, capacity)[:n]
	}
	return make([]byte, n, capacity)
}

// Put gives up b, to its full capacity. It need not have come from Get.
func Put(b []byte) {
	if !isRecycled(cap(b)) {
		return
	}
	if class, capacity := classOf(cap(b)); capacity == cap(b) {
		spoil(b[:capacity])
		pools[class].Put(unsafe.SliceData(b))
	}
}

// Grow returns b with room for n more bytes. If they have to move, it gives up b, and takes at least half as much again.
func Grow(b []byte, n int) []byte {
	if cap(b)-len(b) >= n {
		return b
	}
	defer Put(b)
	return append(Get(len(b) + max(n, len(b)/2))[:0], b...)
}

// Join returns head followed by body, in a buffer of their own.
func Join(head, body []byte) []byte {
	b := Get(len(head) + len(body))
	copy(b[copy(b, head):], body)
	return b
}
