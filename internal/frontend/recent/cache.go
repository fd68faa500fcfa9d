// Package recent remembers answers for a moment, so that the requests that need
// one do not each ask its owner.
//
// Invariants:
//  1. Get gives no answer that was asked for more than MaxAge before the call, unless that answer is Lasting.
//  2. Fresh gives no answer that was asked for before the call. That rests on no clock.
//  3. An account's entries, and the rate of its loads, are bounded whatever keys are asked for.
//  4. No account can spend another's loads, or push out its entries.
package recent

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"strake/internal/limits"
	"strake/internal/rpc"
	"strake/internal/trace"
)

// MaxAge is how long Get gives an answer before it asks for it again.
const MaxAge = time.Second

const (
	loadsPerSecond = 2000
	maxEntries     = 4 * loadsPerSecond

	// One key is loaded once at a time, and no more often than every loadInterval.
	loadInterval = 5 * time.Millisecond
	loadTimeout  = limits.Handler

	// A lasting answer is given in place of a load that takes over slowLoad, and is kept for maxIdle after its last use.
	slowLoad = 100 * time.Millisecond
	maxIdle  = time.Hour
)

var (
	errTooMany = rpc.Errorf(rpc.Busy, "too many different things are being looked up")
	errTooSlow = rpc.Errorf(rpc.Unavailable, "a look-up took too long")
)

// Cache holds the answers of one function. Failures are shared by those who
// waited together, and then forgotten.
type Cache[K comparable, V any] struct {
	// Lasting, if set before the first use, picks the answers that Get may give at any age while their
	// owner is out of reach. Their user must have another way to find out that they are out of date.
	Lasting func(V) bool

	load      func(context.Context, K) (V, error)
	accountOf func(K) string

	mu       sync.Mutex
	accounts map[string]*share[K, V]
	sweptAt  time.Time
}

// share is one account's part of a cache.
type share[K comparable, V any] struct {
	limit   *rate.Limiter
	entries map[K]*entry[V]
}

// entry is the loads of one key. A goroutine works through them while running or next is set.
type entry[V any] struct {
	last    *load[V] // The latest that succeeded.
	running *load[V]
	next    *load[V] // It has not been asked for yet.

	askedAt, usedAt time.Time
}

type load[V any] struct {
	wantedAt time.Time // No later than when it was asked for.
	done     chan struct{}
	value    V
	err      error
}

// New makes an empty cache of load's answers. Callers ask only about accounts that exist.
func New[K comparable, V any](load func(context.Context, K) (V, error), accountOf func(K) string) *Cache[K, V] {
	return &Cache[K, V]{load: load, accountOf: accountOf, accounts: map[string]*share[K, V]{}}
}

// Get returns a recent answer for key, and reports whether it is one that Fresh could have returned.
func (c *Cache[K, V]) Get(ctx context.Context, key K) (value V, fresh bool, err error) {
	chosen, fallback, fresh := c.choose(key)
	if fallback == nil {
		value, err = chosen.await(ctx)
		return value, fresh, err
	}
	if chosen != nil {
		brief, cancel := context.WithDeadline(ctx, chosen.wantedAt.Add(slowLoad))
		defer cancel()
		if value, err := chosen.await(brief); err == nil {
			return value, fresh, nil
		}
	}
	return fallback.value, false, nil
}

// choose returns the load that Get is to wait for, or nil if there have been too many, and any lasting answer.
func (c *Cache[K, V]) choose(key K) (chosen, fallback *load[V], fresh bool) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shareLocked(key, now)
	if e := s.entries[key]; e != nil {
		e.usedAt = now
		if e.last.isRecent(now) {
			return e.last, nil, false
		}
		if c.lasts(e.last) {
			fallback = e.last
		}
		if e.running.isRecent(now) || e.running != nil && fallback != nil {
			return e.running, fallback, false
		}
	}
	return c.nextLocked(s, key, now), fallback, true
}

