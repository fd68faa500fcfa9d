// Package loop runs the common path of requests in event loops, with no goroutine, channel or timer for each.
//
// A process has one Group. Its connections, its commands and its group commits are Tasks, which run to
// completion and never wait. A pass polls for events, and then runs the tasks that are ready, stage by stage. So all that
// its requests have logged goes in one batch, and all that they have for a peer goes in one write. Passes lengthen under load,
// and batching needs no timer.
//
// A pass has an opening, which leaves out the stages of requests. So what a peer or a disk has prompted, such as a stamp or
// the answer to an append, is sent without waiting for those. See journal/openings.md.
//
// Under load a request's memory has left the caches by its next turn, so a loop fetches it one task ahead (working_set.go).
//
// The loops of a group are alike. They share its queues and its pass, so nothing is handed from one to another. One is
// enough under a light load, and it sleeps when there is nothing to do. Others join while a backlog lasts.
//
// Invariants:
//  1. A task runs after each Wake, and never on two loops at once.
//  2. A task runs at most once in an opening and once in the rest of its pass, which ends however much is woken. So no stage starves another.
//  3. A task that does wait holds up the others for no longer than watchdogInterval.
//  4. One loop at a time polls.
package loop

import (
	"runtime"
	"slices"
	"strake/internal/lab"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"strake/internal/wait"
)

const (
	// A loop leaves when the rest would each have less than this part of joinBacklog.
	leaveDivisor = 5

	// A loop is counted on to come back for more work until its task has run for slowTask. After stuckTask it
	// is replaced. The watchdog looks for that when no loop has taken a task for up to watchdogInterval.
	slowTask, stuckTask, watchdogInterval = 200 * time.Microsecond, time.Millisecond, 4 * time.Millisecond

	// A loop yields after each pass while processors are scarce, and otherwise this often. Go would
	// preempt it after 10 ms, perhaps with a lock held.
	yieldInterval = 5 * time.Millisecond

	// One of several loops offers its core to other threads this often. See offerCore.
	offerInterval = 100 * time.Microsecond
)

// joinBacklog is how much work each of so many loops must have waiting for another to join. A write waits that out at each of its
// hops, so the first few join readily. But more loops make smaller batches, and on a busy machine
// they share cores with the others, and slow those down. See journal/what-a-core-is-worth.md and journal/eager-joins.md.
func joinBacklog(loops int) time.Duration {
	const few, least, step, most = 3, 120 * time.Microsecond, 160 * time.Microsecond, 760 * time.Microsecond
	if joinA.On() && loops == 1 {
		return 220 * time.Microsecond
	}
	if joinB.On() && loops == 2 {
		return 220 * time.Microsecond
	}
	return min(least+time.Duration(max(0, loops-few))*step, most)
}

// Group is the loops of one process, and the tasks that they share.
type Group struct {
	driver     driver
	epoch      time.Time
	lacksCores atomic.Int32 // For so many of maxLoops.
	keepsLoops atomic.Bool
	_          cpu.CacheLinePad
	timers     timers
	_          cpu.CacheLinePad

	mu          wait.SpinMutex
	polling     bool // A loop is in driver.poll or driver.sleep.
	sleeping    bool // It is in driver.sleep,
	interrupted bool // and has been told to return.
	loops       []*loop
	stuck       int          // Of loops.
	inTasks     atomic.Int64 // As in loopUsage.
	ready       runQueue
	maxLoops    int     // Not counting those that are stuck.
	standby     []*loop // They have left loops, and are in driver.standBy.
	watchdogAt  time.Time
}

// loop is a goroutine that runs tasks.
type loop struct {
	batch     batch
	busySince atomic.Int64  // When it began its task, counted from Group.epoch, or zero if it has none.
	recalled  atomic.Uint32 // It is 1 once the loop is wanted back from standby. It changes under Group.mu.
	stuck     bool          // Group.mu guards it.

	// These are its own.
	detached     bool // It is a loop no longer.
	yieldedAt    time.Time
	offersCoreAt time.Time
}

func (l *loop) isAtWork() bool { return !l.stuck && l.busySince.Load() != 0 }

// busyFor is how long the loop's task has run by now, which is counted from Group.epoch.
func (l *loop) busyFor(now int64) time.Duration {
	if since := l.busySince.Load(); since != 0 {
		return time.Duration(now - since)
	}
	return 0
}

