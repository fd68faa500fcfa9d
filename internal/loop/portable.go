package loop

import (
	"runtime"
	"time"
)

// New returns a group that watches no descriptors. Goroutines wake its tasks, and it uses only Go's timers, so it
// works on any system and in virtual time. It has no goroutine while it is idle, and so need not be closed.
func New() *Group {
	g := newGroup()
	g.driver = &portable{group: g}
	return g
}

// portable is the driver of such a group. Group.mu guards it.
type portable struct {
	group           *Group
	alarm, watchdog *time.Timer
}

func (*portable) poll(time.Time) bool        { return false }
func (*portable) maySkipPoll(time.Time) bool { return false }
func (*portable) yield()                     { runtime.Gosched() }

func (*portable) processorsAreScarce() bool { return false }
func (*portable) mayStandBy(int) bool       { return false }
func (*portable) standBy(*loop)             {}
func (*portable) recall(*loop)              {}
func (*portable) sleep(time.Time)           {}
func (*portable) offerCore()                {}
func (*portable) interrupt()                {}

func (p *portable) rest(now, until time.Time) (sleep bool) {
	if !until.IsZero() {
		setTimer(&p.alarm, until.Sub(now), p.group.resume)
	}
	if len(p.group.loops) == 1 && p.watchdog != nil {
		p.watchdog.Stop()
		p.group.watchdogAt = time.Time{}
	}
	return false
}

func (p *portable) setWatchdog() { setTimer(&p.watchdog, watchdogInterval, p.group.watch) }

func setTimer(timer **time.Timer, after time.Duration, f func()) {
	if *timer == nil {
		*timer = time.AfterFunc(after, f)
	} else {
		(*timer).Reset(after)
	}
}
