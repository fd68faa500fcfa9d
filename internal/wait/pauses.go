package wait

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The two clocks are not read at one instant, so a smaller difference between them means nothing.
	leastPause = 50 * time.Millisecond

	// pauseMemory is longer than anything lives that asks about pauses.
	pauseMemory = time.Minute
)

// Pauses keeps count of the time that the monotonic clock has missed, as it does while the machine is
// suspended or paused. The wall clock shows that, unless it stood still too. A step forward of the wall clock looks
// the same, so a pause may only be a reason to take something for older than it is.
type Pauses struct {
	wall    func() time.Time
	started time.Time
	offset  atomic.Int64 // The wall clock's lead over the time since started.
	total   atomic.Int64

	mu     sync.Mutex
	recent atomic.Pointer[[]pause]
}

type pause struct {
	noticed time.Time // It was over by then.
	length  time.Duration
}

// NewPauses begins the count, by the given wall clock.
func NewPauses(wall func() time.Time) *Pauses {
	p := &Pauses{wall: wall, started: time.Now()}
	p.offset.Store(p.steadyOffset())
	p.recent.Store(new([]pause))
	return p
}

// steadyOffset tries again if the process was held up between its readings.
func (p *Pauses) steadyOffset() int64 {
	for {
		before := time.Since(p.started)
		if wall := p.wall(); time.Since(p.started)-before < leastPause/2 {
			return wall.UnixNano() - int64(before)
		}
	}
}

// Total is the length of all pauses so far.
func (p *Pauses) Total() time.Duration {
	elapsed := time.Since(p.started)
	if time.Duration(p.wall().UnixNano()-int64(elapsed)-p.offset.Load()).Abs() >= leastPause {
		p.mu.Lock()
		defer p.mu.Unlock()
		offset := p.steadyOffset()
		if step := time.Duration(offset - p.offset.Load()); step >= leastPause {
			p.noteLocked(step)
			p.offset.Store(offset) // Last, or another call could find nothing amiss and the old total.
		} else if step <= -leastPause {
			p.offset.Store(offset)
		}
	}
	return p.Noticed()
}

// Noticed is what Total last returned. It reads no clock.
func (p *Pauses) Noticed() time.Duration { return time.Duration(p.total.Load()) }

// Since is the length of the pauses that may have come after t, which must be recent. None counts for over pauseMemory.
func (p *Pauses) Since(t time.Time) (missed time.Duration) {
	p.Total()
	for _, pause := range *p.recent.Load() {
		if !pause.noticed.Before(t) {
			missed += min(pause.length, pauseMemory) // The steps of a wild clock would overflow.
		}
	}
	return missed
}

func (p *Pauses) noteLocked(length time.Duration) {
	now := time.Now()
	recent := slices.DeleteFunc(slices.Clone(*p.recent.Load()), func(old pause) bool { return now.Sub(old.noticed) > pauseMemory })
	p.recent.Store(new(append(recent, pause{now, length})))
	p.total.Add(int64(length))
}
