// Package cache keeps recently used pieces of tables in memory.
//
// Pieces are immutable and left to the garbage collector, so a reader may go on
// using one that has been evicted, and nothing needs releasing. Eviction is CLOCK
// with weights: the hand takes one life from each piece that it passes, and a hit
// restores as many lives as the piece's priority.
package cache

import "sync"

// Key names a piece by where it starts in its table.
type Key struct{ Table, Offset uint64 }

// Priority is the number of turns of the hand that a piece survives after a hit.
type Priority uint8

// Priorities.
const (
	Data     Priority = 1
	Metadata Priority = 8 // Indexes and filters, each of which serves many blocks.
)

const (
	shardBits          = 4
	entryOverheadBytes = 96
	goldenRatio        = 0x9e3779b97f4a7c15
)

// Cache is safe for concurrent use. It takes memory only as it fills.
type Cache struct {
	shardBytes int64
	shards     [1 << shardBits]shard
}

// Stats counts lookups since the cache was made.
type Stats struct{ Hits, Misses int64 }

type shard struct {
	mu    sync.Mutex
	slots map[Key]int32
	ring  []entry
	free  []int32 // Reused last first, which puts a new piece just behind the hand.
	hand  int
	bytes int64
	stats Stats
	_     [32]byte // Keeps neighbouring locks off one cache line.
}

type entry struct {
	key      Key
	piece    []byte // Nil in a free slot.
	priority Priority
	lives    Priority
}

// New returns a cache that holds at most the given number of bytes.
func New(bytes int64) *Cache { return &Cache{shardBytes: bytes >> shardBits} }

func (c *Cache) shardOf(key Key) *shard {
	return &c.shards[(key.Table*goldenRatio+key.Offset)*goldenRatio>>(64-shardBits)]
}

// Get returns a piece, or nil.
func (c *Cache) Get(key Key) []byte {
	s := c.shardOf(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, found := s.slots[key]
	if !found {
		s.stats.Misses++
		return nil
	}
	s.stats.Hits++
	e := &s.ring[slot]
	e.lives = e.priority
	return e.piece
}

// Peek is Get for background work: it counts for nothing and prolongs nothing.
func (c *Cache) Peek(key Key) []byte {
	s := c.shardOf(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot, found := s.slots[key]; found {
		return s.ring[slot].piece
	}
	return nil
}

// Add keeps piece, which must never change, unless it would crowd out too much.
func (c *Cache) Add(key Key, piece []byte, priority Priority) {
	cost := costOf(piece)
	if len(piece) == 0 || cost > c.shardBytes/2 {
		return
	}
	s := c.shardOf(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, found := s.slots[key]; found {
		return
	}
	for s.bytes+cost > c.shardBytes {
		s.advanceHand()
	}
	slot := s.takeSlot()
	s.ring[slot] = entry{key: key, piece: piece, priority: priority, lives: priority - 1}
	s.slots[key] = slot
	s.bytes += cost
}

func costOf(piece []byte) int64 { return int64(cap(piece)) + entryOverheadBytes }

func (s *shard) advanceHand() {
	s.hand = (s.hand + 1) % len(s.ring)
	switch e := &s.ring[s.hand]; {
	case e.piece == nil:
	case e.lives > 0:
		e.lives--
	default:
		s.bytes -= costOf(e.piece)
		delete(s.slots, e.key)
		s.free = append(s.free, int32(s.hand))
		*e = entry{}
	}
}

func (s *shard) takeSlot() int32 {
	if s.slots == nil {
		s.slots = map[Key]int32{}
	}
	if last := len(s.free) - 1; last >= 0 {
		slot := s.free[last]
		s.free = s.free[:last]
		return slot
	}
	s.ring = append(s.ring, entry{})
	return int32(len(s.ring) - 1)
}

// Capacity is the most that Bytes can be.
func (c *Cache) Capacity() int64 { return c.shardBytes << shardBits }

// Bytes is the memory in use, bookkeeping included.
func (c *Cache) Bytes() (bytes int64) {
	c.eachShard(func(s *shard) { bytes += s.bytes })
	return bytes
}

// Stats returns the counts so far.
func (c *Cache) Stats() (stats Stats) {
	c.eachShard(func(s *shard) {
		stats.Hits += s.stats.Hits
		stats.Misses += s.stats.Misses
	})
	return stats
}

func (c *Cache) eachShard(visit func(*shard)) {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		visit(s)
		s.mu.Unlock()
	}
}
