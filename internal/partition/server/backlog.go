package server

import (
	"time"

	"strake/internal/partition"
)

const (
	// A range that has taken no write for idleAfter is flushed and tidied. One that
	// takes a trickle is flushed at maxBacklogAge, which lets its log go.
	idleAfter     = 15 * time.Second
	maxBacklogAge = 5 * time.Minute

	// A log of some size is let go once in each flushPeriod, which is before its
	// replicas would have to write it again to make room in their journals.
	flushPeriod      = 10 * time.Second
	sizeableLogBytes = 2 << 20
)

// backlog is what a range has written since its last flush began.
type backlog struct {
	bytes       int64
	first, last time.Duration // The uptimes of those writes.
	sizeable    time.Duration // That of the write that made it so.
}

// add reports whether the backlog has just reached limit.
func (b *backlog) add(bytes int64, now time.Duration, limit int64) bool {
	if b.bytes == 0 {
		b.first = now
	}
	before := b.bytes
	b.bytes += bytes + 1 // A record that only raises a floor must be flushed too.
	b.last = now
	if before < sizeableLogBytes {
		b.sizeable = now
	}
	return before < limit && b.bytes >= limit
}

func (b backlog) idle(now time.Duration) bool { return now-b.last >= idleAfter }

// stale gives each range its own place in the period, so that siblings do not flush in step.
func (b backlog) stale(now time.Duration, id partition.RangeID) bool {
	const places, stride = 64, 39 // Neighbouring IDs land far apart.
	offset := flushPeriod * time.Duration(id*stride%places) / places
	placePassed := (now+offset)/flushPeriod > (b.sizeable+offset)/flushPeriod
	return b.bytes > 0 && (b.idle(now) || now-b.first >= maxBacklogAge || b.bytes >= sizeableLogBytes && placePassed)
}