// driver is how a group waits.
type driver interface {
	// poll wakes the tasks that have events, and reports whether there were any. It does not wait.
	poll(now time.Time) (any bool)

	maySkipPoll(now time.Time) bool

	// rest is called under the group's lock when the last loop has nothing to do before the given time, which may be zero.
	// It reports whether the loop is to call sleep. If not, the loop ends, and the driver calls Group.resume at that time.
	rest(now, until time.Time) (sleep bool)

	// sleep is poll, but waits for an event, for interrupt or for the time that rest was given.
	sleep(now time.Time)
	interrupt()

	// standBy keeps a loop's thread and processor ready for a moment, or until its field recalled is set and recall is called.
	// It is called only if mayStandBy has allowed so many loops to hold processors.
	mayStandBy(loops int) bool
	standBy(*loop)
	recall(*loop)

	// offerCore lets any thread run that the kernel has queued behind the caller's.
	offerCore()

	// yield lets goroutines run that wait for the caller's processor.
	yield()

	// processorsAreScarce reports whether goroutines may be waiting for the loops' processors.
	processorsAreScarce() bool

	// setWatchdog has Group.watch called after watchdogInterval, in place of any call that is pending.
	setWatchdog()
}

func newGroup() *Group {
	return &Group{maxLoops: runtime.GOMAXPROCS(0), epoch: time.Now()}
}

// sinceEpoch is never zero.
func (g *Group) sinceEpoch(t time.Time) int64 { return max(1, int64(t.Sub(g.epoch))) }

// nextTimer is zero if no timer is set.
func (g *Group) nextTimer() time.Time {
	if due := g.timers.earliest.Load(); due != 0 {
		return g.epoch.Add(time.Duration(due))
	}
	return time.Time{}
}

// Delay estimates how long the tasks that are ready will take to start.
func (g *Group) Delay() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ready.backlog() / time.Duration(max(1, g.livelyLocked()))
}

// KeepLoops has the group give up at most one loop on a crowded machine. It is for a load
// generator, whose own backlog would be charged to the servers. See journal/preemption.md.
func (g *Group) KeepLoops() { g.keepsLoops.Store(true) }

func (g *Group) allowedLoops() int { return g.maxLoops - int(g.lacksCores.Load()) }

func (g *Group) livelyLocked() int { return len(g.loops) - g.stuck }

func (g *Group) unlockAndAddLoop() {
	last := len(g.standby) - 1
	if last < 0 {
		l := new(loop)
		g.loops = append(g.loops, l)
		g.mu.Unlock()
		lab.Count(2)
		go g.run(l)
		return
	}
	l := g.standby[last]
	g.loops, g.standby = append(g.loops, l), slices.Delete(g.standby, last, last+1)
	l.recalled.Store(1)
	g.mu.Unlock()
	lab.Count(3)
	g.driver.recall(l)
}

// unlockAndRouse sees to it that some loop will look at the queues and the timers again.
func (g *Group) unlockAndRouse() {
	switch {
	case g.sleeping && !g.interrupted:
		g.interrupted = true
		g.mu.Unlock()
		g.driver.interrupt()
	case g.livelyLocked() == 0:
		g.unlockAndAddLoop()
	default:
		g.mu.Unlock()
	}
}

func (g *Group) resume() {
	g.mu.Lock()
	g.unlockAndRouse()
}

// noteAwake spares the events that have ended a sleep from interrupting it.
func (g *Group) noteAwake() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sleeping = false
}

// run is the life of one loop.
func (g *Group) run(l *loop) {
	growStack(0)
	now := time.Now()
	g.mu.Lock()
	l.yieldedAt = now
	for stays := true; stays; {
		if g.ready.take(&l.batch, g.livelyLocked(), now) {
			now = g.runBatchLocked(l, now)
			stays = !l.detached
		} else {
			now, stays = g.nextPassLocked(l, now)
		}
	}
	g.removeLocked(l)
	g.mu.Unlock()
}

func (g *Group) removeLocked(l *loop) {
	g.clearStuckLocked(l)
	g.loops = slices.DeleteFunc(g.loops, func(other *loop) bool { return other == l })
}

func (g *Group) clearStuckLocked(l *loop) {
	if l.stuck {
		l.stuck = false
		g.stuck--
	}
}

