package server

import (
	"math"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/conflict"
	"strake/internal/rpc"
)

// This file has the commit pipeline's side of reads.
//
// A write is pending from when it takes its place in the log until it is durable. Reads go by what is
// durable, and so come before every pending write. For two kinds of write that order would be a lie:
//
//   - One that is overdue. Its client may have been answered 500, and be reading to learn what became of it.
//   - One from before a moment that the read takes to have passed, such as the end of a lease.
//
// A read that meets either runs again on the latest state, and its answer waits for the log as a refusal does.
// Only writes to the read's own partition key count, unless one of the two has gone beyond its own.

var (
	errOvertakes = rpc.Errorf(rpc.Unavailable, "the answer depends on a write that is not yet durable")
	errOvertaken = rpc.Errorf(rpc.Unavailable, "a read has shown a later time than the write went by")
)

// conflictLocked is the conflict between a read of key and the clients' pending writes that match.
func (p *commitPipeline) conflictLocked(key []byte, matches func(waiter) bool) (c conflict.Overlap) {
	for _, w := range p.waiters {
		if w.wrote && !w.job.isInternal() && matches(w) {
			c.AcrossKeys = true
			c.WithinKey = c.WithinKey || w.spansKeys || keys.SamePartition(w.job.request.Key, key)
		}
	}
	return c
}

// beginRead must come before a read's snapshot, or a write could become durable unseen between the two.
func (p *commitPipeline) beginRead(j *job, e *effects, now partition.ClockReading) {
	if j.command.Op != partition.Resolve.Op {
		e.overdue = p.overdueFor(j.request.Key, now)
	}
	e.readHighWater = p.clock.LastRead()
}

func (p *commitPipeline) overdueFor(key []byte, now partition.ClockReading) conflict.Overlap {
	if now.ProcessIncarnation == p.overdueRun.Load() && int64(now.Uptime) < p.nextOverdue.Load() {
		return conflict.Overlap{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	next := time.Duration(math.MaxInt64)
	c := p.conflictLocked(key, func(w waiter) bool {
		next = min(next, w.job.deadline)
		if w.job.attempt.Sent.ProcessIncarnation != now.ProcessIncarnation {
			next = 0
		}
		return w.job.expiredAt(now)
	})
	p.nextOverdue.Store(int64(next))
	p.overdueRun.Store(now.ProcessIncarnation) // This comes last, since a read loads it first.
	return c
}

// commitRead follows the command of a read. It fails with errOvertakes if the read should run again on the latest state.
func (p *commitPipeline) commitRead(j *job, e *effects) (disposition, error) {
	// The versions are checked again because rows may be discarded as soon as a minimum rises.
	if err := p.versions.Check(&j.request, false, &j.passed); err != nil {
		return answerNow, err
	}
	switch {
	case !j.seesLatest && e.overdue.BearsOn(e.spansKeys):
		return answerNow, errOvertakes
	case !j.seesLatest && e.dependsOn == 0:
		return answerNow, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clock.NoteRead(e.dependsOn)
	seen := max(e.seen, p.inherited)
	switch {
	case !p.life.serves(j.command):
		return answerNow, p.life.notOwner()
	case !j.seesLatest:
		isEarlier := func(w waiter) bool { return w.at < e.dependsOn }
		if seen < p.durable || p.conflictLocked(j.request.Key, isEarlier).BearsOn(e.spansKeys) {
			return answerNow, errOvertakes
		}
		return answerNow, nil
	case e.dependsOn > e.readHighWater && seen < p.applied:
		return answerNow, errOvertakes
	case seen <= p.durable:
		return answerNow, nil
	}
	p.onReadBlocked(seen)
	if p.log.Stuck() { // Waiting reads would use up the memory that the others need.
		return answerNow, errOvertakes
	}
	p.waiters = append(p.waiters, waiter{job: j, sequence: p.applied})
	return awaitsDurable, nil
}
