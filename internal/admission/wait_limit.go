package admission

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// No request is refused for a wait of less than minWaitLimit, so one tenant's haste costs the light ones nothing.
	minWaitLimit = 50 * time.Millisecond

	// The wait is too long for the clients if over one in wasteDivisor of a wasteInterval's requests has been served in vain.
	// That is too long for one program's exit to count. It is remembered for wasteMemory.
	wasteDivisor  = 3
	wasteInterval = 250 * time.Millisecond
	wasteMemory   = 5 * time.Second
)

// waitLimit finds how long a request may wait. If the backlog is longer than its clients' timeouts, the
// oldest that is left is always about to be given up, and a queue that served it would complete nothing.
type waitLimit struct {
	wasted, wastedWaits atomic.Int64 // Since counting began. The waits are summed, in nanoseconds.
	learned             atomic.Int64 // A duration, or zero.

	// The controller's lock guards these.
	served        int64
	counted       time.Time // When counting began.
	learnedLapses time.Time
}

// NoteWaste says that a request had its turn so long after it reached the machine, and that its client then left before the answer.
func (c *Controller) NoteWaste(waited time.Duration) {
	if waited > minWaitLimit {
		c.waitLimit.wastedWaits.Add(int64(waited))
		c.waitLimit.wasted.Add(1)
	}
}

// at is called once for each round.
func (l *waitLimit) at(now time.Time) time.Duration {
	if now.Sub(l.counted) >= wasteInterval {
		if wasted, waits := l.wasted.Swap(0), l.wastedWaits.Swap(0); wasted*wasteDivisor > max(l.served, wasteDivisor) {
			l.learned.Store(max(int64(minWaitLimit), waits/wasted*2/3))
			l.learnedLapses = now.Add(wasteMemory)
		} else if now.After(l.learnedLapses) {
			l.learned.Store(0)
		}
		l.served, l.counted = 0, now
	}
	return min(cmp.Or(time.Duration(l.learned.Load()), maxWait), maxWait)
}

// DeadlineAfter is the Deadline of a Request that reached the machine at that time. It is zero unless clients are giving up.
// Those dial again, so much of their wait is then before the queue, and a limit on the rest would only shrink and shrink.
func (c *Controller) DeadlineAfter(arrived time.Time) time.Time {
	if learned := c.waitLimit.learned.Load(); learned != 0 {
		return arrived.Add(time.Duration(learned))
	}
	return time.Time{}
}
