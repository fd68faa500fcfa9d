package scheduler

import (
	"golang.org/x/sys/cpu"

	"strake/internal/flatmap"
	"strake/internal/wait"
)

// lineCount is so many that a server's busy ranges seldom share a line.
const lineCount = 64

// line gives the admitted tickets of a range to runners. Those that come before a runner has started share it,
// so that one core runs them, and fetches the range's state and takes its locks without meeting another.
//
// A line hides no backlog from admission. Each ticket is in a runner that the loops have queued, or waits for the turn of its own flow.
type line struct {
	mu    wait.SpinMutex
	open  *runner           // It has been woken, has not started, and has room.
	lanes flatmap.Map[lane] // A flow is here while a runner has its turn.
	_     cpu.CacheLinePad
}

// lane is the tickets that wait for the turn of one flow.
type lane struct{ first, last *Ticket }

// enter has a ticket run, at once or when its turn comes.
func (l *line) enter(t *Ticket) {
	l.mu.Lock()
	var fresh *runner
	if !t.inTurn || l.takeTurnLocked(t) {
		fresh = l.assignLocked(t)
	}
	l.mu.Unlock()
	fresh.start()
}

// assign is enter for a ticket that has its turn.
func (l *line) assign(t *Ticket) {
	l.mu.Lock()
	fresh := l.assignLocked(t)
	l.mu.Unlock()
	fresh.start()
}

// assignLocked returns the ticket's runner if that has yet to be woken.
func (l *line) assignLocked(t *Ticket) (fresh *runner) {
	if l.open == nil {
		fresh = t.scheduler.runners.Get().(*runner)
		fresh.line, l.open = l, fresh
	}
	l.open.add(t)
	if l.open.count == ticketsPerRunner {
		l.open = nil
	}
	return fresh
}

// close gives a runner no more tickets.
func (l *line) close(r *runner) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == r {
		l.open = nil
	}
}

// takeTurnLocked reports whether the ticket's turn has come. If not, passTurn will return it.
func (l *line) takeTurnLocked(t *Ticket) bool {
	waiting, wasFree := l.lanes.Add(t.work.Flow)
	switch {
	case wasFree:
	case waiting.first == nil:
		waiting.first, waiting.last = t, t
	default:
		waiting.last.behind, waiting.last = t, t
	}
	return wasFree
}

// passTurn ends a flow's turn, and returns whose is next, if anybody's is.
func (l *line) passTurn(flow uint64) *Ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := l.lanes.Find(flow)
	t := waiting.first
	if t == nil {
		l.lanes.Delete(flow)
		return nil
	}
	waiting.first, t.behind = t.behind, nil
	return t
}
