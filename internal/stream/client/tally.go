package client

import (
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/health"
	"strake/internal/stream"
)

const (
	// minHedgeDelay is the least that the last replica may lag the second before it is late.
	minHedgeDelay = 5 * time.Millisecond
	// Two or three replicas are late only after this many hedge delays. The cause is likelier to
	// be here, or everywhere, and then another extent would be no quicker.
	delaysForSeveral = 5
	// A writer looks for late calls this many times in a hedge delay.
	looksPerDelay = 4

	// slowTransferBytesPerSecond is the rate at which bytes may travel without seeming late.
	slowTransferBytesPerSecond = 100 << 20
)

// responseTime estimates how long sound replicas take over one kind of call, as TCP does for its
// retransmission timeout. It learns from the second of three answers, which one slow replica cannot
// move. When all are slow it grows, and so nobody is late.
type responseTime struct {
	mu              sync.Mutex
	mean, deviation time.Duration
	usual, bound    atomic.Int64
}

func (r *responseTime) note(took time.Duration) {
	const meanGain, deviationGain, deviations = 8, 4, 4
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deviation += ((took - r.mean).Abs() - r.deviation) / deviationGain
	r.mean += (took - r.mean) / meanGain
	r.usual.Store(int64(r.mean))
	r.bound.Store(int64(r.mean + deviations*r.deviation))
}

// hedgeDelay is how far the last replica may lag the second.
func (r *responseTime) hedgeDelay() time.Duration {
	return max(minHedgeDelay, time.Duration(r.bound.Load()))
}

func transferTime(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / slowTransferBytesPerSecond
}

// tally counts the answers to a call that went to all the replicas of an extent, and holds lateness
// against their nodes. Its user provides the lock. Times are as Client.uptime.
type tally struct {
	sentAt   time.Duration
	transfer time.Duration // What the bytes that are on their way may add.

	answered [stream.Replicas]bool
	answers  int
	secondAt time.Duration // When the second answer came.

	dueAt time.Duration // When markIfLate first found it due.
	late  bool          // Each replica that has not answered has it as an overdue call.
}

func (t *tally) complete() bool { return t.answers == stream.Replicas }

// waitingSince is the time from which the missing answers are counted late.
func (t *tally) waitingSince() time.Duration { return max(t.sentAt, t.secondAt) }

// count takes one replica's answer. A failure counts too, and the caller must act on it.
func (t *tally) count(extent *location, replica int, now time.Duration) {
	if t.late {
		extent.replicas[replica].health.AnsweredLate(health.Append, now-t.waitingSince())
	}
	t.answered[replica] = true
	t.answers++
	if t.answers == stream.Replicas-1 {
		t.secondAt = now
	}
}

// markIfLate reports whether the call is late. It must be found due twice: after a pause of this
// process, the answers may be here, waiting to be read.
func (t *tally) markIfLate(extent *location, delay, now time.Duration) bool {
	allowed := delay
	if t.answers < stream.Replicas-1 {
		allowed *= delaysForSeveral
	}
	switch {
	case t.late:
		for i, replica := range extent.replicas {
			if !t.answered[i] {
				replica.health.Late(health.Append, now-t.waitingSince())
			}
		}
	case t.complete() || now-t.waitingSince() < allowed+t.transfer:
	case t.dueAt <= t.waitingSince():
		t.dueAt = now
	case now > t.dueAt:
		t.late = true
		for i, replica := range extent.replicas {
			if !t.answered[i] {
				replica.health.Overdue(health.Append)
			}
		}
	}
	return t.late && !t.complete()
}
