package clustertime

import (
	"sync/atomic"
	"time"

	"strake/internal/limits"
)

const (
	// A reading corrects a Follower only if the two differ by more than minError plus the reading's round trip.
	minError = 10 * time.Millisecond

	// A new leader takes the time from heartbeats, so when those are delayed it is low for a moment. A clock
	// that followed it down and up would cut timers short. So a fall of less than MaxSag is followed slowly
	// at first: each low reading in a row moves the clock by sagPerReading more than the last. A fall
	// that is for good is followed at once, or timers would end early on moving here from a server that has fallen.
	MaxSag        = 3 * time.Second
	sagPerReading = time.Millisecond

	// MaxJump is how far the deadline clock may jump before a server's run time is taken to be stale.
	MaxJump = limits.JumpTolerance

	// A timer that starts late by a jump stays so after the fault has passed, and the jump may be hours. So after one of
	// over maxReadyLag a server goes on asking for maxWaitForTime, which outlasts an election, before it starts any that way.
	maxReadyLag    = limits.Gap
	maxWaitForTime = 30 * time.Second
)

// Instant is a reading of a server's own clocks.
type Instant struct {
	Uptime time.Duration // By its monotonic clock.
	Jumped time.Duration // The sum of its deadline clock's jumps, each of which may be a pause that Uptime has missed.
}

// Follower tells the cluster's time on a partition server, by its monotonic clock. Only one
// goroutine may call Hear, and any may call the other methods.
type Follower struct {
	state atomic.Pointer[followerState]
}

type followerState struct {
	Reading               // At an Uptime of zero.
	known   bool          // The manager has told the time.
	sag     time.Duration // What the last reading took off.

	jumpedAtReading time.Duration // Instant.Jumped when the time was last heard,
	jumpedAtAttempt time.Duration // and when the server last gave up asking for it.

	waitEnds time.Duration // The Uptime at which it will give up, or zero if it is not waiting.
}

// noteUntold counts a heartbeat that brought no time.
func (s *followerState) noteUntold(asked Instant) {
	if asked.Jumped-s.jumpedAtReading > maxReadyLag {
		if s.waitEnds == 0 {
			s.waitEnds = asked.Uptime + maxWaitForTime
		}
		if asked.Uptime < s.waitEnds {
			return
		}
	}
	s.jumpedAtAttempt = asked.Jumped
}

// isDatedAnew reports whether a reading gives this machine's boot an earlier date, or its first.
// A fall that comes with an earlier date is for good. With a first date there is nothing to compare, and
// it is taken to be so too, since a machine without a date is what makes a new leader settle short.
func (s *followerState) isDatedAnew(told *Reading) bool {
	return told.BootedAt < s.BootedAt || s.BootedAt == 0 && told.BootedAt != 0
}

func (f *Follower) load() followerState {
	if s := f.state.Load(); s != nil {
		return *s
	}
	return followerState{}
}

// Hear takes the answer to a heartbeat. Told is nil if there was none.
func (f *Follower) Hear(told *Reading, asked, now Instant) {
	s := f.load()
	defer func() { f.state.Store(&s) }()
	if told == nil {
		s.noteUntold(asked)
		return
	}
	s.Uncertainty = told.Uncertainty
	if told.Run == 0 || s.known && now.Jumped-asked.Jumped > MaxJump { // There is no telling whether the answer came before the pause.
		s.noteUntold(asked)
		return
	}
	roundTrip := now.Uptime - asked.Uptime
	run, lastSag := told.Run-int64(asked.Uptime+roundTrip/2), s.sag
	s.sag = 0
	prompt := roundTrip <= maxDisagreement
	var lead time.Duration // What is left of a fall that is being followed slowly.
	switch off := time.Duration(run - s.Run); {
	case off.Abs() <= minError+roundTrip:
		if !prompt {
			lead = max(0, -off)
		}
	case s.known && -MaxSag < off && off < 0 && !s.isDatedAnew(told):
		s.sag = min(lastSag+sagPerReading, -off)
		s.Run -= int64(s.sag)
		lead = -off - s.sag
	default:
		s.Run = run
	}
	// A rise of the offset may make up for that same fall. Taken whole, it would put the calendar ahead.
	s.Offset = min(told.Offset, max(s.Offset, told.Offset-lead))
	// A slow answer may hide the fall that comes with a new date, so the date stays new until a prompt one.
	if prompt || !s.isDatedAnew(told) {
		s.BootedAt = told.BootedAt
	}
	s.known, s.Gap = true, told.Gap
	s.jumpedAtReading, s.jumpedAtAttempt, s.waitEnds = now.Jumped, now.Jumped, 0
}

// Read returns the cluster's time. After a pause it is too early until the next answer, so timers end late.
func (f *Follower) Read(uptime time.Duration) Reading {
	s := f.load()
	if s.known {
		s.Run += int64(uptime)
	}
	return s.Reading
}

// MayLag returns how far Read may be behind, given Instant.Jumped. A timer must start so much later.
//
// A jump may also be another machine's fault, and of any length. So after a long one ok is false, and no timer may
// start, until the manager has been asked for the time. Only if it gives none do timers start late by the jump.
func (f *Follower) MayLag(jumped time.Duration) (lag time.Duration, ok bool) {
	s := f.load()
	return max(0, jumped-s.jumpedAtReading), jumped-s.jumpedAtAttempt <= MaxJump
}
