package router

import (
	"time"

	"strake/internal/loop"
	"strake/internal/wait"
)

// sweep wakes the requests of one window whose briefWait is over. They share one timer, which under load is due only once
// in that time. A timer for each would wake its coroutine long after the answer, for nothing. The window's lock guards it.
type sweep struct {
	task    loop.Task
	started time.Time // The router's.
	slots   []sleeper
	free    []int
}

// sleeper is a request that may be waiting. The zero value is none.
type sleeper struct {
	until      time.Duration
	loopHandle loop.Handle
	woken      wait.Signal
}

// watch has the request woken when its briefWait is over, or when its route ends.
func (s *sweep) watch(e *execution, c *call) {
	slot := len(s.slots)
	if last := len(s.free) - 1; last >= 0 {
		slot, s.free = s.free[last], s.free[:last]
	} else {
		s.slots = append(s.slots, sleeper{})
	}
	s.slots[slot] = sleeper{e.uptime + briefWait, c.loopHandle, c.woken}
	e.place.slot, e.place.watched = slot, true
	s.task.WakeBy(e.now.Add(briefWait))
}

// forget undoes watch, unless that has been done.
func (s *sweep) forget(e *execution) {
	const maxIdleSlots = 256
	if !e.place.watched {
		return
	}
	s.slots[e.place.slot], s.free, e.place.watched = sleeper{}, append(s.free, e.place.slot), false
	if len(s.free) == len(s.slots) && len(s.slots) > maxIdleSlots {
		s.slots, s.free = nil, nil
	}
}

// wakeThrough wakes those whose wait ends by the given uptime, and sets the timer for the rest.
func (s *sweep) wakeThrough(uptime time.Duration) {
	// Under overload a wait ends at every instant, and each would otherwise have a sweep of its own.
	const minInterval = time.Millisecond
	var next time.Duration
	for i := range s.slots {
		switch sleeper := &s.slots[i]; {
		case sleeper.until == 0:
		case sleeper.until <= uptime:
			sleeper.until = 0
			sleeper.loopHandle.Resume()
			sleeper.woken.Notify()
		case next == 0 || sleeper.until < next:
			next = sleeper.until
		}
	}
	if next != 0 {
		s.task.WakeBy(s.started.Add(max(next, uptime+minInterval)))
	}
}
