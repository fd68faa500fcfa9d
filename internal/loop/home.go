package loop

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"strake/internal/experiment"
	"strake/internal/wait"
)

var (
	homes      = experiment.New("homes")
	rangeHomes = experiment.New("range-homes")
	kinds      = experiment.New("kinds")
	plumbers   = experiment.New("plumbers")
	overlap    = experiment.New("overlap")
	seldom     = experiment.New("yield-seldom")
	noLimit    = experiment.New("no-limit")
	cede       = experiment.New("cede")
	slowPace   = experiment.New("slow-pace")
	inPlace    = experiment.New("yield-in-place")
	steady     = experiment.New("steady")
	pace       = experiment.New("pace")
	joinLate   = experiment.New("join-late")
	longPass   = experiment.New("long-pass")
)

func passLimit() time.Duration {
	if experiment.Built && longPass.On() {
		return 2 * maxPass
	}
	return maxPass
}

// Home is the loop that has some state in its caches.
type Home struct{ loop atomic.Pointer[loop] }

// WakeAt is Wake for a task that will use the state of home.
func (t *Task) WakeAt(home *Home) {
	t.home = home
	t.Wake()
}

func (h *Home) noteRun(l *loop) {
	if at := h.loop.Load(); at != l && (at == nil || rand.Uint32()%32 == 0 || !at.own.open.Load()) {
		h.loop.Store(l)
	}
}

func (t *Task) preferred() *loop {
	switch {
	case experiment.Built && rangeHomes.On() && t.home != nil:
		return t.home.loop.Load()
	case experiment.Built && homes.On() && t.uses != nil:
		return t.on
	}
	return nil
}

type ownQueue struct {
	mu      wait.SpinMutex
	open    atomic.Bool
	waiting atomic.Int32
	tasks   taskList
}

func (q *ownQueue) push(t *Task) bool {
	q.mu.Lock()
	open := q.open.Load()
	if open {
		q.tasks.push(t)
		q.waiting.Add(1)
	}
	q.mu.Unlock()
	return open
}

func (q *ownQueue) takeLocked(b *batch, most int, pass uint64) bool {
	n := min(q.tasks.len(), most)
	if n == 0 {
		return false
	}
	*b = batch{count: n, stage: Work, pass: pass}
	q.tasks.pop(b.tasks[:n])
	q.waiting.Add(int32(-n))
	return true
}

func (l *loop) takeOwn(pass uint64) bool {
	l.own.mu.Lock()
	defer l.own.mu.Unlock()
	return l.own.takeLocked(&l.batch, maxBatch, pass)
}

// closeLocked moves all that a loop has yet to run to the shared queue.
func (g *Group) closeLocked(l *loop) (any bool) {
	l.own.mu.Lock()
	defer l.own.mu.Unlock()
	l.own.open.Store(false)
	g.ready.putBack(&l.batch)
	left := l.own.tasks.tasks[l.own.tasks.first:]
	g.ready.stages[Work].pushFront(left)
	g.ready.waiting += len(left)
	clear(left)
	l.own.tasks = taskList{tasks: l.own.tasks.tasks[:0]}
	l.own.waiting.Store(0)
	return len(left) > 0
}

func (g *Group) closeAllLocked() (any bool) {
	for _, l := range g.loops {
		if l.own.open.Load() {
			g.closeLocked(l)
		}
	}
	return !g.ready.isEmpty()
}

func hasHomes() bool { return experiment.Built && homes.On() || experiment.Built && rangeHomes.On() }

func (g *Group) ownBacklogLocked() (backlog time.Duration) {
	for _, l := range g.loops {
		backlog += time.Duration(l.own.waiting.Load()) * g.ready.taskTime
	}
	return backlog
}

func maySpin(g *Group) bool { _, ok := g.driver.(*portable); return !ok }

func isSteady(g *Group) bool { return experiment.Built && steady.On() && maySpin(g) }

