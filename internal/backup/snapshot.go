package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/backups"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const extentsPerCall = 4096

// pin keeps the cluster's extents until end is called. Nothing but progress depends on it: if it
// expires, and an extent goes before it has been copied, the backup fails.
func pin(ctx context.Context, leader rpc.Caller) (narrow func(), end func(), err error) {
	id := stream.PinID(rand.Uint64())
	step := func(ctx context.Context, step stream.PinStep) error {
		_, err := stream.Pin.Call(ctx, leader, stream.PinRequest{ID: id, Step: step})
		return err
	}
	if err := persist(ctx, func(ctx context.Context) error { return step(ctx, stream.BeginPin) }); err != nil {
		return nil, nil, err
	}
	renewal, cancel := context.WithCancel(ctx)
	narrowed := make(chan struct{})
	go func() {
		for range wait.Beats(renewal, stream.PinDuration/10) {
			if wait.Closed(narrowed) {
				_ = step(renewal, stream.NarrowPin)
			} else {
				_ = step(renewal, stream.RenewPin)
			}
		}
	}()
	return func() { close(narrowed) }, func() {
		cancel()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reachTimeout)
		defer cancel()
		_ = step(ctx, stream.EndPin) // If this is lost, the pin expires.
	}, nil
}

// piece is the part of a range's snapshot that the backup uses.
type piece struct {
	Bounds  keys.Interval     `cbor:"Bounds"`
	Root    []byte            `cbor:"Root"`
	Extents []stream.ExtentID `cbor:"Extents"`

	moves partition.Moves
}

// survey gathers snapshots until they cover the key space, while ranges split, merge and move.
type survey struct {
	endpoint *rpc.Endpoint
	leader   rpc.Caller

	mu       sync.Mutex
	gaps     []keys.Interval
	pieces   []piece
	extents  map[stream.ExtentID]stream.Extent
	unsealed bool // The last step found some.
	retaken  bool // A piece has lost an extent.

	mostPieces int         // That there have ever been.
	timeout    *time.Timer // Of the attempt.
}

func newSurvey(endpoint *rpc.Endpoint, leader rpc.Caller, gaps ...keys.Interval) *survey {
	return &survey{endpoint: endpoint, leader: leader, gaps: gaps, extents: map[stream.ExtentID]stream.Extent{}}
}

// take fills the gaps.
func (s *survey) take(ctx context.Context) error {
	s.mostPieces = len(s.pieces)
	err := s.persist(ctx, s.step)
	s.sort()
	return err
}

func (s *survey) sort() {
	slices.SortFunc(s.pieces, func(a, b piece) int { return bytes.Compare(a.Bounds.Start, b.Bounds.Start) })
}

// compacted tells which of the pieces' tables compaction has written.
func (s *survey) compacted() map[stream.ExtentID]bool {
	compacted := map[stream.ExtentID]bool{}
	for _, p := range s.pieces {
		tables, _ := backups.SnapshotTables(p.Root) // It was read when it was taken.
		for _, table := range tables {
			compacted[stream.ExtentID(table.ID)] = table.Compacted
		}
	}
	return compacted
}

// forget makes a gap of an interval.
func (s *survey) forget(gap keys.Interval) {
	var kept []piece
	for _, p := range s.pieces {
		for _, side := range []keys.Interval{{End: gap.Start}, {Start: gap.End}} {
			if rest := p.Bounds.Intersect(side); !rest.Empty() {
				kept = append(kept, piece{rest, p.Root, p.Extents, p.moves})
			}
		}
	}
	s.pieces, s.gaps = kept, append(s.gaps, gap)
}

// persist goes on for as long as more snapshots come, since a server takes its own one at a time.
func (s *survey) persist(ctx context.Context, step func(context.Context) error) error {
	for {
		before := s.mostPieces
		err := persist(ctx, func(context.Context) error { return s.attempt(ctx, step) })
		if err == nil || s.mostPieces == before || ctx.Err() != nil {
			return err
		}
	}
}

