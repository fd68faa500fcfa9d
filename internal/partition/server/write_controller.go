package server

import (
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
)

const (
	// With this many sorted runs in its tree, a range's writes wait for compaction rather than slow reads further.
	maxRuns = 40

	// Small writes and large ones have tokens apart, so that one large write does not hold up the rest.
	// Each kind earns a token for so many bytes that the range flushes.
	smallWriteBytes = 16 << 10
	flushedPerToken = 4

	// A large write is rejected while the log is this far behind, since every later write would wait behind it.
	maxLogLag = 1500 * time.Millisecond

	// Writes are rejected, and no longer kept waiting, once they have had no tokens for this long.
	flushStuckAfter = time.Second
)

// writeController keeps a range's writes from outrunning its flushes and compactions.
//
// While the log is within its bound, writes are free. Beyond it each logged byte costs a token, and tokens are earned by
// the bytes that the range flushes. So writes go on at a part of the flush's pace, and the log shrinks with each flush.
//
// The controller is safe for concurrent use. It starts and fails no job, but hands back those that need wait no longer.
type writeController struct {
	tooManyRuns atomic.Bool // The tree has maxRuns.
	full        atomic.Bool // The checkpoint record should list no more tables.
	pacing      atomic.Bool // Writes need tokens. It changes under mu.

	mu           sync.Mutex
	small, large tokenBucket
	earnedAt     time.Duration // The uptime at which tokens were last earned, or pacing began.
	stuck        bool          // That was over flushStuckAfter ago.
	closed       bool

	heldSince, reportAfter time.Duration // The second is zero unless small writes were held at the last tick.
}

// tokenBucket has the tokens for one kind of write, and the writes that wait for them.
type tokenBucket struct {
	tokens  int64 // In bytes of the log. Writes that have started may overdraw it.
	waiting []*job
}

// release lets go of as many writes as the tokens seem to cover. They pay once it is known what they log.
func (b *tokenBucket) release(jobs []*job) []*job {
	for left := b.tokens; left > 0 && len(b.waiting) > 0; b.waiting = b.waiting[1:] {
		jobs, left = append(jobs, b.waiting[0]), left-int64(b.waiting[0].request.Size())
	}
	return jobs
}

func (c *writeController) bucketFor(requestBytes int) *tokenBucket {
	if requestBytes <= smallWriteBytes {
		return &c.small
	}
	return &c.large
}

func (c *writeController) isPacing() bool { return c.pacing.Load() }

// beginPacing makes writes need tokens, of which they have enough for the time that a flush takes to begin.
func (c *writeController) beginPacing(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed && !c.pacing.Swap(true) {
		c.small.tokens, c.large.tokens, c.earnedAt = littleLogBytes, littleLogBytes, now
	}
}

// endPacing returns the writes that were waiting.
func (c *writeController) endPacing() []*job {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pacing.Store(false)
	c.stuck = false
	return c.drainLocked()
}

// close is endPacing, for good.
func (c *writeController) close() []*job {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	return c.endPacing()
}

func (c *writeController) drainLocked() (jobs []*job) {
	jobs = append(c.small.waiting, c.large.waiting...)
	c.small.waiting, c.large.waiting = nil, nil
	return jobs
}

// keep reports whether the write has to wait for tokens. If so, another method will hand it back.
func (c *writeController) keep(j *job) bool {
	if !c.isPacing() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	bucket := c.bucketFor(j.request.Size())
	if !c.isPacing() || c.stuck || bucket.tokens > 0 && len(bucket.waiting) == 0 {
		return false
	}
	bucket.waiting = append(bucket.waiting, j)
	return true
}

// charge counts a write that has added so many bytes to the log.
func (c *writeController) charge(requestBytes, loggedBytes int) {
	if c.isPacing() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bucketFor(requestBytes).tokens -= int64(loggedBytes)
	}
}