// runBatchLocked runs the loop's batch without the lock, and returns the time afterwards.
func (g *Group) runBatchLocked(l *loop, now time.Time) time.Time {
	l.busySince.Store(g.sinceEpoch(now))
	g.keepWatchLocked(now)
	lively := g.livelyLocked()
	if lively < g.allowedLoops() && g.ready.demand() > time.Duration(lively)*joinBacklog(lively) {
		g.unlockAndAddLoop()
	} else {
		g.mu.Unlock()
	}
	var tasks int
	var took, typical time.Duration
	l.batch.fetchFirst()
	for t := l.batch.claim(); t != nil; t = l.batch.claim() {
		began := now
		l.busySince.Store(g.sinceEpoch(began))
		t.runOn(l, began)
		now = time.Now()
		if !l.detached { // Otherwise it has not held up a loop.
			spent := now.Sub(began)
			tasks, took, typical = tasks+1, took+min(spent, watchdogInterval), typical+min(spent, stuckTask)
		}
	}
	if lively > 1 && !l.detached && !now.Before(l.offersCoreAt) {
		began := now
		now = g.offerCore(l, now)
		took += min(now.Sub(began), watchdogInterval)
	}
	l.busySince.Store(0)
	g.mu.Lock()
	g.clearStuckLocked(l)
	g.ready.noteTime(tasks, typical)
	g.inTasks.Add(int64(took))
	clear(l.batch.tasks[:])
	return now
}

// offerCore comes between two batches, when the loop holds nothing that others wait for. On a busy machine Linux stops looking for an idle core.
// It queues a waking thread behind a loop, and switches between the two only at its next tick, perhaps in the middle of a task.
func (g *Group) offerCore(l *loop, began time.Time) (now time.Time) {
	l.busySince.Store(g.sinceEpoch(began)) // If it is kept waiting, the others do not count on it.
	g.driver.offerCore()
	now = time.Now()
	l.offersCoreAt = now.Add(pauseAfterOffer(now.Sub(began)))
	if noOffer.On() {
		l.offersCoreAt = l.offersCoreAt.Add(150 * time.Microsecond)
	}
	return now
}

// pauseAfterOffer keeps a thread that never gives the core back from getting more than a fifth of the loop's time that way.
func pauseAfterOffer(took time.Duration) time.Duration { return max(offerInterval, 4*took) }

// nextPassLocked follows the last task of a pass. It begins another, and reports whether the loop is still needed.
func (g *Group) nextPassLocked(l *loop, now time.Time) (_ time.Time, stays bool) {
	if now.Sub(l.yieldedAt) >= yieldInterval || g.driver.processorsAreScarce() {
		pass := g.ready.pass.Load()
		now = g.yieldLocked(l)
		if g.ready.pass.Load() != pass {
			return now, true
		}
	}
	switch {
	case g.sleeping:
		return g.standByLocked(l, now)
	case g.polling:
		now, stays = g.awaitPollLocked(now)
		if stays {
			return now, true
		}
		return g.standByLocked(l, now)
	}
	var hadEvents bool
	if len(g.loops) > 1 || !g.ready.isEmpty() || !direct.On() || g.driver.processorsAreScarce() || !g.driver.maySkipPoll(now) || g.timers.earliest.Load() <= g.sinceEpoch(now) {
		now, hadEvents = g.pollLocked(now, false)
	}
	others := g.dependableLocked(now) - 1
	switch {
	case g.replacesStuckLocked():
		return now, true
	case others > 0 && g.ready.demand() < time.Duration(others)*joinBacklog(others)/leaveDivisor, others > 0 && g.livelyLocked() > g.allowedLoops():
		return g.standByLocked(l, now)
	case !g.ready.isEmpty(), hadEvents && g.driver.processorsAreScarce(): // The events have woken goroutines.
		return now, true
	case g.driver.rest(now, g.nextTimer()):
		woke, _ := g.pollLocked(now, true)
		if woke.Sub(now) >= yieldInterval { // Others have had their turn.
			l.yieldedAt = woke
		}
		return woke, true
	}
	return now, false
}

