package maintenance

import (
	"sync"
	"time"
)

// A log is bounded by the time that it takes to cross the server's link, since a next owner must
// replay it and a split must flush it. These are such times.
const (
	// A range flushes when its log is this long, and its writes are paced from twice that.
	flushLogAt = 300 * time.Millisecond

	// A server flushes its longest logs when together they are this long. Their next owners read them from two links.
	flushAllLogsAt = 2 * time.Second

	// A range may stop for a handover with this much, rather than flush again.
	shortLogAt = 10 * time.Millisecond

	// Shorter flushes would make too many tables, however narrow the link.
	MinFlushBytes = 1 << 20

	// MaxYieldedLogBytes is the length beyond which a flush is no slower than a replay.
	MaxYieldedLogBytes = 4 * littleLogBytes
)

// LogBound is how long a server's logs may grow, in bytes.
type LogBound struct {
	Short     int64 // Not worth another flush ahead of a handover.
	Flush     int64 // A range flushes when it has logged this much since its last flush began.
	Paced     int64 // Beyond this its writes need tokens.
	memtables int64 // So they do if its memtables take more than this.
	server    int64 // Of all ranges, not counting what they are flushing.
}

// BoundLogs takes what the link is known to carry, and what the server's memory allows a range before it flushes.
func BoundLogs(linkBytesPerSecond, flushBytes int64) LogBound {
	crossingIn := func(d time.Duration) int64 { return int64(float64(linkBytesPerSecond) * d.Seconds()) }
	flush := min(max(crossingIn(flushLogAt), MinFlushBytes), MaxFlushBytes)
	return LogBound{
		Short:     min(max(crossingIn(shortLogAt), littleLogBytes), MaxYieldedLogBytes),
		Flush:     min(flush, flushBytes),
		Paced:     2 * flush,
		memtables: MaxUnflushedBytes,
		server:    max(crossingIn(flushAllLogsAt), 2*flush),
	}
}

// flushProgress tells whether any of a server's flushes gets anywhere. Its times are uptimes.
type flushProgress struct {
	mu      sync.Mutex
	wanted  int // Flushes that are under way, waiting for their turn or being tried again.
	movedAt time.Duration
}

// begin counts a flush until end is called.
func (p *flushProgress) begin(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted == 0 {
		p.movedAt = now
	}
	p.wanted++
}

func (p *flushProgress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted--
}

func (p *flushProgress) move(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.movedAt = now
}

func (p *flushProgress) isStuck(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wanted > 0 && now-p.movedAt >= FlushStuckAfter
}
