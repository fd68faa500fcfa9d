package server

import (
	"context"
	"time"

	"strake/internal/partition/server/rangetime"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// checkpointTimeout is how long a timeStore waits for the checkpoint record before it tries the log too.
	checkpointTimeout = 200 * time.Millisecond
	maxStoreWait      = 2 * time.Second
)

var errTimeNotStored = rpc.Errorf(rpc.Unavailable, "the answer depends on a time that the range cannot store")

// timeStore records a range's time where its next owner will find it.
//
// The next owner's clock may be behind this one's, and it knows only the times that are in the checkpoint record
// and the log. So an answer that takes a moment to have passed waits until one of those has a time as late. Often
// a write has seen to that. Otherwise the checkpoint record is tried first, since it needs no third rack and a
// log record that is stuck holds up flushes. The log, which needs no coordinators, is tried second.
type timeStore struct {
	clock *rangetime.Clock
	turn  wait.Slots // One store runs at a time.

	// commitCheckpoint commits a checkpoint record with the clock's high-water mark. It returns
	// only once the metadata mirror has the record, since a rebuild would otherwise forget it.
	commitCheckpoint func(context.Context) error

	// appendTime logs the clock's high-water mark. The channel reports the outcome, and is nil if nothing could be logged.
	appendTime func() <-chan error
}

func newTimeStore(clock *rangetime.Clock, commitCheckpoint func(context.Context) error, appendTime func() <-chan error) *timeStore {
	return &timeStore{clock: clock, turn: wait.NewSlots(1), commitCheckpoint: commitCheckpoint, appendTime: appendTime}
}

// store reports whether the moment was stored within maxStoreWait.
func (s *timeStore) store(ctx context.Context, moment rangetime.Ticks) bool {
	ctx, cancel := context.WithTimeout(ctx, maxStoreWait)
	defer cancel()
	if s.turn.Acquire(ctx) == nil {
		_ = s.storePresent(ctx, moment)
		s.turn.Release()
	}
	return s.clock.HasStored(moment)
}

// storePresent stores the present and not just the moment, which also does for every other lease that is over by now.
func (s *timeStore) storePresent(ctx context.Context, moment rangetime.Ticks) error {
	if s.clock.HasStored(moment) {
		return nil
	}
	s.clock.Advance(max(moment, s.clock.Now()))
	committed := make(chan error, 1)
	go func() { committed <- s.storeInCheckpoint(ctx) }()
	var logged <-chan error
	for timeout := time.After(checkpointTimeout); !s.clock.HasStored(moment); {
		select {
		case <-committed:
		case <-logged:
		case <-timeout:
			logged = s.appendTime()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *timeStore) storeInCheckpoint(ctx context.Context) error {
	at := s.clock.LastWritten()
	if err := s.commitCheckpoint(ctx); err != nil {
		return err
	}
	s.clock.NoteStored(at)
	return nil
}

// answerOnceStored answers a job that depends on a moment which no next owner would know of yet.
func (j *job) answerOnceStored() {
	r := j.r
	switch {
	case r.timeStore.store(r.maintenance.Ctx, j.dependsOn):
		j.answerIfOwner()
	case r.maintenance.Ctx.Err() != nil:
		j.fail(r.life.notOwner())
	default:
		j.fail(errTimeNotStored)
	}
}
