package scheduler

import (
	"time"

	"strake/internal/admission"
	"strake/internal/loop"
)

// turnsPerRun is how many tasks of one flow run before the other tasks of the pass.
const turnsPerRun = 32

// runner puts one command after another on the loops. It is no part of a ticket, which its task may give up before it returns.
type runner struct {
	loop.Task
	ticket *Ticket
	stack  admission.Permit // Held once it has detached.

	hasTurn bool // It must pass on the turn of flow.
	flow    uint64
}

func (s *Scheduler) newRunner() any {
	r := new(runner)
	r.Init(s.loops, loop.Work, r)
	return r
}

func (t *Ticket) wakeRunner(hasTurn bool) {
	r := t.scheduler.runners.Get().(*runner)
	r.ticket, r.hasTurn, r.flow = t, hasTurn, t.work.Flow
	r.Wake()
}

// Run implements loop.Runner.
func (r *runner) Run(time.Time) {
	t, s := r.ticket, r.ticket.scheduler
	for turns := 0; t != nil && turns < turnsPerRun; turns++ {
		r.runTask(t)
		t = r.nextInTurn(s)
	}
	if t != nil { // All the flow's tasks wait for this one, so it does not queue behind others.
		r.ticket = t
		r.WakeIn(loop.Receive)
		return
	}
	r.ticket = nil
	r.stack.Release()
	s.runners.Put(r)
}

func (r *runner) runTask(t *Ticket) {
	t.runner = r
	if t.work.Class == admission.Bulk && t.Detach() != nil { // Even copying a large request would hold up a pass.
		t.task.Refuse(errOverloaded)
	} else {
		t.task.Run()
	}
}

func (r *runner) nextInTurn(s *Scheduler) *Ticket {
	if !r.hasTurn {
		return nil
	}
	return s.lanes.next(r.flow)
}

// Detach must come before a task's Run waits, or computes for long. The task then has its goroutine to itself.
// That fails if there is no memory for one more stack. It does nothing to a zero ticket.
func (t *Ticket) Detach() (err error) {
	r, work := t.runner, t.work
	if r == nil {
		return nil
	}
	work.Cost = runningBytes
	r.stack, err = t.scheduler.running.TryAcquire(work)
	if err != nil {
		return errOverloaded
	}
	if next := r.nextInTurn(t.scheduler); next != nil {
		next.wakeRunner(true)
	}
	t.runner, r.hasTurn = nil, false
	r.Detach()
	return nil
}
