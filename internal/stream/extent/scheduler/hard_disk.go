package scheduler

import (
	"time"

	"strake/internal/admission"
)

// clientMemory is for how long a hard disk counts as serving clients after it last has.
const clientMemory = time.Second

// ForHardDisk returns the scheduler for a disk that seeks, and has no logs to go by. Every step is as long as any may be, and only one
// elastic step is in flight, so a client's read waits for at most that. While there are clients, those steps take at most half of the time.
func ForHardDisk() *Scheduler {
	s := New()
	s.seeks = true
	return s
}

func (s *Scheduler) restAfterSeeking(class admission.Class, took time.Duration) time.Duration {
	if !elastic(class) {
		s.clientAt = time.Now()
	} else if s.total > s.elastic || time.Since(s.clientAt) < clientMemory {
		return min(took, maxRest)
	}
	return 0
}
