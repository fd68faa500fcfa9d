package maintenance

import (
	"time"

	"strake/internal/partition"
)

const (
	// A range that has taken no write for idleAfter is flushed and compacted. One that takes a
	// trickle is flushed at maxUnflushedAge, so that its log can be dropped.
	idleAfter       = 15 * time.Second
	maxUnflushedAge = 5 * time.Minute

	// An extent node frees its journal from the oldest end. So a log that is still needed keeps
	// there everything that the server's other logs have written since it began. Once that is
	// maxPinnedBytes, the range flushes in every flushPeriod.
	flushPeriod    = 10 * time.Second
	maxPinnedBytes = 16 << 20

	// A log that is smaller than this, times the number of ranges, is not worth that flush: the
	// extent nodes copy it out of their journals instead. Scaling by the number of ranges bounds
	// how often a server flushes, however many it has.
	sizeableBytesPerRange = 1 << 10
)

// serverTotals describes all of a server's ranges together.
type serverTotals struct {
	ranges      int
	loggedBytes int64 // Written to logs since it started.
	lacksMemory bool  // Its memtables take no more writes.
}

// Unflushed is what a range has written since its last flush began.
type Unflushed struct {
	Bytes        int64
	first, Last  time.Duration // The uptimes of those writes.
	loggedBefore int64         // What the whole server had logged before the first of them.
	FrozenBytes  int64         // What it wrote before that flush, until the flush ends.
}

// Add counts one record, and reports whether the total has just reached limit.
func (u *Unflushed) Add(bytes int64, now time.Duration, serverLogged, limit int64) bool {
	if u.Bytes == 0 {
		u.first, u.loggedBefore = now, serverLogged
	}
	before := u.Bytes
	u.Bytes += bytes + 1 // A record that only raises a minimum version must be flushed too.
	u.Last = now
	return before < limit && u.Bytes >= limit
}

// LogBytes is the length of the log that a next owner would replay.
func (u Unflushed) LogBytes() int64 { return u.Bytes + u.FrozenBytes }

func (u Unflushed) idle(now time.Duration) bool { return now-u.Last >= idleAfter }

// untilFlushMoment is how long it is until a range's own moment in the flushPeriod, which keeps
// a server's ranges from all flushing at once.
func untilFlushMoment(now time.Duration, id partition.RangeID) time.Duration {
	const moments, stride = 64, 39 // Neighbouring IDs land far apart.
	return flushPeriod - (now+flushPeriod*time.Duration(id*stride%moments)/moments)%flushPeriod
}

// due reports whether it is time to flush.
func (u Unflushed) due(now time.Duration, server serverTotals, id partition.RangeID) bool {
	momentPassed := now-u.first >= untilFlushMoment(u.first, id)
	pinsMuch := u.Bytes >= int64(server.ranges)*sizeableBytesPerRange && server.loggedBytes-u.loggedBefore >= maxPinnedBytes
	return u.Bytes > 0 && (u.idle(now) || now-u.first >= maxUnflushedAge || pinsMuch && momentPassed)
}
