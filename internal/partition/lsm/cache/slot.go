package cache

import (
	"sync/atomic"
	"time"
)

// loadPatience keeps one stalled read from holding up all who want the same piece.
const loadPatience = 10 * time.Millisecond

// Slot holds one piece while it is cached. The zero Slot is empty. It must always
// be used with the same Cache.
type Slot[T any] struct {
	piece atomic.Pointer[T]
	lives atomic.Uint32
	place int32 // In the cache's ring, while it is full. Guarded by the cache's lock.
}

type anySlot interface {
	spendLife() (had bool)
	clear()
}

func (s *Slot[T]) spendLife() bool {
	lives := s.lives.Load()
	if lives > 0 {
		s.lives.Store(lives - 1)
	}
	return lives > 0
}

func (s *Slot[T]) clear() { s.piece.Store(nil) }

// Get returns the piece, or nil.
func (s *Slot[T]) Get(priority Priority) *T {
	piece := s.piece.Load()
	if piece != nil && s.lives.Load() != uint32(priority) {
		s.lives.Store(uint32(priority))
	}
	return piece
}

// Peek is Get for background work: it prolongs nothing.
func (s *Slot[T]) Peek() *T { return s.piece.Load() }

// Fill keeps piece, which must never change, unless it would crowd out too much.
// It returns the piece to use, which is the earlier one if the slot was full.
func (s *Slot[T]) Fill(c *Cache, piece *T, bytes int, priority Priority) *T {
	cost := int64(bytes) + entryOverheadBytes
	if cost > c.capacity/minPieces {
		return piece
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier := s.piece.Load(); earlier != nil {
		return earlier
	}
	s.place = c.admit(entry{s, cost})
	s.lives.Store(uint32(priority - 1))
	s.piece.Store(piece)
	return piece
}

// Evict gives up the piece's memory, if the slot is full.
func (s *Slot[T]) Evict(c *Cache) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.piece.Load() != nil {
		c.evict(s.place)
	}
}

// Load is for after a miss. It calls fetch, which should Fill the slot, unless
// another caller already is and soon succeeds.
func (s *Slot[T]) Load(c *Cache, fetch func() (*T, error)) (*T, error) {
	if loaded := c.beginLoad(s); loaded == nil {
		defer c.endLoad(s)
	} else {
		select {
		case <-loaded:
		case <-time.After(loadPatience):
		}
	}
	if piece := s.Peek(); piece != nil {
		return piece, nil
	}
	return fetch()
}

// beginLoad returns nil if the load is the caller's, and otherwise what its end will close.
func (c *Cache) beginLoad(s anySlot) chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	loaded, underWay := c.loading[s]
	if underWay && loaded == nil {
		loaded = make(chan struct{})
	}
	c.loading[s] = loaded
	return loaded
}

func (c *Cache) endLoad(s anySlot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if loaded := c.loading[s]; loaded != nil {
		close(loaded)
	}
	delete(c.loading, s)
}
