package loop

import (
	"strake/internal/lab"
	"sync/atomic"
	"time"
)

// Stage is a part of a pass. A loop always takes a task of the earliest stage that has one.
type Stage uint8

// Stages. Work that has begun goes before work that has not, and what gathers the work of others follows that work.
const (
	Receive Stage = iota // What peers have sent, and what disks have finished.
	Sync                 // The journals' group commits, so that the disks work during the rest of the pass.
	Work                 // Commands, and answers to clients.
	Intake               // Clients' new requests.
	Commit               // The logs' group commit.
	Send                 // The writes to peers.
	stageCount
)

// isOfRequests reports whether the stage has a task for each request, and so may have thousands.
func (s Stage) isOfRequests() bool { return s == Work || s == Intake }

// Runner is the code of a Task.
type Runner interface {
	// Run must not wait, unless it first calls Task.Detach. Now was read just before the call.
	Run(now time.Time)
}

// Func is a function as a Runner.
type Func func(now time.Time)

// Run implements Runner.
func (f Func) Run(now time.Time) { f(now) }

// Task is something that a loop runs whenever it has been woken. It must not be copied after Init. Its
// other methods never block, and may be called from any goroutine, with any lock held.
type Task struct {
	group  *Group
	runner Runner
	stage  Stage
	uses   *workingSet // Nil unless it is a coroutine.

	state atomic.Uint32
	ranIn uint64 // The last pass in which it ran.
	on    *loop  // The last that ran it.

	// The timers' lock guards changes to these.
	due        atomic.Int64 // Its timer, in nanoseconds since Group.epoch, or zero.
	timerIndex int
}

// A task's state is these flags, and below them the stage in which it was woken. Whoever leaves it woken and not running queues it.
const (
	woken = 1 << (8 + iota)
	running
)

// Init must come before any other call.
func (t *Task) Init(group *Group, stage Stage, runner Runner) {
	t.group, t.stage, t.runner = group, stage, runner
}

// Wake has the task run, once for all the calls that come before it does.
func (t *Task) Wake() { t.WakeIn(t.stage) }

// WakeIn is Wake, in another stage than the task's own. A task that is waiting already keeps its place.
func (t *Task) WakeIn(stage Stage) {
	for state := t.state.Load(); state&woken == 0; state = t.state.Load() {
		if t.state.CompareAndSwap(state, state|woken|uint32(stage)) {
			if state&running == 0 {
				t.queue(stage)
			}
			return
		}
	}
}

func (t *Task) queue(stage Stage) {
	g, ranIn := t.group, t.ranIn
	g.mu.Lock()
	g.ready.push(t, stage, ranIn)
	g.unlockAndRouse()
}

func (t *Task) runOn(l *loop, now time.Time) {
	t.state.Swap(running)
	t.on, t.ranIn = l, l.batch.pass
	t.runner.Run(now)
	if state := t.state.And(^uint32(running)); state&woken != 0 {
		t.queue(Stage(state))
	}
}

// WakeBy sets the task's one timer, unless that is set for an earlier time, which costs next to nothing.
// So each Run checks its deadlines, and calls WakeBy with the next.
func (t *Task) WakeBy(when time.Time) {
	g := t.group
	if due := g.sinceEpoch(when); !t.isDueBy(due) && g.timers.set(t, due) {
		g.resume()
	}
}

func (t *Task) isDueBy(due int64) bool {
	set := t.due.Load()
	return set != 0 && set <= due
}

// StopTimer undoes WakeBy, so that the group no longer refers to a task whose owner is finished.
func (t *Task) StopTimer() {
	if t.due.Load() != 0 {
		t.group.timers.stop(t)
	}
}

// Detach is for a task that finds in the middle of its Run that it has to wait. Its goroutine stops being
// a loop, and another takes that place at once. The goroutine ends when Run returns.
func (t *Task) Detach() {
	g, l := t.group, t.on
	if l.detached {
		return
	}
	now := time.Now()
	g.mu.Lock()
	lab.Count(5)
	l.detached = true
	g.ready.putBack(&l.batch)
	g.removeLocked(l)
	switch {
	case g.dependableLocked(now) == 0:
		g.unlockAndAddLoop()
	case g.ready.isEmpty():
		g.mu.Unlock()
	default:
		g.unlockAndRouse()
	}
}
