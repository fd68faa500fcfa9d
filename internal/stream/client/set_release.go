package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// spareTableLife is how long a release may take to follow PrepareRelease.
const spareTableLife = 30 * time.Second

const successorWait, successorPoll = 10 * time.Second, 10 * time.Millisecond

// PrepareRelease allocates the extents for so many tables while the owner still serves, so
// that its last flush needs no manager. If it gets fewer, that flush allocates the rest.
func (s *Set) PrepareRelease(ctx context.Context, tables int) {
	var allocating sync.WaitGroup
	for range tables {
		allocating.Go(func() {
			if extent, err := s.allocate(ctx, stream.AllocateRequest{Kind: stream.Rows}); err == nil {
				s.keepSpareTable(extent)
			}
		})
	}
	allocating.Wait()
}

func (s *Set) keepSpareTable(extent *location) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spareTables = append(s.spareTables, extent)
	lapse := time.AfterFunc(spareTableLife, func() {
		if s.takeSpareTable(func(spare *location) bool { return spare == extent }) != nil {
			s.Drop(extent.id())
		}
	})
	context.AfterFunc(s.ctx, func() { lapse.Stop() })
}

func (s *Set) takeSpareTable(wanted func(*location) bool) (spare *location) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.spareTables, wanted); i >= 0 {
		spare = s.spareTables[i]
		s.spareTables = slices.Delete(s.spareTables, i, i+1)
	}
	return spare
}

// allocateTable keeps the spare extents for the release.
func (s *Set) allocateTable(ctx context.Context) (*location, error) {
	now := s.client.uptime()
	isFit := func(spare *location) bool {
		return s.releasing.Load() && (spare.tolerated || spare.suspectUntil() <= now+passingEjection)
	}
	if spare := s.takeSpareTable(isFit); spare != nil {
		return spare, nil
	}
	return s.allocate(ctx, stream.AllocateRequest{Kind: stream.Rows})
}

// ExpectSuccessor has the owner go on serving for a while if the manager refuses it, since its successor may
// have been recorded and be about to ask it to yield. Until then its calls to the manager hang.
func (s *Set) ExpectSuccessor() { s.successorUntil.Store(int64(s.client.uptime() + successorWait)) }

func (s *Set) awaitsSuccessor() bool {
	return !s.releasing.Load() && s.client.uptime() < time.Duration(s.successorUntil.Load())
}

// BeginRelease says that the owner has stopped serving. From then on seals and drops wait for its last commit.
func (s *Set) BeginRelease() { s.releasing.Store(true) }

// HandBack ends the set, whose log and BlobWriter must have been closed. It returns a last commit, for another to
// deliver, of a root that covers the whole log. If that is lost, the next owner fences the log and replays it.
func (s *Set) HandBack(root []byte, drop []stream.ExtentID) (last stream.CommitRequest, err error) {
	defer s.end(rpc.Errorf(rpc.NotOwner, "set %d was released", s.owner.Set))
	if err := s.turn.Acquire(s.ctx); err != nil {
		return last, err
	}
	defer s.turn.Release()
	err = s.commitBy(stream.CommitRequest{Root: root, Drop: drop, Release: true}, func(request stream.CommitRequest) error {
		last = request
		return nil
	})
	return last, err
}

// Succeed is Adopt for a state in which the last owner still had extents open, and has since yielded with that commit.
// It returns nil if the commit does not close them all.
//
// The set serves at once, and makes the commit as its own. That may be lost. The last owner had no record that
// was not durable, so whatever lengths a later fence chooses, the extents hold the same records.
func (c *Client) Succeed(ctx context.Context, owner stream.Owner, state stream.SetState, last stream.CommitRequest) *Set {
	var closed []stream.Extent
	for _, e := range state.Extents {
		if slices.Contains(last.Drop, e.ID) {
			continue
		}
		if !e.Sealed && e.ID != state.FirstLog {
			i := slices.IndexFunc(last.Seal, func(seal stream.Seal) bool { return seal.Extent == e.ID })
			if i < 0 {
				return nil
			}
			e.Sealed, e.Length = true, last.Seal[i].Length
		}
		closed = append(closed, e)
	}
	s := c.newSet(ctx, owner)
	state.Extents, state.ReadersKnown, s.seals, s.drops = closed, last.KeepsAll, last.Seal, last.Drop
	for _, kept := range last.Keep { // The manager has not had these.
		s.keptUntil[kept.Extent] = c.uptime() + kept.For
	}
	s.begin(state)
	s.commitWanted.Notify()
	return s
}
