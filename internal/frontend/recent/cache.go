// Package recent remembers answers for a moment, so that the requests that need
// one do not each ask its owner.
//
// Invariants:
//  1. No answer is given that was asked for more than MaxAge before the call.
//  2. An account's entries, and the rate of its loads, are bounded whatever keys are asked for.
//  3. No account can spend another's loads, or push out its entries.
package recent

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"strake/internal/rpc"
)

// MaxAge is far inside the time in which a change is promised to take effect,
// since people expect to see theirs at once.
const MaxAge = time.Second

const (
	loadsPerSecond = 2000
	maxEntries     = 4 * loadsPerSecond
)

// Cache holds the answers of one function. Failures are shared by those who
// waited together, and then forgotten.
type Cache[K comparable, V any] struct {
	load      func(context.Context, K) (V, error)
	accountOf func(K) string

	mu       sync.Mutex
	accounts map[string]*share[K, V]
	sweptAt  time.Time
}

// share is one account's part of a cache.
type share[K comparable, V any] struct {
	limit    *rate.Limiter
	entries  map[K]*entry[V]
	loadedAt time.Time
}

type entry[V any] struct {
	asked       time.Time
	askedByWall time.Time // The monotonic clock stands still while the machine is suspended.
	loaded      chan struct{}
	value       V
	err         error
}

// New makes an empty cache of load's answers. Callers ask only about accounts that exist.
func New[K comparable, V any](load func(context.Context, K) (V, error), accountOf func(K) string) *Cache[K, V] {
	return &Cache[K, V]{load: load, accountOf: accountOf, accounts: map[string]*share[K, V]{}}
}

// Get returns a recent answer for key.
func (c *Cache[K, V]) Get(ctx context.Context, key K) (value V, err error) {
	e, mine := c.find(key)
	if e == nil {
		return value, rpc.Errorf(rpc.Busy, "too many different things are being looked up")
	}
	if mine {
		defer close(e.loaded)
		if e.value, e.err = c.load(ctx, key); e.err != nil {
			c.Forget(key)
		}
		return e.value, e.err
	}
	select {
	case <-e.loaded:
		return e.value, e.err
	case <-ctx.Done():
		return value, rpc.Errorf(rpc.Unavailable, "a look-up took too long")
	}
}

// find returns key's entry and whether the caller is to load it, or nil if there have been too many loads.
func (c *Cache[K, V]) find(key K) (e *entry[V], mine bool) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shareOf(key, now)
	if e := s.entries[key]; e != nil && max(now.Sub(e.asked), now.Sub(e.askedByWall)) < MaxAge {
		return e, false
	}
	if !s.limit.AllowN(now, 1) {
		return nil, false
	}
	if len(s.entries) >= maxEntries {
		clear(s.entries)
	}
	e = &entry[V]{asked: now, askedByWall: now.Round(0), loaded: make(chan struct{})}
	s.entries[key], s.loadedAt = e, now
	return e, true
}

// shareOf also drops, now and then, the shares in which every answer is too old to be given.
func (c *Cache[K, V]) shareOf(key K, now time.Time) *share[K, V] {
	if now.Sub(c.sweptAt) > MaxAge {
		c.sweptAt = now
		maps.DeleteFunc(c.accounts, func(_ string, s *share[K, V]) bool { return now.Sub(s.loadedAt) > MaxAge })
	}
	s := c.accounts[c.accountOf(key)]
	if s == nil {
		s = &share[K, V]{limit: rate.NewLimiter(loadsPerSecond, loadsPerSecond), entries: map[K]*entry[V]{}}
		c.accounts[c.accountOf(key)] = s
	}
	return s
}

// Forget makes the next Get of key ask again.
func (c *Cache[K, V]) Forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.shareOf(key, time.Now()).entries, key)
}

// Clear makes the next Get of every key ask again.
func (c *Cache[K, V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.accounts {
		clear(s.entries)
	}
}
