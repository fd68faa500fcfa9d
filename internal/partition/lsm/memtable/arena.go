package memtable

import "sync/atomic"

const (
	offsetBits      = 15
	firstChunkItems = 128
	maxChunkItems   = 1 << offsetBits
	// Anything longer gets a chunk of its own, which bounds what a chunk wastes.
	maxSharedItems = maxChunkItems / 8
)

// address is a place in an arena: a chunk's number, then an offset. Zero is nowhere.
type address uint64

// arena hands out runs of items that never move. It has one writer. A reader may
// follow any address that it learned through an atomic load.
type arena[T any] struct {
	chunks   atomic.Pointer[[][]T]
	spare    []T     // The unused end of the newest shared chunk.
	spareAt  address // Where spare starts.
	reserved int     // Items in all chunks.
}

func (a *arena[T]) allocate(n int) (address, []T) {
	if n > maxSharedItems {
		return a.addChunk(n)
	}
	if n >= len(a.spare) {
		a.spareAt, a.spare = a.addChunk(min(max(firstChunkItems, 2*n, a.reserved/2), maxChunkItems))
	}
	at, items := a.spareAt, a.spare[:n:n]
	a.spareAt, a.spare = at+address(n), a.spare[n:]
	return at, items
}

func (a *arena[T]) addChunk(n int) (address, []T) {
	var chunks [][]T
	if known := a.chunks.Load(); known != nil {
		chunks = *known
	}
	chunk := make([]T, n)
	chunks = append(chunks, chunk)
	a.chunks.Store(&chunks)
	a.reserved += n
	return address(len(chunks)) << offsetBits, chunk
}

// from returns the items from an address to the end of its chunk.
func (a *arena[T]) from(at address) []T {
	return (*a.chunks.Load())[at>>offsetBits-1][at%maxChunkItems:]
}
