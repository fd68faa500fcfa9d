package maintenance

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"strake/internal/partition/lsm"
	"strake/internal/partition/server/records"
)

// ValueLimits say when flushes leave values in the log. Simulations shrink them, to reach their edges sooner.
type ValueLimits struct {
	// A server that logs less than this has syncs so small that the file system's records of a
	// growing journal would cost more than the flush that they save.
	BusyBytesPerSecond int64
	// HeldBytes bounds the values that a server has left in the log, and so holds in memory. Half of
	// them come out of the cache, and half out of what the memtables do not use.
	HeldBytes int64
	// A value below MinValueBytes costs less to copy than to point at.
	MinValueBytes int
	// An extent is retained only if such values make up this share of it, and of all that the server logs.
	MinLogShare float64
}

func (l ValueLimits) withDefaults(cacheBytes int64) ValueLimits {
	return ValueLimits{cmp.Or(l.BusyBytesPerSecond, 4<<20), cmp.Or(l.HeldBytes, min(cacheBytes, 8<<30)), cmp.Or(l.MinValueBytes, 200), cmp.Or(l.MinLogShare, 0.4)}
}

// maySeparate accepts a large row that has neither spans nor an expiry. So the collector need follow no pointer.
func (l ValueLimits) maySeparate(stored []byte) bool {
	return len(stored) >= l.MinValueBytes && stored[0] == records.PlainShape
}

const (
	logRateMemory = 5 * time.Second
	// Values that would have to be copied sooner than minRetention might as well be copied by the flush.
	minRetention = 3 * flushPeriod
	// A server stays busy through a lull this long. Otherwise a stall would have it gather all its values while it catches up.
	maxLull = idleAfter
)

// valuePolicy decides whether a server's flushes leave values in the log, and which ranges copy theirs into tables.
// Only the maintenance tick calls review.
type valuePolicy struct {
	Limits         ValueLimits
	leavesInLog    atomic.Bool
	separableBytes atomic.Int64 // Of the rows since the last review that maySeparate accepts.

	reviewedAt          time.Duration
	loadedAt            time.Duration // When the rate was last enough for the server to stay busy.
	loggedBytes         int64
	rate, separableRate float64 // Bytes a second.
	heldBytes           int64
	busy, nearLimit     bool
}

// count takes a row that is about to be logged.
func (p *valuePolicy) count(head, value []byte) {
	if bytes := len(head) + len(value); bytes >= p.Limits.MinValueBytes && head[0] == records.PlainShape {
		p.separableBytes.Add(int64(bytes))
	}
}

// fallBehind follows a tick at which writes had to wait for a flush. However little the server logs, it then
// has no link or disk to spare for copying values, and its logs would be long when a range has to leave.
func (p *valuePolicy) fallBehind(now time.Duration) { p.busy, p.loadedAt = true, now }

// review takes the state of each range's tree, and says for each whether it should gather its values.
func (p *valuePolicy) review(now time.Duration, loggedBytes int64, trees []lsm.Stats, spareMemtableBytes int64) (gathers []bool) {
	decay := math.Exp(-float64(now-p.reviewedAt) / float64(logRateMemory))
	p.rate = p.rate*decay + float64(loggedBytes-p.loggedBytes)/logRateMemory.Seconds()
	p.separableRate = p.separableRate*decay + float64(p.separableBytes.Swap(0))/logRateMemory.Seconds()
	p.reviewedAt, p.loggedBytes = now, loggedBytes
	threshold := float64(p.Limits.BusyBytesPerSecond)
	if p.rate >= threshold/2 {
		p.loadedAt = now
	}
	p.busy = p.rate >= threshold || p.busy && now-p.loadedAt < maxLull

	p.heldBytes = 0
	for _, tree := range trees {
		p.heldBytes += tree.HeldBytes
	}
	limit := min(p.Limits.HeldBytes, 2*max(0, spareMemtableBytes))
	dense := p.separableRate >= p.Limits.MinLogShare*p.rate // Otherwise extent nodes would spill those logs, which costs more than a flush.
	p.leavesInLog.Store(p.busy && dense && p.heldBytes < limit && p.rate*minRetention.Seconds() < float64(p.Limits.HeldBytes))
	p.nearLimit = p.heldBytes > limit/4*3 // The rest is for the flushes that come before a gathering ends.
	oldest := oldestHeldSource(trees)
	for _, tree := range trees {
		gathers = append(gathers, tree.RetainedBytes > 0 && (!p.busy || p.nearLimit && tree.OldestSource <= oldest))
	}
	return gathers
}

// oldestHeldSource says whose turn it is to gather. All the logs share the journals' segments,
// so a range that waited until it held much would keep the space of all the others from being freed.
func oldestHeldSource(trees []lsm.Stats) lsm.TableID {
	oldest := lsm.TableID(math.MaxUint64)
	for _, tree := range trees {
		if tree.HeldBytes > 0 {
			oldest = min(oldest, tree.OldestSource)
		}
	}
	return oldest
}

func (s *Shared) reviewValues(open []*Workers) {
	trees := make([]lsm.Stats, len(open))
	for i, r := range open {
		trees[i] = r.Tree.Stats()
		if r.Writes.IsPacing() {
			s.Values.fallBehind(s.uptime())
		}
	}
	gathers := s.Values.review(s.uptime(), s.Counters.LoggedBytes.Load(), trees, s.Budget.MemtableBytes-s.MemtableBytes.Load())
	s.valuesNearLimit.Store(s.Values.nearLimit)
	s.Cache.Lend(s.Values.heldBytes / 2)
	for i, r := range open {
		r.Compactions.gathers.Store(gathers[i])
	}
}
