// Package scheduler shares one disk between the journal and everything else.
//
// A disk serves what it has been given in no useful order, so the only way to keep a log's sync
// from waiting is to give the disk little else at a time. The journal never asks for a turn. Other
// work is cut into steps, which wait in a fair queue until the bytes in flight are within a budget.
// The budget follows from how long the journal's syncs take on this disk (budget.go). Small blobs are not held
// to it, but take turns among themselves (blob_turns.go).
//
// Invariants:
//  1. Work waits only while other work is in flight, or the journal is in use.
//  2. However small the budget, each class has its guarantee, so none is starved.
package scheduler

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"strake/internal/admission"
)

const (
	// A step of minStepBytes hardly delays a sync. Steps grow with the budget, to save system calls.
	minStepBytes, maxStepBytes = 256 << 10, 1 << 20

	// minCostBytes stands for what any call costs a disk, however few its bytes.
	minCostBytes = 32 << 10

	// maxRest keeps one very slow step from stopping its class for long.
	maxRest = 500 * time.Millisecond

	// However small the budget, repair keeps to this rate, or to a quarter of the time if that is less. Far fewer
	// steps already meet the slowest hundredth of the syncs, so more rest would only leave extents short for longer.
	minRepairBytesPerSecond = 20 << 20
	restsPerRepairStep      = 3
)

// guarantees are the bytes that a class may have in flight whatever the budget. These classes are work
// that clients cause and wait for, so holding them back further would only move the wait. The rest are
// elastic: outside pauses they may have one step in flight between them, but rest after it if the budget is less.
var guarantees = [admission.Classes]int64{admission.Command: 8 << 20, admission.Bulk: 1 << 20, admission.Flush: minStepBytes}

func elastic(class admission.Class) bool { return class > admission.Flush }

// Scheduler may be used concurrently.
type Scheduler struct {
	BlobTurns BlobTurns // Small blobs take one before they Run.

	mu             sync.Mutex
	queue          admission.Queue[chan struct{}]
	budget         budget
	inFlight       [admission.Classes]int64
	total, elastic int64 // Sums of inFlight.
	resuming       bool  // A call to grant is due by the time that any pause ends.
	waited         [admission.Classes]time.Duration

	seeks    bool      // See ForHardDisk.
	clientAt time.Time // When a step that is not elastic last ended, if it seeks.
}

// New returns the scheduler for a disk of which nothing is known yet.
func New() *Scheduler { return &Scheduler{budget: budget{bytes: firstBudgetBytes}} }

// Run does work that moves so many bytes, by calling step for one stretch of them after another. It
// calls it at least once. If ctx ends while a step is waiting for its turn, Run returns the cause.
func (s *Scheduler) Run(ctx context.Context, class admission.Class, bytes int64, step func(from, to int64) error) error {
	if class < admission.Bulk {
		class = admission.Command
	}
	for from := int64(0); ; {
		work, size, err := s.acquire(ctx, class, bytes-from)
		if err != nil {
			return err
		}
		began := time.Now()
		err = step(from, from+size)
		s.release(work, time.Since(began))
		from += size
		if err != nil || from == bytes {
			return err
		}
	}
}

// NoteSync tells the scheduler how long a write of the journal took.
func (s *Scheduler) NoteSync(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteDemand()
	s.budget.observe(took, time.Now())
}

// acquire waits for a turn, and says how many of the bytes it is good for.
func (s *Scheduler) acquire(ctx context.Context, class admission.Class, bytes int64) (work admission.Work, size int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size = min(bytes, stepBytes(max(s.budget.bytes, guarantees[class])))
	if s.seeks {
		size = min(bytes, maxStepBytes)
	}
	work = admission.Work{Class: class, Cost: max(size, minCostBytes)}
	if class >= admission.Flush { // A small step of these is mostly a sync or a discard, which harms as much as a full one.
		work.Cost = max(size, minStepBytes)
	}
	if s.queue.Next() == nil && s.admits(&work) {
		s.count(work, +1)
		return work, size, nil
	}
	granted, since := make(chan struct{}), time.Now()
	entry := s.queue.Push(work, granted, since)
	s.grant()
	s.mu.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	s.mu.Lock()
	s.waited[class] += time.Since(since)
	select {
	case <-granted:
		return work, size, nil
	default:
		s.queue.Remove(entry)
		return work, 0, context.Cause(ctx)
	}
}

