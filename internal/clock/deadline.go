// Package clock has the deadline clock, by which requests age.
//
// Every clock of a paused virtual machine may stand still, and then nothing inside the machine can tell.
// So each message between nodes carries its sender's deadline clock, and a receiver that is behind jumps
// forward, as a Lamport clock does. A pause ages everything as soon as any machine that ran is heard.
//
// Invariants:
//  1. A deadline clock never goes back, and never runs slower than its process's monotonic clock.
//  2. After Observe, it is at most MinJump behind the reading that was observed.
//  3. A step of the wall clock does not move it.
//  4. A clock that is ejected moves no other past what that would have heard anyway, and still jumps by a pause.
package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/limits"
)

const (
	// MinJump is how far a clock must be behind before it catches up. Without it, the slower of two
	// clocks would jump at nearly every message.
	MinJump = limits.MinClockJump

	// Memory is how long a jump is remembered for JumpedSince. No request lives that long.
	Memory = limits.JumpMemory

	// Jumps that follow one another this closely are remembered as one, which bounds their number.
	mergeWithin = 50 * time.Millisecond

	// maxReading is over 70 years. A greater reading is garbage, and sums of such would overflow.
	maxReading = 1 << 61
)

// Source is what a machine knows of time by itself. The zero value is Go's monotonic clock.
type Source struct {
	// Monotonic never goes back. If it is nil, it is the time since NewDeadline.
	Monotonic func() time.Duration

	// Suspended is the total time that Monotonic has missed and the kernel has counted. It may be nil.
	Suspended func() time.Duration
}

// Deadline is a process's monotonic clock, plus its suspensions, plus what it was found to be behind other processes.
type Deadline struct {
	source    Source
	jumped    atomic.Int64 // The lead over source.Monotonic.
	suspended atomic.Int64 // The part of source.Suspended that has been counted.

	ejection atomic.Pointer[ejection] // Nil unless the clock is ejected.

	mu     sync.Mutex             // Held for a jump.
	recent atomic.Pointer[[]jump] // Oldest first. A stored slice never changes.
}

type jump struct {
	first, last time.Time // Of the jumps that it stands for.
	length      time.Duration
}

// NewDeadline returns a clock that begins at its source's reading.
func NewDeadline(source Source) *Deadline {
	if source.Monotonic == nil {
		started := time.Now()
		source.Monotonic = func() time.Duration { return time.Since(started) }
	}
	c := &Deadline{source: source}
	c.recent.Store(new([]jump))
	if source.Suspended != nil {
		c.suspended.Store(int64(source.Suspended()))
	}
	return c
}

// Now reads the clock.
func (c *Deadline) Now() time.Duration { return c.source.Monotonic() + c.Jumped() }

// Glance is Now without the look for a suspension, which costs most of that. It is behind by any that has yet to be counted.
func (c *Deadline) Glance() time.Duration {
	return c.source.Monotonic() + time.Duration(c.jumped.Load())
}

// Monotonic reads the machine's monotonic clock alone.
func (c *Deadline) Monotonic() time.Duration { return c.source.Monotonic() }

// Shared is the reading to send to other processes. An ejected clock only passes on the greatest that it has heard.
func (c *Deadline) Shared() time.Duration {
	if e := c.ejection.Load(); e != nil {
		return e.latestHeard()
	}
	return c.Now()
}

// Eject says whether the clock is to be kept from other processes. See Watch.
func (c *Deadline) Eject(ejected bool) {
	if ejected {
		c.ejection.CompareAndSwap(nil, &ejection{latest: c.Now()})
	} else {
		c.ejection.Store(nil)
	}
}

// Ejected returns what Eject was last given.
func (c *Deadline) Ejected() bool { return c.ejection.Load() != nil }

// Jumped is the sum of all the clock's jumps so far, suspensions included.
func (c *Deadline) Jumped() time.Duration {
	if c.source.Suspended != nil {
		c.countSuspensions()
	}
	return time.Duration(c.jumped.Load())
}

func (c *Deadline) countSuspensions() {
	total := c.source.Suspended()
	if total-time.Duration(c.suspended.Load()) < MinJump {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if uncounted := total - time.Duration(c.suspended.Load()); uncounted > 0 {
		c.jumpLocked(uncounted)
		c.suspended.Store(int64(total)) // Last, or another caller could find nothing to count and the old sum.
	}
}

// Observe takes a reading of another process's deadline clock, and returns how far this one jumped.
func (c *Deadline) Observe(heard time.Duration) time.Duration {
	if heard > maxReading {
		return 0
	}
	if e := c.ejection.Load(); e != nil {
		heard = e.translate(heard, c.Now())
	}
	// Most readings are not ahead even if a suspension is left out, which spares asking about one.
	if heard <= c.Glance()+MinJump {
		return 0
	}
	c.Jumped() // The reading may show a suspension, which must not count twice.
	c.mu.Lock()
	defer c.mu.Unlock()
	behind := heard - c.Glance()
	if behind <= MinJump {
		return 0
	}
	c.jumpLocked(behind)
	return behind
}

func (c *Deadline) jumpLocked(length time.Duration) {
	now := time.Now()
	latest := jump{now, now, min(length, Memory)}
	recent := slices.DeleteFunc(slices.Clone(*c.recent.Load()), func(old jump) bool { return now.Sub(old.last) > Memory })
	if n := len(recent); n > 0 && now.Sub(recent[n-1].first) < mergeWithin {
		recent, latest = recent[:n-1], jump{recent[n-1].first, now, min(latest.length+recent[n-1].length, Memory)}
	}
	c.recent.Store(new(append(recent, latest)))
	c.jumped.Add(int64(length)) // Last, so that whoever sees the new time finds the jump.
}

// JumpedSince is how much older something from t is than the monotonic clock says, up to Memory.
// It may include jumps from just before t. The time must come from time.Now, less than Memory ago.
func (c *Deadline) JumpedSince(t time.Time) (total time.Duration) {
	c.Jumped()
	for _, j := range slices.Backward(*c.recent.Load()) {
		if j.last.Before(t) {
			break
		}
		total += j.length
	}
	return min(total, Memory)
}
