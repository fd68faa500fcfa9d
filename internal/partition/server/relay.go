package server

import (
	"sync"
	"time"
)

const (
	// An owner may read a blob's bytes and return them with its reply, or may only say where they
	// lie, for the front-end to read. The first saves a round trip, and a server does it up to this
	// rate for each of its processors. Beyond that the copying is better spread over the front-ends.
	// The allowance is not a range's, or each split of a hot one would multiply it.
	relayBytesPerSecond = 24 << 20
	relayBurst          = 100 * time.Millisecond
)

// relay is a server's allowance of blob data to read for its callers.
type relay struct {
	mu        sync.Mutex
	paidUntil time.Duration
}

func (r *relay) take(bytes int64, processors int, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.paidUntil > now+relayBurst {
		return false
	}
	r.paidUntil = max(r.paidUntil, now) + time.Duration(bytes)*time.Second/time.Duration(relayBytesPerSecond*processors)
	return true
}
