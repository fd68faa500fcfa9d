package cache

import "sync/atomic"

// fullLives is the number of turns of the hand that a slot's piece survives after a hit.
const fullLives = 8

// Slot holds one index or filter while it is cached. The zero Slot is empty. It must always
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
func (s *Slot[T]) Get() *T {
	piece := s.piece.Load()
	if piece != nil && s.lives.Load() != fullLives {
		s.lives.Store(fullLives)
	}
	return piece
}

// Peek is Get for background work: it prolongs nothing.
func (s *Slot[T]) Peek() *T { return s.piece.Load() }

// Fill keeps piece, which must never change, unless it would crowd out too much.
// It returns the piece to use, which is the earlier one if the slot was full.
func (s *Slot[T]) Fill(c *Cache, piece *T, bytes int) *T {
	if !c.mayHold(bytes) {
		return piece
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier := s.piece.Load(); earlier != nil {
		return earlier
	}
	s.place = c.admit(entry{s, int64(bytes) + entryOverheadBytes})
	s.lives.Store(fullLives - 1)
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
	if c.takeTurnToLoad(s) {
		defer c.endLoad(s)
	}
	if piece := s.Peek(); piece != nil {
		return piece, nil
	}
	return fetch()
}
