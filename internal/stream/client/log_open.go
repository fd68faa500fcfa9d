package client

import (
	"cmp"
	"context"
	"time"

	"strake/internal/loop"
	"strake/internal/stream"
	"strake/internal/wait"
)

// failuresPerWarning thins out the complaints of a replay that cannot read its log.
const failuresPerWarning = 100

// ReplayLog replays what earlier owners left after the given record, and returns the set's one log,
// which continues from there. It fails only if apply does, or the set ends.
//
// The last records that it applied may be unconfirmed. Until Secure has succeeded nothing that
// depends on them may be shown, and the log may only be asked who owns the set.
func (s *Set) ReplayLog(after uint64, apply func(record []byte) error) (_ *Log, unconfirmed [][]byte, err error) {
	l := &Log{set: s, allocationWanted: wait.NewSignal(), allocating: wait.NewSlots(1), secured: wait.NewSignal(), stuckAt: time.Now()}
	l.announcer.Init(s.client.config.Endpoint.Loops(), loop.Commit, loop.Func(l.announceIfIdle))
	l.onDurable = func(uint64) { l.secured.Notify() }
	r := newReplay(s, after, apply)
	if s.firstLog != nil {
		l.use(s.firstLog, true)
	}
	l.allocationWanted.Notify()
	go l.runAllocations()
	go l.replaceStale()

	if unconfirmed, err = r.run(); err != nil {
		l.Close()
		return nil, nil, err
	}
	l.continueAfter(r, unconfirmed)
	return l, unconfirmed, nil
}

// Secure returns once the unconfirmed records are on three replicas, or fails if the set ends.
// As later records become durable the log calls onDurable, which must not block. Calls may overlap
// or come out of order.
func (l *Log) Secure(onDurable func(through uint64)) error {
	for !l.handOver(onDurable) {
		if !wait.For(l.set.ctx, l.secured) {
			return context.Cause(l.set.ctx)
		}
	}
	return nil
}

// Replayed is how many bytes of the log ReplayLog has read so far. It may be called while that runs.
func (s *Set) Replayed() int64 { return s.replayed.Load() }

// SkipGap makes ReplayLog, which must follow it, end the log at a gap and not fail. The caller must drop
// the earlier owners' extents before it appends anything.
func (s *Set) SkipGap() { s.skipsGap = true }

// continueAfter takes the log up where a replay ended. The last records may never have been
// acknowledged, and have one copy. They are appended again under their own numbers, just as if this
// log had sent them to an extent that failed.
func (l *Log) continueAfter(r *replay, unconfirmed [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, extent := range r.extents {
		l.retired = append(l.retired, retiredExtent{id: extent.id, last: r.last})
	}
	l.last = r.last - uint64(len(unconfirmed))
	l.durable = l.last
	for _, record := range unconfirmed {
		l.takeLocked(nil, record)
	}
	l.resumeLocked()
}

// handOver makes onDurable the log's listener, if every record so far is durable.
func (l *Log) handOver(onDurable func(through uint64)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.durable == l.last {
		l.onDurable = onDurable
	}
	return l.durable == l.last
}

// run applies the whole log, and returns its last records if they are in doubt.
func (r *replay) run() (unconfirmed [][]byte, err error) {
	if _, err := r.insist(certainLength); err != nil {
		return nil, err
	}
	if unconfirmed, err = r.insist(func(e stream.Extent) int64 { return cmp.Or(e.LogEnd, e.Length) }); err != nil {
		return nil, err
	}
	afterGap, err := r.applyRead(true)
	return append(unconfirmed, afterGap...), err
}

// certainLength is how much of an extent is known to have been on all three replicas. An unconfirmed
// length that is called acknowledged may rest on an operator's order, and so none of it counts.
func certainLength(e stream.Extent) int64 {
	switch {
	case e.LogEnd > 0:
		return e.LogEnd
	case e.Sealed && !e.Unconfirmed:
		return e.Length
	case e.Sealed && e.Acknowledged >= e.Length:
		return 0
	}
	return e.Acknowledged
}

// insist repeats catchUp until it has read everything.
func (r *replay) insist(limit func(stream.Extent) int64) (applied [][]byte, err error) {
	for failures := 0; ; failures++ {
		records, unread, err := r.catchUp(limit)
		applied = append(applied, records...)
		if unread == nil || err != nil {
			return applied, err
		}
		if wait.Sleep(r.set.ctx, retryPause) != nil {
			return nil, context.Cause(r.set.ctx)
		}
		if failures%failuresPerWarning == 0 {
			r.set.client.config.Log.Warn("still reading the log", "set", r.set.owner.Set, "error", unread)
		}
	}
}
