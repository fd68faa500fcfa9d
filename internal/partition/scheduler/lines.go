package scheduler

import (
	"runtime"

	"golang.org/x/sys/cpu"

	"strake/internal/experiment"
	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/wait"
)

// With this switch, commands wait in a few lines. One runner takes all that is in a line, and reads the clocks once for them.
var inLines = experiment.New("lines")

type line struct {
	mu          wait.SpinMutex
	first, last *Ticket
	busy        bool // It has a runner.
	_           cpu.CacheLinePad
}

// ReadClockBy must come before any task is started.
func (s *Scheduler) ReadClockBy(read func() partition.ClockReading) {
	s.readClock, s.lines = read, make([]line, (runtime.GOMAXPROCS(0)+1)/2)
}

// Lend is Enter and Start for a command that takes nothing from the pools or the controller.
func (t *Ticket) Lend() { t.lent = true }

// SharedClock returns the reading that the task's line took after it had joined, or nil.
func (t *Ticket) SharedClock() *partition.ClockReading {
	if t.runner == nil || t.runner.line == nil {
		return nil
	}
	return &t.runner.clock
}

func (t *Ticket) joinLine() {
	s := t.scheduler
	l := &s.lines[t.work.Flow%uint64(len(s.lines))]
	l.mu.Lock()
	if l.first == nil {
		l.first = t
	} else {
		l.last.behind = t
	}
	idle := !l.busy
	l.last, l.busy = t, true
	l.mu.Unlock()
	if idle {
		s.wakeLineRunner(l, nil)
	}
}

func (s *Scheduler) wakeLineRunner(l *line, taken *Ticket) {
	r := s.runners.Get().(*runner)
	r.line, r.ticket, r.owner, r.hasTurn = l, taken, s, false
	r.WakeIn(loop.Work)
}

// runLine keeps the tickets that it has yet to run in r.ticket. Detach passes those on, with the line.
func (r *runner) runLine() {
	s, l := r.owner, r.line
	if r.ticket == nil {
		l.mu.Lock()
		r.ticket, l.first, l.last = l.first, nil, nil
		l.mu.Unlock()
	}
	r.clock = s.readClock()
	for turns := 0; r.ticket != nil && turns < turnsPerRun; turns++ {
		t := r.ticket
		r.ticket, t.behind, t.runner = t.behind, nil, r
		t.task.Run()
	}
	if r.line != nil {
		l.mu.Lock()
		more := r.ticket != nil || l.first != nil
		l.busy = more
		l.mu.Unlock()
		if more {
			s.wakeLineRunner(l, r.ticket)
		}
	}
	r.line, r.ticket = nil, nil
	r.stack.Release()
	s.runners.Put(r)
}
