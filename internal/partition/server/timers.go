package server

import (
	"time"

	"strake/internal/partition/clustertime"
	"strake/internal/rpc"
)

// A server whose machine has been paused has a run time that is too early, until its next heartbeat. A timer that
// it started then would end early when that heartbeat came. The deadline clock shows such a pause as a jump, either
// before the write runs or, at the latest, in the answers to its append.

var (
	errTimeIsStale = rpc.Errorf(rpc.Unavailable, "the range's owner may have been paused, and has yet to learn the time")
	errTimerIsOff  = rpc.Errorf(rpc.Unknown, "the range's owner may have been paused, so a timeout that the write has set may end early")
)

// timerStart is what a command knew of pauses when it started its timers.
type timerStart struct {
	started bool
	lag     time.Duration // They count from so much after the command's run time.
	jumped  time.Duration // The sum of the deadline clock's jumps by then.
}

func (s *Server) startTimer() (timerStart, error) {
	jumped := s.clock.jumped()
	lag, ok := s.clock.follower.MayLag(jumped)
	if lag > clustertime.MaxJump || !ok {
		s.pacer.Wake()
	}
	if !ok {
		return timerStart{}, errTimeIsStale
	}
	return timerStart{true, lag.Truncate(tick), jumped}, nil
}

// isOff reports whether a pause has come to light since the timers were started.
func (t timerStart) isOff(clock *clusterClock) bool {
	return t.started && clock.jumped()-t.jumped > clustertime.MaxJump
}
