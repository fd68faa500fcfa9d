package loop

import "time"

const limitInterval = 20 * time.Millisecond

// loopLimit finds how many loops the machine has cores for, which may be fewer than Go has processors. Loops that take turns on a
// core make smaller batches, and are interrupted while others wait for their locks. It is a state machine, and is told the time.
type loopLimit struct {
	loops, most int
	keepsLoops  bool // See Group.KeepLoops.
	last        loopUsage
}

// loopUsage is cumulative.
type loopUsage struct {
	at        time.Time
	inTasks   time.Duration // Of all loops, whether or not they had cores.
	processor time.Duration // What the process has had.
}

func (l *loopLimit) isDue(now time.Time) bool { return now.Sub(l.last.at) >= limitInterval }

// least is half of the loops as a rule, since a kernel shares a crowded machine among threads.
func (l *loopLimit) least() int {
	if l.keepsLoops {
		return max(l.most-1, min(2, l.most))
	}
	return max(l.most/2, min(2, l.most))
}

func (l *loopLimit) review(u loopUsage) {
	elapsed, wanted, had := u.at.Sub(l.last.at), u.inTasks-l.last.inTasks, u.processor-l.last.processor
	switch {
	case wanted > had+had/10:
		l.loops = max(min(l.loops-1, int(wanted/elapsed)), l.least())
	case wanted <= had+had/50:
		l.loops += int(elapsed / limitInterval)
	}
	l.loops, l.last = min(l.loops, l.most), u
}
