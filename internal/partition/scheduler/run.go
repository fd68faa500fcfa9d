package scheduler

import (
	"time"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/prefetch"
)

const (
	ticketsPerRunner = 8

	// turnsPerRun is how many tasks a runner runs before the other tasks of the pass, while their flows have more.
	turnsPerRun = 32
)

// runner puts one command after another on the loops. It is no part of a ticket, which its task may give up before it returns.
type runner struct {
	loop.Task
	scheduler *Scheduler
	line      *line

	// A ring. The line's lock guards it until the runner starts.
	first, count int
	tickets      [ticketsPerRunner]*Ticket
	uses         [ticketsPerRunner]Uses // Those of the tickets, which are known without reading them.

	stack admission.Permit // Held once it has detached.

	hasTurn bool // It must pass on the turn of flow.
	flow    uint64
}

func (s *Scheduler) newRunner() any {
	r := &runner{scheduler: s}
	r.Init(s.loops, loop.Work, r)
	return r
}

// start does nothing if r is nil.
func (r *runner) start() {
	if r != nil {
		r.Wake()
	}
}

func (r *runner) add(t *Ticket) {
	at := (r.first + r.count) % ticketsPerRunner
	r.tickets[at], r.uses[at] = t, t.Uses
	r.count++
}

func (r *runner) take() (t *Ticket) {
	t, r.tickets[r.first] = r.tickets[r.first], nil
	r.first, r.count = (r.first+1)%ticketsPerRunner, r.count-1
	return t
}

// Run implements loop.Runner.
func (r *runner) Run(time.Time) {
	r.line.close(r)
	for i := range r.count {
		prefetch.All(r.uses[(r.first+i)%ticketsPerRunner][:])
	}
	for turns := 0; r.count > 0 && turns < turnsPerRun; turns++ {
		r.runTask(r.take())
		r.passTurn()
	}
	if r.count > 0 { // All the tasks of a flow wait for one of these, so they do not queue behind others.
		r.WakeIn(loop.Receive)
		return
	}
	r.first = 0
	r.stack.Release()
	r.scheduler.runners.Put(r)
}

func (r *runner) runTask(t *Ticket) {
	t.runner, r.hasTurn, r.flow = r, t.inTurn, t.work.Flow
	if t.work.Class == admission.Bulk && t.Detach() != nil { // Even copying a large request would hold up a pass.
		t.task.Refuse(errOverloaded)
	} else {
		t.task.Run()
	}
}

func (r *runner) passTurn() {
	if r.hasTurn {
		r.hasTurn = false
		if next := r.line.passTurn(r.flow); next != nil {
			r.add(next)
		}
	}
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
	t.runner = nil
	for r.passTurn(); r.count > 0; {
		r.line.assign(r.take())
	}
	r.Detach()
	return nil
}
