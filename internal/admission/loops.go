package admission

import (
	"time"

	"strake/internal/host"
	"strake/internal/loop"
	"strake/internal/wait"
)

// The loops are given rounds until each has feedDelay of work waiting, but only so many in a pass.
const (
	feedDelay     = time.Millisecond
	maxFeedRounds = 8
)

// Follow ties the rounds to the loops too, in whose queue a backlog would likewise delay everything alike.
func (c *Controller) Follow(loops *loop.Group) {
	f := &follower{controller: c, loops: loops, reached: wait.NewSignal()}
	f.workMarker.Init(loops, loop.Work, loop.Func(func(time.Time) { f.intakeMarker.Wake() }))
	f.intakeMarker.Init(loops, loop.Intake, loop.Func(func(time.Time) { f.reached.Notify() }))
	f.feeder.Init(loops, loop.Receive, loop.Func(f.feed))
	c.follower.Store(f)
}

// follower is a controller's part on the loops.
type follower struct {
	controller *Controller
	loops      *loop.Group

	// A pass that runs long leaves a part of each stage to the next, so each needs a marker of its own.
	workMarker, intakeMarker loop.Task
	reached                  wait.Signal

	feeder     loop.Task
	processors host.Processors // The feeder's own,
	decided    []decision      // as is this.
}

// awaitTurnover returns when the loops have run all the new work that was waiting. The follower may be nil.
func (f *follower) awaitTurnover() {
	if f != nil {
		f.feeder.Wake()
		f.workMarker.Wake()
		<-f.reached
	}
}

// feed hands out rounds, unless goroutines are piling up for the processors. The dispatcher gives only one each time the loops'
// queue has turned over, however many loops there are, so by itself it would leave a large machine short of work. See journal/lines-and-loans.md.
func (f *follower) feed(now time.Time) {
	c := f.controller
	if !c.wantsRound() {
		return
	}
	if f.processors.AreBacklogged() {
		c.wakeDispatcher()
		return
	}
	for rounds := 0; rounds < maxFeedRounds && c.wantsRound(); rounds++ {
		if f.loops.Delay() >= feedDelay {
			c.wakeDispatcher() // The backlog may never end, if it is of requests that have yet to ask for their turns.
			break
		}
		f.decided = c.decide(f.decided[:0], now)
		announce(f.decided)
	}
	if c.wantsRound() {
		f.feeder.Wake()
	}
}