// Fresh returns an answer that was asked for after the call began. All who wait at the same time share it.
func (c *Cache[K, V]) Fresh(ctx context.Context, key K) (V, error) {
	now := time.Now()
	c.mu.Lock()
	next := c.nextLocked(c.shareLocked(key, now), key, now)
	c.mu.Unlock()
	return next.await(ctx)
}

func (c *Cache[K, V]) lasts(l *load[V]) bool {
	return l != nil && c.Lasting != nil && c.Lasting(l.value)
}

func (l *load[V]) isRecent(now time.Time) bool { return l != nil && now.Sub(l.wantedAt) < MaxAge }

func (l *load[V]) await(ctx context.Context) (value V, err error) {
	if l == nil {
		return value, errTooMany
	}
	select {
	case <-l.done: // Nearly always, and without touching a context that many requests share.
		return l.value, l.err
	default:
	}
	defer trace.RequestOf(ctx).AddSince(trace.Lookup, time.Now())
	select {
	case <-l.done:
		return l.value, l.err
	case <-ctx.Done():
		return value, errTooSlow
	}
}

// nextLocked returns the key's next load, or nil if there is none and the account has had too many.
func (c *Cache[K, V]) nextLocked(s *share[K, V], key K, now time.Time) *load[V] {
	e := s.entries[key]
	if e != nil && e.next != nil {
		return e.next
	}
	if !s.limit.AllowN(now, 1) {
		return nil
	}
	if e == nil {
		if len(s.entries) >= maxEntries {
			c.makeRoomLocked(s)
		}
		e = new(entry[V])
		s.entries[key] = e
	}
	e.next, e.usedAt = &load[V]{wantedAt: now, done: make(chan struct{})}, now
	if e.running == nil {
		go c.runLoads(key, e)
	}
	return e.next
}

// makeRoomLocked frees a quarter of a full share, or more. Lasting answers go last, since they may not be had again.
func (c *Cache[K, V]) makeRoomLocked(s *share[K, V]) {
	maps.DeleteFunc(s.entries, func(_ K, e *entry[V]) bool { return !c.lasts(e.last) })
	for key := range s.entries {
		if len(s.entries) <= maxEntries*3/4 {
			return
		}
		delete(s.entries, key)
	}
}

// runLoads does not run under a request's context, since other requests wait for the same loads.
func (c *Cache[K, V]) runLoads(key K, e *entry[V]) {
	for more := true; more; {
		time.Sleep(time.Until(e.askedAt.Add(loadInterval)))
		c.mu.Lock()
		l := e.next
		e.running, e.next, e.askedAt = l, nil, time.Now()
		c.mu.Unlock()

		ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
		l.value, l.err = c.load(ctx, key)
		cancel()

		c.mu.Lock()
		if l.err == nil {
			e.last = l
		}
		e.running, more = nil, e.next != nil
		c.mu.Unlock()
		close(l.done)
	}
}

// shareLocked also drops, now and then, the answers that will not be given again.
func (c *Cache[K, V]) shareLocked(key K, now time.Time) *share[K, V] {
	if now.Sub(c.sweptAt) > MaxAge {
		c.sweptAt = now
		maps.DeleteFunc(c.accounts, func(_ string, s *share[K, V]) bool {
			maps.DeleteFunc(s.entries, func(_ K, e *entry[V]) bool { return c.isSpent(e, now) })
			return len(s.entries) == 0 && s.limit.TokensAt(now) >= loadsPerSecond
		})
	}
	s := c.accounts[c.accountOf(key)]
	if s == nil {
		s = &share[K, V]{limit: rate.NewLimiter(loadsPerSecond, loadsPerSecond), entries: map[K]*entry[V]{}}
		c.accounts[c.accountOf(key)] = s
	}
	return s
}

func (c *Cache[K, V]) isSpent(e *entry[V], now time.Time) bool {
	idle := now.Sub(e.usedAt)
	return e.running == nil && e.next == nil && (idle > maxIdle || idle > MaxAge && !c.lasts(e.last))
}

// Forget makes the next Get of key ask again.
func (c *Cache[K, V]) Forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.shareLocked(key, time.Now()).entries, key)
}
