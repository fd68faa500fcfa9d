// Package cache bounds the memory that recently used pieces of tables take.
//
// It has no index. Whoever knows of a piece keeps a Slot for it, as a section does
// for each of its blocks, so a hit is one load and takes no lock. The cache only
// decides which slots to empty. Pieces are immutable and left to the garbage
// collector, so a reader may go on using one that has been evicted.
//
// Eviction is CLOCK with weights: the hand takes one life from each piece that it
// passes, and a hit restores as many lives as the piece's priority.
package cache

import (
	"runtime"
	"sync"
	"weak"
)

// Priority is the number of turns of the hand that a piece survives after a hit.
type Priority uint32

// Priorities.
const (
	Data     Priority = 1
	Metadata Priority = 8 // Indexes and filters, each of which serves many blocks.
)

const (
	entryOverheadBytes = 32
	minPieces          = 32 // No piece may take more of the cache than one of this many.
)

// Cache is safe for concurrent use. It takes memory only as it fills.
type Cache struct {
	capacity int64

	mu      sync.Mutex
	ring    []entry
	free    []int32 // Reused last first, which puts a new piece just behind the hand.
	hand    int
	bytes   int64
	loading map[anySlot]chan struct{} // The channel is nil until somebody waits.
	roots   map[uint64]any            // Weak pointers to slots.
}

type entry struct {
	slot  anySlot // Nil in a free place.
	bytes int64
}

// New returns a cache that holds at most the given number of bytes.
func New(bytes int64) *Cache {
	return &Cache{capacity: bytes, loading: map[anySlot]chan struct{}{}, roots: map[uint64]any{}}
}

// Root returns the same slot to all who ask for a name, for as long as it is full
// or any of them keeps it. They must all want the same type.
func Root[T any](c *Cache, name uint64) *Slot[T] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known, found := c.roots[name]; found {
		if slot := known.(weak.Pointer[Slot[T]]).Value(); slot != nil {
			return slot
		}
	}
	slot := new(Slot[T])
	c.roots[name] = weak.Make(slot)
	runtime.AddCleanup(slot, func(gone any) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.roots[name] == gone {
			delete(c.roots, name)
		}
	}, c.roots[name])
	return slot
}

// admit makes room for a slot's piece, and returns its place. The caller holds c.mu.
func (c *Cache) admit(e entry) int32 {
	for c.bytes+e.bytes > c.capacity {
		c.hand = (c.hand + 1) % len(c.ring)
		if slot := c.ring[c.hand].slot; slot != nil && !slot.spendLife() {
			c.evict(int32(c.hand))
		}
	}
	c.bytes += e.bytes
	if last := len(c.free) - 1; last >= 0 {
		place := c.free[last]
		c.ring[place], c.free = e, c.free[:last]
		return place
	}
	c.ring = append(c.ring, e)
	return int32(len(c.ring) - 1)
}

func (c *Cache) evict(place int32) {
	e := &c.ring[place]
	e.slot.clear()
	c.bytes -= e.bytes
	*e, c.free = entry{}, append(c.free, place)
}

// Capacity is the most that Bytes can be.
func (c *Cache) Capacity() int64 { return c.capacity }

// HasRoom reports whether the cache is so far from full that pieces are worth
// loading before they are wanted.
func (c *Cache) HasRoom() bool { return c.Bytes() < c.capacity/4*3 }

// Bytes is the memory in use, bookkeeping included.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
