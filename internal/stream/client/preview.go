package client

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"strake/internal/stream"
)

// Preview is a look at a set that another still owns, by a process that may soon have to take it over.
// It disturbs nothing and proves nothing. Set.Resume says whether what it replayed can be built on.
type Preview struct {
	Roots [][]byte

	set    *Set // Never acquired: it only describes the extents to a replay.
	replay *replay
}

// Preview returns the set as the owner-to-be would find it now. It can be replayed until ctx ends.
// It asks the manager for the state, unless that has been sent.
func (c *Client) Preview(ctx context.Context, owner stream.Owner, share Share, state *stream.SetState) (*Preview, error) {
	if state == nil {
		asked, err := askManager(ctx, c, stream.Preview, owner.Set)
		if err != nil {
			return nil, err
		}
		state = &asked
	}
	c.Learn(state.Extents)
	var asking sync.WaitGroup
	for i, e := range state.Extents {
		if e.Kind == stream.Log && !e.Sealed {
			asking.Go(func() { state.Extents[i].Acknowledged = c.acknowledged(ctx, e) })
		}
	}
	asking.Wait()
	s := &Set{Share: share, client: c, owner: owner, ctx: ctx, listed: map[stream.ExtentID]stream.Extent{}, sifting: sifting{shared: state.SharedLog}}
	for _, e := range state.Extents {
		s.listed[e.ID] = e
	}
	return &Preview{Roots: state.Roots, set: s}, nil
}

// acknowledged is how much of an open extent is on all three replicas, by the first of them to answer.
func (c *Client) acknowledged(ctx context.Context, e stream.Extent) int64 {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan int64, len(e.Replicas))
	for _, replica := range e.Replicas {
		go func() {
			length, err := stream.Acknowledged.Call(ctx, replica.Peer(c.config.Endpoint), e.ID)
			if err != nil {
				length = -1
			}
			answers <- length
		}()
	}
	for range e.Replicas {
		if length := <-answers; length >= 0 {
			return length
		}
	}
	return 0
}

// Replay applies the acknowledged records that follow the given one, as far as it can read them. It
// fails only if the log is corrupt or apply fails, and the preview is then of no use.
func (p *Preview) Replay(after uint64, apply func(record []byte) error) error {
	p.replay = newReplay(p.set, after, apply)
	_, _, err := p.replay.catchUp(certainLength)
	return err
}

// Resume has ReplayLog go on where the preview's replay ended, and reports whether it can. That takes
// the same roots, and a log of which the takeover's own replay would have read all that the preview did.
func (s *Set) Resume(p *Preview, roots [][]byte) bool {
	if !slices.EqualFunc(p.Roots, roots, bytes.Equal) {
		return false
	}
	for _, read := range p.replay.extents {
		if read.offset > certainLength(s.describe(read.id)) {
			return false
		}
	}
	s.previewed = p.replay.extents
	s.replayedStored.Store(p.set.replayedStored.Load())
	return true
}
