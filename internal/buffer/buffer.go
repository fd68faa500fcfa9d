// Package buffer recycles large byte slices.
//
// Fresh memory must be cleared, is in no cache, and brings the next garbage
// collection closer. Giving a buffer back is always optional; whoever does so
// must be the only one left with any part of it.
package buffer

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Capacities rise from MinBytes to maxBytes in four steps for each doubling.
const (
	// MinBytes is the size below which Go's allocator does as well.
	MinBytes = 1 << minShift
	maxBytes = 1 << maxShift

	minShift, maxShift = 12, 23
	stepBits           = 2
)

// pools hold each buffer as a pointer to its first byte, which needs no allocation.
var pools [(maxShift-minShift)<<stepBits + 1]sync.Pool

// classOf returns the pool with the least capacity that holds n bytes.
func classOf(n int) (class, capacity int) {
	shift := bits.Len(uint(n)) - 1 - stepBits
	steps := (n-1)>>shift + 1
	return (shift+stepBits-minShift)<<stepBits + steps - 1<<stepBits, steps << shift
}

// Get returns n bytes with arbitrary contents.
func Get(n int) []byte {
	if n < MinBytes || n > maxBytes {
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
	if cap(b) < MinBytes || cap(b) > maxBytes {
		return
	}
	if class, capacity := classOf(cap(b)); capacity == cap(b) {
		spoil(b[:capacity])
		pools[class].Put(unsafe.SliceData(b))
	}
}

// Join returns head followed by body, in a buffer of their own.
func Join(head, body []byte) []byte {
	b := Get(len(head) + len(body))
	copy(b[copy(b, head):], body)
	return b
}