// standByLocked takes a loop out of the group, and reports whether it has been wanted back. Backlogs
// come and go within a millisecond, and starting a goroutine for each would wake two threads.
func (g *Group) standByLocked(l *loop, now time.Time) (_ time.Time, recalled bool) {
	if !g.driver.mayStandBy(len(g.loops) + len(g.standby)) {
		return now, false
	}
	g.removeLocked(l)
	g.standby = append(g.standby, l)
	l.recalled.Store(0)
	g.mu.Unlock()
	g.driver.standBy(l)
	now = time.Now()
	g.mu.Lock()
	g.standby = slices.DeleteFunc(g.standby, func(other *loop) bool { return other == l })
	return now, l.recalled.Load() == 1
}

// pollLocked gathers events and timers without the lock, and begins a pass.
func (g *Group) pollLocked(now time.Time, sleep bool) (_ time.Time, hadEvents bool) {
	g.polling, g.sleeping = true, sleep
	if sleep {
		lab.Count(1)
	} else {
		lab.Count(0)
	}
	g.ready.began = now // A poll can take as long as many tasks, so the other loops go on with any that the pass has left.
	g.mu.Unlock()
	if sleep {
		g.driver.sleep(now)
	} else {
		hadEvents = g.driver.poll(now)
	}
	now = time.Now()
	for t := g.timers.takeDue(g.sinceEpoch(now)); t != nil; t = g.timers.takeDue(g.sinceEpoch(now)) {
		t.Wake()
	}
	g.mu.Lock()
	g.polling, g.sleeping, g.interrupted = false, false, false
	g.markStuckLocked(now, watchdogInterval) // The watchdog stays away while any loop takes tasks.
	g.ready.beginPass(now)
	return now, hadEvents
}

// awaitPollLocked spins while another loop polls, which takes less time than to leave and be started again.
func (g *Group) awaitPollLocked(began time.Time) (now time.Time, stays bool) {
	const longest = 30 * time.Microsecond
	const mostSpins = 1000 // Virtual time stands still meanwhile.
	pass := g.ready.pass.Load()
	g.mu.Unlock()
	for spins := 0; g.ready.pass.Load() == pass && time.Since(began) < longest && spins < mostSpins; {
		spins++
	}
	now = time.Now()
	g.mu.Lock()
	return now, g.ready.pass.Load() != pass || g.replacesStuckLocked()
}

// replacesStuckLocked reports whether every loop that is not stuck stands in for one that is, and has work.
func (g *Group) replacesStuckLocked() bool { return g.livelyLocked() <= g.stuck && !g.ready.isEmpty() }

func (g *Group) yieldLocked(l *loop) time.Time {
	g.mu.Unlock()
	g.driver.yield()
	now := time.Now()
	g.mu.Lock()
	l.yieldedAt = now
	return now
}

// dependableLocked counts the loops that will soon look for another task.
func (g *Group) dependableLocked(now time.Time) (count int) {
	for _, l := range g.loops {
		if l.busyFor(g.sinceEpoch(now)) < slowTask {
			count++
		}
	}
	return count
}

// keepWatchLocked keeps the watchdog's call far enough ahead that it comes only when tasks have stopped being taken.
func (g *Group) keepWatchLocked(now time.Time) {
	if g.watchdogAt.Sub(now) < stuckTask {
		g.watchdogAt = now.Add(watchdogInterval)
		g.driver.setWatchdog()
	}
}

// watch replaces the loops that are stuck.
func (g *Group) watch() {
	now := time.Now()
	g.mu.Lock()
	g.watchdogAt = time.Time{}
	found := g.markStuckLocked(now, stuckTask)
	if slices.ContainsFunc(g.loops, (*loop).isAtWork) {
		g.keepWatchLocked(now)
	}
	if !found {
		g.mu.Unlock()
		return
	}
	if g.livelyLocked() == 0 {
		for range min(g.stuck, g.ready.waiting) { // Many tasks may be about to wait for the same thing.
			g.unlockAndAddLoop()
			g.mu.Lock()
		}
	}
	g.unlockAndRouse()
}

// markStuckLocked stops counting the loops whose tasks have run for so long, and takes back the rest of their batches.
func (g *Group) markStuckLocked(now time.Time, after time.Duration) (found bool) {
	for _, l := range g.loops {
		if !l.stuck && l.busyFor(g.sinceEpoch(now)) >= after {
			l.stuck, found = true, true
			g.stuck++
			g.ready.putBack(&l.batch)
		}
	}
	return found
}
