package server

import (
	"time"

	"strake/internal/partition"
	"strake/internal/wait"
)

const (
	reachCheckInterval = 2 * time.Second
	cutOffAfter        = 1500 * time.Millisecond
)

// runReachChecks finds out whether this server is cut off from the other storage nodes while it can
// still reach the managers. No failed write would show that, since no front-end could reach it
// either. So it regularly tries the replicas of one of its logs.
func (s *Server) runReachChecks() {
	var witness *Range
	var failingSince time.Time
	pause := reachCheckInterval
	for wait.Sleep(s.ctx, pause) == nil {
		// Keeping to one log gives it time to get away from replicas that are merely dead.
		if witness == nil || witness.state() != partition.Serving {
			witness = s.anyServing()
		}
		began := time.Now()
		if witness == nil || witness.log.Reachable() {
			pause, failingSince = reachCheckInterval, time.Time{}
		} else {
			pause = retryPause
			if failingSince.IsZero() {
				failingSince = began
			}
		}
		s.cutOff.Store(!failingSince.IsZero() && time.Since(failingSince) > cutOffAfter)
	}
}

func (s *Server) anyServing() *Range {
	for _, r := range s.allRanges() {
		if r.state() == partition.Serving {
			return r
		}
	}
	return nil
}