// stepBytes leaves room for two steps at once, so that the disk need not idle between them.
func stepBytes(allowed int64) int64 {
	return min(max(allowed/2/minStepBytes, 1)*minStepBytes, maxStepBytes)
}

// release ends a step. An elastic one that was larger than the budget goes on counting for a while, so
// that the bytes in flight keep to the budget on average.
func (s *Scheduler) release(work admission.Work, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteDemand()
	s.budget.review(time.Now())
	rest := min(took*time.Duration(work.Cost)/time.Duration(s.budget.bytes)-took, maxRest)
	if work.Class == admission.Repair {
		s.budget.repairing = true
		rest = min(rest, longestRepairRest(work.Cost, took))
	}
	if s.seeks {
		rest = s.restAfterSeeking(work.Class, took)
	}
	if !elastic(work.Class) || rest <= 0 {
		s.count(work, -1)
		s.grant()
		return
	}
	time.AfterFunc(rest, func() { s.release(work, 0) })
}

// longestRepairRest varies by half either way, or nodes that share a disk would keep in step after each pause.
func longestRepairRest(bytes int64, took time.Duration) time.Duration {
	mean := max(time.Duration(bytes)*time.Second/minRepairBytesPerSecond-took, restsPerRepairStep*took)
	return mean/2 + rand.N(mean+1)
}

func (s *Scheduler) noteDemand() {
	s.budget.wanted = s.budget.wanted || s.queue.Next() != nil || 2*s.total >= s.budget.bytes
}

func (s *Scheduler) guarantees(work *admission.Work) bool {
	inFlight := s.inFlight[work.Class]
	return !elastic(work.Class) && (inFlight == 0 || inFlight+work.Cost <= guarantees[work.Class])
}

func (s *Scheduler) admits(work *admission.Work) bool {
	if s.guarantees(work) {
		return true
	}
	if s.seeks {
		return elastic(work.Class) && s.elastic == 0
	}
	return !s.budget.paused(time.Now()) && (s.total+work.Cost <= s.budget.bytes || elastic(work.Class) && s.elastic == 0)
}

func (s *Scheduler) grant() {
	for e := s.queue.NextIf(s.admits); e != nil; e = s.queue.NextIf(s.admits) {
		// A guaranteed step takes no turn. That would run the queue's time ahead of the classes that wait, and any that
		// had all its steps in flight for a moment would come back behind all of theirs.
		leave := s.queue.Take
		if s.guarantees(&e.Work) {
			leave = s.queue.Remove
		}
		s.count(e.Work, +1)
		close(leave(e))
	}
	if s.queue.Next() == nil || s.resuming {
		return
	}
	// Work that waits for a pause to end has no step in flight to wake it.
	s.resuming = true
	time.AfterFunc(min(untilPeriodEnds(time.Now()), pause), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.resuming = false
		s.grant()
	})
}

func (s *Scheduler) count(work admission.Work, sign int64) {
	s.inFlight[work.Class] += sign * work.Cost
	s.total += sign * work.Cost
	if elastic(work.Class) {
		s.elastic += sign * work.Cost
	}
}

// Stats describes a scheduler.
type Stats struct {
	BudgetBytes int64
	Waited      [admission.Classes]time.Duration
}

// Stats never waits for the disk.
func (s *Scheduler) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := Stats{BudgetBytes: s.budget.bytes, Waited: s.waited}
	stats.Waited[admission.Command] += s.BlobTurns.Waited()
	return stats
}
