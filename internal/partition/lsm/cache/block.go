package cache

import "sync/atomic"

// Block says where a block is cached. It holds no pointer, so the garbage collector has no work
// for it. The zero Block is empty. It must always be used with the same Cache.
type Block struct{ place atomic.Uint64 }

// Get returns the block, or nil. One that is about to be evicted gets a new place.
func (b *Block) Get(c *Cache) []byte {
	at := place(b.place.Load())
	s := c.slabs.find(at)
	if s == nil {
		return nil
	}
	block := s.blockAt(at)
	if s.condemned.Load() {
		b.keep(c, at, block, false)
	}
	return block
}

// Peek is Get for background work: it prolongs nothing.
func (b *Block) Peek(c *Cache) []byte {
	at := place(b.place.Load())
	if s := c.slabs.find(at); s != nil {
		return s.blockAt(at)
	}
	return nil
}

// missedMark sets a place apart as no place, but the value of Cache.missedBytes at the block's last miss.
const missedMark = 1 << 63

// Miss notes that the block was wanted and is not cached, and reports whether it is worth caching.
// A cache that is nearly full takes only a block that it would still have had, had it taken every
// block since this one's last miss. So what is read once, as by a scan, displaces nothing.
func (b *Block) Miss(c *Cache, blockBytes int) (admitted bool) {
	if c.HasRoom() {
		return true
	}
	now, last := c.missedBytes.Add(uint64(blockBytes)), b.place.Load()
	if last&missedMark != 0 && int64(now-last&^missedMark) <= c.capacity || c.slabs.find(place(last)) != nil {
		return true
	}
	b.place.CompareAndSwap(last, missedMark|now)
	return false
}

// Fill caches a copy of block and returns it, or returns nil if it would crowd out too much.
func (b *Block) Fill(c *Cache, block []byte) []byte {
	at := place(b.place.Load())
	if s := c.slabs.find(at); s != nil {
		return s.blockAt(at)
	}
	if !c.mayHold(len(block)) {
		return nil
	}
	return b.keep(c, at, block, true)
}

// keep copies block to a new place, which takes over from old unless another caller's already has.
func (b *Block) keep(c *Cache, old place, block []byte, isNew bool) []byte {
	s, at := c.reserve(len(block), isNew)
	kept := s.write(at, block)
	if !b.place.CompareAndSwap(uint64(old), uint64(at)) {
		old = at
	}
	c.release(old)
	return kept
}

// MoveTo hands what b has, if anything, to a Block that is empty.
func (b *Block) MoveTo(c *Cache, other *Block) {
	if at := b.place.Swap(0); !other.place.CompareAndSwap(0, at) {
		c.release(place(at))
	}
}

// Evict says that the block will not be read again.
func (b *Block) Evict(c *Cache) { c.release(place(b.place.Swap(0))) }

// Load is for after a miss. It calls fetch, which should Fill the block, unless
// another caller already is and soon succeeds.
func (b *Block) Load(c *Cache, fetch func() ([]byte, error)) ([]byte, error) {
	if c.takeTurnToLoad(b) {
		defer c.endLoad(b)
	}
	if block := b.Peek(c); block != nil {
		return block, nil
	}
	return fetch()
}