// earn counts bytes that a flush has stored, and returns the writes that they pay for.
func (c *writeController) earn(flushedBytes int64, now time.Duration) []*job {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.small.tokens += flushedBytes / flushedPerToken
	c.large.tokens += flushedBytes / flushedPerToken
	c.earnedAt, c.stuck = now, false
	return c.large.release(c.small.release(nil))
}

// releaseIfStuck returns the waiting writes if the flush gets nowhere. Those without tokens are then rejected as they start.
func (c *writeController) releaseIfStuck(now time.Duration) []*job {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stuck = c.isPacing() && now-c.earnedAt > flushStuckAfter
	if !c.stuck {
		return nil
	}
	return c.drainLocked()
}

// review takes the state of the range's tree at each maintenance tick, and reports whether the range has just become full.
func (c *writeController) review(tree lsm.Stats) (becameFull bool) {
	c.tooManyRuns.Store(tree.Runs >= maxRuns || tree.Fragmented)
	full := tree.ListedBytes >= lsm.FullListedBytes
	wasFull := c.full.Swap(full)
	return full && !wasFull
}

// reviewHold says for how long every maintenance tick has found small writes held. It asks for a report each time that has doubled.
func (c *writeController) reviewHold(now time.Duration, lacksMemory bool) (heldFor time.Duration, report bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch held := lacksMemory || c.tooManyRuns.Load() || len(c.small.waiting) > 0 || c.stuck && c.small.tokens <= 0; {
	case !held:
		c.reportAfter = 0
	case c.reportAfter == 0:
		c.heldSince, c.reportAfter = now, tickInterval
	case now-c.heldSince >= c.reportAfter:
		c.reportAfter *= 2
		return now - c.heldSince, true
	}
	return 0, false
}

// rejects reports whether a write that is about to run must be turned away. One that cannot wait for tokens needs them now.
func (c *writeController) rejects(requestBytes int, couldWait bool) bool {
	if c.tooManyRuns.Load() {
		return true
	}
	if !c.isPacing() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return (c.stuck || !couldWait) && c.bucketFor(requestBytes).tokens <= 0
}

// offer reports whether the range has kept a job for later. If it has not, the job may start unless there is an error.
func (r *Range) offer(j *job) (kept bool, err error) {
	kept, err = r.queue.offer(j)
	if kept || err != nil || j.command.Effect == partition.Reads {
		return kept, err
	}
	kept = r.writes.keep(j)
	if kept {
		r.server.counters.stalled.Add(1)
	}
	return kept, nil
}

// isStalled reports whether a write to a range that serves must be rejected until a flush or a compaction has got further.
func (r *Range) isStalled(j *job) bool {
	if !r.life.isServing() { // It may have no tree yet.
		return false
	}
	s, bytes := r.server, j.request.Size()
	return !s.budget.takesWrite(s.memtableBytes.Load(), int64(bytes)) ||
		r.writes.rejects(bytes, !j.isInternal()) || bytes > smallWriteBytes && r.log.Waited() > maxLogLag
}

// checkReady turns away a job that could only fail or wait without bound.
func (r *Range) checkReady(j *job) error {
	if !r.life.serves(j.command) {
		return r.life.notOwner()
	}
	if err := r.versions.check(&j.request); err != nil {
		return err
	}
	s := r.server
	switch effect := j.command.Effect; {
	case effect == partition.Reads:
		return nil
	case effect == partition.Writes && s.config.Streams.Full():
		return rpc.Errorf(rpc.Full, "the cluster is out of disk space")
	case effect == partition.Writes && r.writes.full.Load():
		return partition.ErrRangeFull
	case r.log.Stuck():
		return rpc.Errorf(rpc.Unavailable, "range %d cannot reach three racks", r.assignment.Range)
	case r.isStalled(j):
		s.counters.stalled.Add(1)
		s.tickNow.Notify()
		return rpc.Errorf(rpc.Unavailable, "range %d is waiting for its tables to be written", r.assignment.Range)
	}
	return nil
}
