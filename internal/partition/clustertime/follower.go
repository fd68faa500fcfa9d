package clustertime

import (
	"sync/atomic"
	"time"

	"strake/internal/limits"
)

// The leader has read its time at some instant of a heartbeat's round trip, and nothing says which. So a Follower keeps two bounds.
// Timers start from the latest that run time can be, and end by the earliest. A slow link then makes them late on any server, never early.

const (
	// A machine's clock gains or loses at most one part in driftRate on the leader's.
	driftRate = 5000

	// An answer that took longer than maxRoundTrip has waited in a stalled process, and would put the bounds as far apart.
	maxRoundTrip = 2 * time.Second

	// A new leader takes the time from heartbeats, so when those are delayed it is low for a moment, and other servers may
	// not have heard it yet. So the latest bound follows a fall of less than MaxSag slowly at first:
	// each low reading in a row moves it by sagPerReading more than the last.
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

// followerState has run times as they were at an Uptime of zero.
type followerState struct {
	known            bool // The manager has told the time.
	earliest, latest time.Duration
	heardAt          time.Duration // The Uptime at the end of the last heartbeat.
	basis            basis         // Of the earliest bound. It is zero if the last heartbeat brought no time.

	held time.Duration // A former earliest bound, below which the latest does not fall.
	sag  time.Duration // What the last reading took off it.

	offset, uncertainty time.Duration // As in Reading.

	jumpedAtReading time.Duration // Instant.Jumped when the time was last heard,
	jumpedAtAttempt time.Duration // and when the server last gave up asking for it.

	waitEnds time.Duration // The Uptime at which it will give up, or zero if it is not waiting.
}

// basis changes when the leader's time may have been set back, which a slow answer would hide.
type basis struct {
	told     bool
	term     uint64
	bootedAt int64
}

var nothingHeard followerState

func (f *Follower) load() *followerState {
	if s := f.state.Load(); s != nil {
		return s
	}
	return &nothingHeard
}

// Hear takes the answer to a heartbeat. Told is nil if there was none.
func (f *Follower) Hear(told *Reading, asked, now Instant) {
	s := *f.load()
	defer f.state.Store(&s)
	drift := (now.Uptime - s.heardAt) / driftRate
	s.heardAt = now.Uptime
	if told != nil {
		s.uncertainty = told.Uncertainty
	}
	paused := s.known && now.Jumped-asked.Jumped > MaxJump // There is no telling whether the answer came before the pause.
	if told == nil || told.Run == 0 || paused || now.Uptime-asked.Uptime > maxRoundTrip {
		s.latest, s.basis = s.latest+drift, basis{}
		s.noteUntold(asked)
		return
	}
	least, most := time.Duration(told.Run)-now.Uptime, time.Duration(told.Run)-asked.Uptime
	// An earlier answer may have been more prompt than this one.
	if kept, next := s.earliest-drift, (basis{true, told.Term, told.BootedAt}); next == s.basis && kept <= most {
		s.earliest = max(least, kept)
	} else {
		s.earliest, s.basis = least, next
	}
	s.hold(most)
	s.latest = max(most+told.Slack, s.held)
	s.known, s.offset = true, told.Offset
	s.jumpedAtReading, s.jumpedAtAttempt, s.waitEnds = now.Jumped, now.Jumped, 0
}

// hold takes the most that the leader's time can be.
func (s *followerState) hold(most time.Duration) {
	if fall := s.held - most; s.known && 0 < fall && fall < MaxSag {
		s.sag = min(s.sag+sagPerReading, fall)
		s.held -= s.sag
	} else {
		s.held, s.sag = s.earliest, 0
	}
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

// Read returns the earliest that the cluster's time can be. Timers end by it. After a pause it lacks that until the next answer.
func (f *Follower) Read(uptime time.Duration) Reading {
	s := f.load()
	if !s.known {
		return Reading{Uncertainty: s.uncertainty}
	}
	return Reading{Run: int64(s.earliest + uptime), Offset: s.offset, Uncertainty: s.uncertainty}
}

// Latest returns the latest that run time can be. Timers start from it.
//
// It takes every jump for a pause, though one may also be another machine's fault, and of any length. So after a long one ok is false,
// and no timer may start, until the manager has been asked for the time. Only if it gives none do timers start late by the jump.
func (f *Follower) Latest(now Instant) (run int64, ok bool) {
	s := f.load()
	return int64(s.latest + now.Uptime + s.mayHaveMissed(now.Jumped)), now.Jumped-s.jumpedAtAttempt <= MaxJump
}

// MayHaveMissed returns how long a pause Read may lack, given Instant.Jumped.
func (f *Follower) MayHaveMissed(jumped time.Duration) time.Duration {
	return f.load().mayHaveMissed(jumped)
}

func (s *followerState) mayHaveMissed(jumped time.Duration) time.Duration {
	return max(0, jumped-s.jumpedAtReading)
}
