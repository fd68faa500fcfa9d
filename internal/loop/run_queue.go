package loop

import (
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"strake/internal/prefetch"
)

const (
	// Once a pass has lasted for maxPass, the stages Work and Intake leave the rest of their tasks to the next.
	// Each first runs minTasks, so that neither starves.
	maxPass  = 500 * time.Microsecond
	minTasks = 8

	// A loop takes up to maxBatch tasks of those stages at once, since the queue has to come from another core's cache.
	maxBatch = 8

	tasksPerRequest = 4
)

// runQueue decides which tasks run next. It has no lock, and is told the time.
// It never reads a task, which would mean waiting for memory with the group's lock held.
type runQueue struct {
	waiting  int // In all the lists.
	stages   [stageCount]taskList
	nextPass [stageCount][]*Task // Woken after they had run in this one.

	opening  bool // The pass has yet to come to the stages of requests.
	began    time.Time
	taken    [stageCount]int
	taskTime time.Duration // A moving average.
	pass     atomic.Uint64 // Counts from one, and counts an opening as a pass. It may be loaded without the lock.
}

// taskList is first in, first out.
type taskList struct {
	tasks []*Task
	first int
}

func (l *taskList) len() int { return len(l.tasks) - l.first }

func (l *taskList) push(tasks ...*Task) { l.tasks = append(l.tasks, tasks...) }

func (l *taskList) pushFront(tasks []*Task) {
	if len(tasks) > l.first {
		l.tasks = slices.Insert(l.tasks, l.first, tasks...)
		return
	}
	l.first -= len(tasks)
	copy(l.tasks[l.first:], tasks)
}

// pop fills into.
func (l *taskList) pop(into []*Task) {
	if l.first >= l.len() {
		l.tasks, l.first = slices.Delete(l.tasks, 0, l.first), 0
	}
	popped := l.tasks[l.first:][:len(into)]
	l.first += copy(into, popped)
	clear(popped)
}

// batch is the tasks that a loop has taken. The loop claims them one by one without the lock, so that the rest can be put back at any time.
type batch struct {
	tasks   [maxBatch]*Task
	count   int
	claimed atomic.Int32
	stage   Stage
	pass    uint64
}

// fetchFirst asks for the memory of all the tasks, and for the working set of the first.
func (b *batch) fetchFirst() {
	if !b.stage.isOfRequests() {
		if batches.On() {
			for _, t := range b.tasks[:b.count] {
				prefetch.Of(t).Fetch()
			}
			b.tasks[0].fetchWorkingSet()
		}
		return
	}
	for _, t := range b.tasks[:b.count] {
		prefetch.Of(t).As(unsafe.Sizeof(Coroutine{})).Fetch()
	}
	b.tasks[0].fetchWorkingSet()
}

// claim returns nil if no task is left. It asks for the working set of the task after that one.
func (b *batch) claim() *Task {
	if i := int(b.claimed.Add(1)) - 1; i < b.count {
		if i+1 < b.count {
			b.tasks[i+1].fetchWorkingSet()
		}
		return b.tasks[i]
	}
	return nil
}

func (q *runQueue) isEmpty() bool { return q.waiting == 0 }

// backlog estimates how long one loop would take over the tasks that wait.
func (q *runQueue) backlog() time.Duration { return time.Duration(q.waiting) * q.taskTime }

// demand is backlog, with the tasks that new requests will lead to.
func (q *runQueue) demand() time.Duration {
	return q.backlog() + time.Duration(q.stages[Intake].len()*(tasksPerRequest-1))*q.taskTime
}

// push queues a task that last ran in the given pass.
func (q *runQueue) push(t *Task, stage Stage, ranIn uint64) {
	q.waiting++
	if ranIn == q.pass.Load() {
		q.nextPass[stage] = append(q.nextPass[stage], t)
	} else {
		q.stages[stage].push(t)
	}
}

func (q *runQueue) beginPass(now time.Time) {
	q.began, q.taken, q.opening = now, [stageCount]int{}, true
	q.renew(Receive, Commit)
}

// endOpening comes before the commits and writes that the last pass left. So a long transfer still has one turn in a pass.
func (q *runQueue) endOpening() {
	q.opening = false
	q.renew(Commit, stageCount)
}

// renew lets every task run once more, and queues those of some stages that were put off.
func (q *runQueue) renew(from, to Stage) {
	q.pass.Add(1)
	for stage := from; stage < to; stage++ {
		if tasks := q.nextPass[stage]; len(tasks) > 0 {
			q.stages[stage].push(tasks...)
			clear(tasks)
			q.nextPass[stage] = tasks[:0]
		}
	}
}

// take fills b with the next tasks for one of so many loops, or reports false if the pass is over.
func (q *runQueue) take(b *batch, loops int, now time.Time) bool {
	for stage := range stageCount {
		list := &q.stages[stage]
		if list.len() == 0 || q.mustWait(stage, now) {
			continue
		}
		*b = batch{count: 1, stage: stage, pass: q.pass.Load()}
		if stage.isOfRequests() || batches.On() {
			b.count = min(max(list.len()/loops, 1), maxBatch)
		}
		list.pop(b.tasks[:b.count])
		q.taken[stage] += b.count
		q.waiting -= b.count
		return true
	}
	if q.opening {
		q.endOpening()
		return q.take(b, loops, now)
	}
	return false
}

// mustWait reports whether the stage's turn has yet to come, or is over.
func (q *runQueue) mustWait(stage Stage, now time.Time) bool {
	if stage == Send && !q.opening && oneSend.On() {
		return true
	}
	return stage.isOfRequests() && (q.opening || q.taken[stage] >= minTasks && now.Sub(q.began) >= maxPass)
}

// putBack returns the tasks that have not been claimed to the head of the queue.
func (q *runQueue) putBack(b *batch) {
	claimed := min(int(b.claimed.Swap(maxBatch)), b.count)
	left := b.tasks[claimed:b.count]
	q.stages[b.stage].pushFront(left)
	q.waiting += len(left)
	if b.pass == q.pass.Load() {
		q.taken[b.stage] -= len(left)
	}
}

// noteTime is told how long some tasks have taken in all.
func (q *runQueue) noteTime(tasks int, took time.Duration) {
	const smoothing = 32
	q.taskTime += (took - time.Duration(tasks)*q.taskTime) / smoothing
}
