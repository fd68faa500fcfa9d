package server

import (
	"time"

	"strake/internal/partition/clustertime"
	"strake/internal/partition/server/rangetime"
	"strake/internal/rpc"
)

// A server whose machine has been paused has a run time that is too early, until its next heartbeat. A timer that
// it started then would end early when that heartbeat came. The deadline clock shows such a pause as a jump, either
// before the write runs or, at the latest, in the answers to its append.

var (
	errTimeIsStale = rpc.Errorf(rpc.Unavailable, "the range's owner may have been paused, and has yet to learn the time")
	errTimerIsOff  = rpc.Errorf(rpc.Unknown, "the range's owner may have been paused, so a timeout that the write has set may end early")
)

// timerStart is what a command knew of the time when it started its timers.
type timerStart struct {
	latest rangetime.Ticks // The latest that the cluster's run time could be, or zero if it has started none.
	jumped time.Duration   // The sum of the deadline clock's jumps by then.
}

// startTimer takes the uptime at which the command has read its time.
func (s *Server) startTimer(uptime time.Duration) (timerStart, error) {
	jumped := s.clock.Jumped()
	latest, ok := s.clock.Follower.Latest(clustertime.Instant{Uptime: uptime, Jumped: jumped})
	if !ok || s.clock.Follower.MayHaveMissed(jumped) > clustertime.MaxJump {
		s.pacer.Wake()
	}
	if !ok {
		return timerStart{}, errTimeIsStale
	}
	return timerStart{rangetime.Ticks(latest / int64(rangetime.Tick)), jumped}, nil
}

// isOff reports whether a pause has come to light since the timers were started.
func (t timerStart) isOff(clock *rangetime.Cluster) bool {
	return t.latest != 0 && clock.Jumped()-t.jumped > clustertime.MaxJump
}
