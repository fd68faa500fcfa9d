package maintenance

import (
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition/lsm"
)

const (
	// With this many sorted runs in its tree, a range's writes wait for compaction rather than slow reads further.
	MaxRuns = 40

	// Small writes and large ones have tokens apart, so that one large write does not hold up the rest.
	// Each kind earns a token for so many bytes that the range flushes.
	SmallWriteBytes = 16 << 10
	flushedPerToken = 4

	// Writes are rejected, and no longer kept waiting, once they have had no tokens for this long.
	FlushStuckAfter = time.Second
)

// WriteController keeps a range's writes from outrunning its flushes and compactions.
//
// While the log is within its bound, writes are free. Beyond it each logged byte costs a token, and tokens are earned by
// the bytes that the range flushes. So writes go on at a part of the flush's pace, and the log shrinks with each flush.
//
// The controller is safe for concurrent use. It starts and fails no write, but hands back those that need wait no longer.
type WriteController struct {
	tooManyRuns atomic.Bool // The tree has MaxRuns.
	Full        atomic.Bool // The checkpoint record should list no more tables.
	pacing      atomic.Bool // Writes need tokens. It changes under mu.

	mu           sync.Mutex
	small, large tokenBucket
	earnedAt     time.Duration // The uptime at which tokens were last earned, or pacing began.
	stuck        bool          // That was over FlushStuckAfter ago.
	closed       bool

	heldSince, reportAfter time.Duration // The second is zero unless small writes were held at the last tick.
}

// Write is a client's write that may have to wait for tokens. No method blocks.
type Write interface {
	Size() int // Of its request.
	Start()
	Fail(error)
}

func startWrites(writes []Write) {
	for _, w := range writes {
		w.Start()
	}
}

// tokenBucket has the tokens for one kind of write, and the writes that wait for them.
type tokenBucket struct {
	tokens  int64 // In bytes of the log. Writes that have started may overdraw it.
	waiting []Write
}

// release lets go of as many writes as the tokens seem to cover. They pay once it is known what they log.
func (b *tokenBucket) release(writes []Write) []Write {
	for left := b.tokens; left > 0 && len(b.waiting) > 0; b.waiting = b.waiting[1:] {
		writes, left = append(writes, b.waiting[0]), left-int64(b.waiting[0].Size())
	}
	return writes
}

func (c *WriteController) bucketFor(requestBytes int) *tokenBucket {
	if requestBytes <= SmallWriteBytes {
		return &c.small
	}
	return &c.large
}

func (c *WriteController) IsPacing() bool { return c.pacing.Load() }

// beginPacing makes writes need tokens, of which they have enough for the time that a flush takes to begin.
func (c *WriteController) beginPacing(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed && !c.pacing.Swap(true) {
		c.small.tokens, c.large.tokens, c.earnedAt = littleLogBytes, littleLogBytes, now
	}
}

// endPacing returns the writes that were waiting.
func (c *WriteController) endPacing() []Write {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pacing.Store(false)
	c.stuck = false
	return c.drainLocked()
}

// Close is endPacing, for good.
func (c *WriteController) Close() []Write {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	return c.endPacing()
}

func (c *WriteController) drainLocked() (writes []Write) {
	writes = append(c.small.waiting, c.large.waiting...)
	c.small.waiting, c.large.waiting = nil, nil
	return writes
}

// Keep reports whether the write has to wait for tokens. If so, another method will hand it back.
func (c *WriteController) Keep(w Write) bool {
	if !c.IsPacing() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	bucket := c.bucketFor(w.Size())
	if !c.IsPacing() || c.stuck || bucket.tokens > 0 && len(bucket.waiting) == 0 {
		return false
	}
	bucket.waiting = append(bucket.waiting, w)
	return true
}

// Charge counts a write that has added so many bytes to the log.
func (c *WriteController) Charge(requestBytes, loggedBytes int) {
	if c.IsPacing() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bucketFor(requestBytes).tokens -= int64(loggedBytes)
	}
}

// earn counts bytes that a flush has stored, and returns the writes that they pay for.
func (c *WriteController) earn(flushedBytes int64, now time.Duration) []Write {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.small.tokens += flushedBytes / flushedPerToken
	c.large.tokens += flushedBytes / flushedPerToken
	c.earnedAt, c.stuck = now, false
	return c.large.release(c.small.release(nil))
}

// releaseIfStuck returns the waiting writes if the flush gets nowhere. Those without tokens are then rejected as they start.
func (c *WriteController) releaseIfStuck(now time.Duration) []Write {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stuck = c.IsPacing() && now-c.earnedAt > FlushStuckAfter
	if !c.stuck {
		return nil
	}
	return c.drainLocked()
}

// review takes the state of the range's tree at each maintenance tick, and reports whether the range has just become full.
func (c *WriteController) review(tree lsm.Stats) (becameFull bool) {
	c.tooManyRuns.Store(tree.Runs >= MaxRuns || tree.Fragmented)
	full := tree.ListedBytes >= lsm.FullListedBytes
	wasFull := c.Full.Swap(full)
	return full && !wasFull
}

// reviewHold says for how long every maintenance tick has found small writes held. It asks for a report each time that has doubled.
func (c *WriteController) reviewHold(now time.Duration, lacksMemory bool) (heldFor time.Duration, report bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch held := lacksMemory || c.tooManyRuns.Load() || len(c.small.waiting) > 0 || c.stuck && c.small.tokens <= 0; {
	case !held:
		c.reportAfter = 0
	case c.reportAfter == 0:
		c.heldSince, c.reportAfter = now, TickInterval
	case now-c.heldSince >= c.reportAfter:
		c.reportAfter *= 2
		return now - c.heldSince, true
	}
	return 0, false
}

// Rejects reports whether a write that is about to run must be turned away. One that cannot wait for tokens needs them now.
func (c *WriteController) Rejects(requestBytes int, couldWait bool) bool {
	if c.tooManyRuns.Load() {
		return true
	}
	if !c.IsPacing() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return (c.stuck || !couldWait) && c.bucketFor(requestBytes).tokens <= 0
}
