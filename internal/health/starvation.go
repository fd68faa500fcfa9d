package health

import "time"

const (
	// starvationIntervals is how many intervals a process averages its lost time over. One
	// stall, however long, fills only one of them, and so strains no machine.
	starvationIntervals = 8

	// A timer that is less late than this may only have waited for another goroutine.
	leastPause = 10 * time.Millisecond

	// A process that could have used less than this many more processors is the cause of its own pauses.
	leastSpareProcessors = 0.1
)

// starvation measures the share of its time that a process loses to others on its host. The kernel
// counts what a hypervisor steals. Where it does not, the process notices that its timer fires late.
type starvation struct {
	shares   [starvationIntervals]float64
	next     int
	paused   time.Duration // In this interval.
	pausedAt time.Duration // As Monitor.Uptime, or zero.
	began    time.Duration // This interval.
}

func (s *starvation) noteLateness(late, now time.Duration) {
	if late >= leastPause {
		s.paused, s.pausedAt = s.paused+late, now
	}
}

// needsCloseTiming reports whether the timer should fire often, since it misses the pauses that fall between its firings.
func (s *starvation) needsCloseTiming(now time.Duration) bool {
	return s.pausedAt != 0 && now-s.pausedAt < time.Second
}

// endInterval asks the system only if it may, as with the backlog, or if the process has been paused.
func (s *starvation) endInterval(config *Config, mayAsk bool, now time.Duration) {
	var lost float64
	if config.Stolen != nil && (mayAsk || s.paused > 0) {
		lost = config.Stolen()
	}
	if s.paused > 0 && config.SpareProcessors != nil && config.SpareProcessors() >= leastSpareProcessors {
		lost = max(lost, min(1, float64(s.paused)/float64(now-s.began)))
	}
	s.shares[s.next], s.next = lost, (s.next+1)%len(s.shares)
	s.paused, s.began = 0, now
}

// share is the mean over the last intervals.
func (s *starvation) share() (mean float64) {
	for _, share := range s.shares {
		mean += share / starvationIntervals
	}
	return mean
}