// takeLocked fills the loop's batch. Otherwise the pass is over, unless there is a time until which to wait for more.
func (g *Group) takeLocked(l *loop, now time.Time) (found bool, until time.Time) {
	q, lively, pass := &g.ready, g.livelyLocked(), g.ready.pass.Load()
	if lively > 1 && !l.own.open.Load() && hasHomes() {
		l.own.open.Store(true)
	}
	age := now.Sub(q.began)
	over := age >= passLimit()
	if experiment.Built && plumbers.On() && lively > 2 && age < 2*passLimit() && slices.Index(g.loops, l) >= (lively+2)/3 {
		// The first loops poll, receive, commit and send. The others only run requests, for as long as there are any.
		late := now
		if over {
			late = q.began
		}
		if q.takeOf(Work, Work, &l.batch, lively, late) || l.own.waiting.Load() > 0 && l.takeOwn(pass) || q.takeKind(l, lively, late) || q.takeOf(Intake, Intake, &l.batch, lively, late) {
			return true, until
		}
	}
	if q.takeOf(Receive, Sync, &l.batch, lively, now) {
		return true, until
	}
	if (over || q.taken[Work] < minTasks) && q.takeOf(Work, Work, &l.batch, lively, now) {
		return true, until
	}
	if !over && l.own.waiting.Load() > 0 && l.takeOwn(pass) {
		return true, until
	}
	if q.takeOf(Work, Work, &l.batch, lively, now) {
		return true, until
	}
	if q.taken[Intake] < minTasks && q.kinded[1] > 0 && q.takeOf(Intake, Intake, &l.batch, lively, now) || q.takeKind(l, lively, now) {
		return true, until
	}
	if !over && hasHomes() && q.stages[Intake].len() > 0 && rand.Uint32()%4 == 0 && g.stealLocked(l, 24, now) {
		return true, until
	}
	if q.takeOf(Intake, Intake, &l.batch, lively, now) {
		return true, until
	}
	if !over && g.stealLocked(l, 6, now) {
		return true, until
	}
	var due time.Time
	if experiment.Built && pace.On() && lively > 1 && maySpin(g) && !g.polling {
		due = q.began.Add(paceOf(lively))
		if now.Before(due) {
			return false, due
		}
	}
	if q.takeOf(Commit, Commit, &l.batch, lively, now) {
		return true, until
	}
	if !due.IsZero() && q.committing > 0 && now.Sub(due) < 60*time.Microsecond {
		return false, now.Add(5 * time.Microsecond)
	}
	return q.takeOf(Send, Send, &l.batch, lively, now), until
}

func (g *Group) stealLocked(l *loop, above int32, now time.Time) bool {
	if !hasHomes() {
		return false
	}
	at := g.sinceEpoch(now)
	for i, from := 0, rand.IntN(len(g.loops)); i < len(g.loops); i++ {
		other := g.loops[(from+i)%len(g.loops)]
		if n := other.own.waiting.Load(); n > above || n > 0 && other.busyFor(at) > slowTask/2 {
			other.own.mu.Lock()
			found := other.own.takeLocked(&l.batch, min(int(n+1)/2, maxBatch), g.ready.pass.Load())
			other.own.mu.Unlock()
			if found {
				g.st.steals += float64(l.batch.count)
				return true
			}
		}
	}
	return false
}

func (g *Group) spinLocked(l *loop, began, until time.Time) (now time.Time) {
	g.ready.news.Store(false)
	if limit := began.Add(40 * time.Microsecond); until.After(limit) {
		until = limit
	}
	g.mu.Unlock()
	for now = began; now.Before(until) && !g.ready.news.Load() && l.own.waiting.Load() == 0; now = time.Now() {
		wait.Pause(16)
	}
	if experiment.Built && cede.On() && now.Sub(l.cededAt) > 100*time.Microsecond {
		now = l.cede(g, now)
	}
	g.mu.Lock()
	g.idle += now.Sub(began)
	g.inTasks.Add(int64(now.Sub(began)))
	g.st.spun += now.Sub(began).Seconds()
	return now
}

func (g *Group) isSpareLocked(l *loop, others int, now time.Time) bool {
	demand := g.ready.demand() + time.Duration(l.own.waiting.Load())*time.Duration(others)*g.ready.taskTime
	if experiment.Built && pace.On() && maySpin(g) {
		// A paced pass always begins with a backlog, so only the time that is left over tells.
		window := now.Sub(g.idleFrom)
		if window < 4*time.Millisecond || isSteady(g) && g.loops[len(g.loops)-1] != l && window < 6*time.Millisecond {
			return false
		}
		spare := g.idle > window*time.Duration(min(others+2, 8))/8
		g.idle, g.idleFrom = 0, now
		return spare
	}
	if isSteady(g) {
		if g.loops[len(g.loops)-1] != l || now.Sub(g.idleFrom) < 500*time.Microsecond || demand >= time.Duration(others)*leaveBacklog {
			return false
		}
		g.idleFrom = now
		return true
	}
	return demand < time.Duration(others)*leaveBacklog
}

var pausing = experiment.New("pause")

func init() { wait.PauseOn = func() bool { return experiment.Built && pausing.On() } }

func paceOf(loops int) time.Duration {
	step := 20 * time.Microsecond
	if experiment.Built && slowPace.On() {
		step *= 2
	}
	return time.Duration(min(loops-1, 6)) * step
}

func (l *loop) cede(g *Group, now time.Time) time.Time {
	syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	l.cededAt = time.Now()
	if took := l.cededAt.Sub(now); took > 20*time.Microsecond {
		g.inTasks.Add(int64(took))
	}
	return l.cededAt
}