// attempt is not cut short while snapshots come. The servers would go on taking them for nobody, ahead of the next attempt's.
func (s *survey) attempt(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.timeout = time.AfterFunc(giveUpAfter/2, cancel)
	defer s.timeout.Stop()
	return step(ctx)
}

// add is called with s.mu held.
func (s *survey) add(p piece) {
	s.pieces = append(s.pieces, p)
	if len(s.pieces) > s.mostPieces {
		s.mostPieces = len(s.pieces)
		s.timeout.Reset(giveUpAfter / 2)
	}
}

// step fails until there is no gap, and every extent is sealed.
func (s *survey) step(ctx context.Context) error {
	if err := s.cover(ctx); err != nil {
		return err
	}
	return s.locate(ctx)
}

func (s *survey) rangeMap(ctx context.Context) (partition.Map[partition.RangeStatus], error) {
	status, err := partition.Status.Call(ctx, s.leader, rpc.None{})
	ranges := partition.Map[partition.RangeStatus](status.Ranges)
	if err == nil && !ranges.Covers() {
		err = errors.New("the cluster has no ranges yet")
	}
	return ranges, err
}

// cover fails until there is no gap.
func (s *survey) cover(ctx context.Context) error {
	ranges, err := s.rangeMap(ctx)
	if err != nil {
		return err
	}
	var asking errgroup.Group // All at once, since each owner spreads its own snapshots out.
	gaps := s.gaps
	s.gaps = nil
	for _, gap := range gaps {
		first, end := ranges.Overlapping(gap)
		for _, r := range ranges[first:end] {
			asking.Go(func() error { return s.snapshot(ctx, r.Range, gap.Intersect(r.Bounds)) })
		}
	}
	// A range may refer to a blob extent that another still writes, after a split or a copy.
	for i := 0; s.unsealed && i < len(ranges); i++ {
		asking.Go(func() error {
			_, _ = partition.SealBlobs.Call(ctx, ranges[i].Owner.Peer(s.endpoint), ranges[i].Assignment())
			return nil
		})
	}
	return asking.Wait()
}

func (s *survey) snapshot(ctx context.Context, r partition.Range, bounds keys.Interval) error {
	taken, err := partition.TakeSnapshot.Call(ctx, r.Owner.Peer(s.endpoint), r.Assignment())
	tables, tablesErr := backups.SnapshotTables(taken.Root)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || tablesErr != nil {
		s.gaps = append(s.gaps, bounds)
		return fmt.Errorf("range %d gives no snapshot: %v", r.ID, cmp.Or(err, tablesErr))
	}
	extents := taken.Blobs
	for _, table := range tables {
		extents = append(extents, stream.ExtentID(table.ID))
	}
	slices.Sort(extents)
	s.add(piece{bounds, taken.Root, slices.Compact(extents), taken.Moves})
	return nil
}

// locate learns the lengths of the pieces' extents. A pin does not keep one that was never extents, so
// a piece that lists such an extent may have to be taken again.
func (s *survey) locate(ctx context.Context) (err error) {
	var wanted []stream.ExtentID
	for _, p := range s.pieces {
		wanted = append(wanted, slices.DeleteFunc(slices.Clone(p.Extents), func(id stream.ExtentID) bool { return s.extents[id].Sealed })...)
	}
	for ids := range slices.Chunk(wanted, extentsPerCall) {
		found, err := stream.Locate.Call(ctx, s.leader, ids)
		if err != nil {
			return err
		}
		for _, id := range ids {
			delete(s.extents, id)
		}
		for _, e := range found {
			s.extents[e.ID] = e
		}
	}
	s.unsealed = false
	s.pieces = slices.DeleteFunc(s.pieces, func(p piece) bool {
		for _, id := range p.Extents {
			if e, exists := s.extents[id]; !exists {
				s.retaken, s.gaps, err = true, append(s.gaps, p.Bounds), fmt.Errorf("extent %d has gone", id)
				return true
			} else if !e.Sealed {
				s.unsealed, err = true, fmt.Errorf("extent %d has not been sealed", id)
			}
		}
		return false
	})
	return err
}
