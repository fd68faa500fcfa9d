package server

import (
	"sync"
	"time"
)

const (
	// A range reads this much blob data for its callers, for each of its server's
	// processors. Beyond that it is hot, and the copying is better spread over the front-ends.
	relayBytesPerSecond = 24 << 20
	relayBurst          = 100 * time.Millisecond
)

// relay is a range's allowance of blob data to read for its callers.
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
