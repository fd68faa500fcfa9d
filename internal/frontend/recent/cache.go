// Package recent remembers answers for a moment, so that the requests that need
// one do not each ask its owner.
//
// Invariants:
//  1. No answer is given that was asked for more than MaxAge before the call.
//  2. The entries, and the rate of loads, are bounded whatever keys are asked for.
package recent

import (
	"context"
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
	load  func(context.Context, K) (V, error)
	limit *rate.Limiter

	mu      sync.Mutex
	entries map[K]*entry[V]
}

type entry[V any] struct {
	asked  time.Time
	loaded chan struct{}
	value  V
	err    error
}

// New makes an empty cache of load's answers.
func New[K comparable, V any](load func(context.Context, K) (V, error)) *Cache[K, V] {
	return &Cache[K, V]{load: load, limit: rate.NewLimiter(loadsPerSecond, loadsPerSecond), entries: map[K]*entry[V]{}}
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
	if e := c.entries[key]; e != nil && now.Sub(e.asked) < MaxAge {
		return e, false
	}
	if !c.limit.AllowN(now, 1) {
		return nil, false
	}
	if len(c.entries) >= maxEntries {
		clear(c.entries)
	}
	e = &entry[V]{asked: now, loaded: make(chan struct{})}
	c.entries[key] = e
	return e, true
}

// Forget makes the next Get of key ask again.
func (c *Cache[K, V]) Forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.entries, key)
}
