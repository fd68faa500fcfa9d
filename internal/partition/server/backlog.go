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

	// Replicas free their journals oldest part first, so a log keeps all that its server
	// has logged since it began. Once that is much, it is let go in each flushPeriod.
	flushPeriod  = 10 * time.Second
	maxKeptBytes = 16 << 20

	// Smaller logs are left for the replicas to copy aside. The limit rises with the
	// number of ranges, which bounds how often a server flushes however many it has.
	sizeableBytesPerRange = 1 << 10
)

// logTotals describes all of a server's logs.
type logTotals struct {
	ranges      int
	loggedBytes int64 // Since it started.
}

// backlog is what a range has written since its last flush began.
type backlog struct {
	bytes        int64
	first, last  time.Duration // The uptimes of those writes.
	loggedBefore int64         // By the whole server.
}

// add reports whether the backlog has just reached limit.
func (b *backlog) add(bytes int64, now time.Duration, serverLogged, limit int64) bool {
	if b.bytes == 0 {
		b.first, b.loggedBefore = now, serverLogged
	}
	before := b.bytes
	b.bytes += bytes + 1 // A record that only raises a floor must be flushed too.
	b.last = now
	return before < limit && b.bytes >= limit
}

func (b backlog) idle(now time.Duration) bool { return now-b.last >= idleAfter }

// stale gives each range its own place in the period, so that siblings do not flush in step.
func (b backlog) stale(now time.Duration, server logTotals, id partition.RangeID) bool {
	const places, stride = 64, 39 // Neighbouring IDs land far apart.
	offset := flushPeriod * time.Duration(id*stride%places) / places
	placePassed := (now+offset)/flushPeriod > (b.first+offset)/flushPeriod
	keepsMuch := b.bytes >= int64(server.ranges)*sizeableBytesPerRange && server.loggedBytes-b.loggedBefore >= maxKeptBytes
	return b.bytes > 0 && (b.idle(now) || now-b.first >= maxBacklogAge || keepsMuch && placePassed)
}
