package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

// holdTimeout leaves time to reach the manager by another way before the next renewal.
const holdTimeout = 700 * time.Millisecond

// hold is what this process's readers have of one extent.
type hold struct {
	readers int
	dropped bool // Its location is kept only for those readers. See forgetUnlisted.
}

type holds map[stream.ExtentID]hold

// forgetOnRelease has an extent's location forgotten when its last reader ends, unless a set lists it then. It reports false if there is no reader.
func (hs holds) forgetOnRelease(id stream.ExtentID) bool {
	h, held := hs[id]
	if held {
		h.dropped = true
		hs[id] = h
	}
	return held
}

// PinForReading keeps blob extents from deletion while they are being read, until release is called or ctx
// ends. A set must have kept them for the caller, by KeepForReader, less than stream.HoldDuration ago.
func (c *Client) PinForReading(ctx context.Context, extents []stream.ExtentID) (release func()) {
	c.countReaders(extents, 1)
	end := func() {
		if dropped := c.countReaders(extents, -1); len(dropped) > 0 {
			c.forgetUnlisted(dropped)
		}
	}
	stop := context.AfterFunc(ctx, end)
	return func() {
		if stop() {
			end()
		}
	}
}

// countReaders returns the extents that were dropped while they were held, and are now held no more.
func (c *Client) countReaders(extents []stream.ExtentID, by int) (dropped []stream.ExtentID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range extents {
		h := c.held[id]
		h.readers += by
		if h.readers > 0 {
			c.held[id] = h
			continue
		}
		delete(c.held, id)
		if h.dropped {
			dropped = append(dropped, id)
		}
	}
	return dropped
}

// renewHolds tells the manager what is held, again and again until ctx ends.
func (c *Client) renewHolds(ctx context.Context) {
	for range wait.Ticks(ctx, maintenanceInterval) {
		c.mu.Lock()
		held := slices.Collect(maps.Keys(c.held))
		c.mu.Unlock()
		if len(held) == 0 {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, holdTimeout)
		_, err := stream.Hold.Call(attempt, c.config.Leader, held)
		cancel()
		if err != nil {
			c.relayHolds(held)
		}
	}
}

// relayHolds asks the nodes of one of the extents to pass the holds on to the manager. A reader
// that is making progress can reach those. If they fail too, the next renewal tries again.
func (c *Client) relayHolds(held []stream.ExtentID) {
	for _, id := range held {
		if l := c.locations.get(id); l != nil {
			for _, replica := range l.someHolders() {
				stream.RelayHold.Send(replica.peer, held, func(error) {})
			}
			return
		}
	}
}

// KeepForReader makes the extents of spans last for stream.HoldDuration from now, even if the set drops them,
// so that whoever is told of them may stall before its first PinForReading. It reports whether the set still lists them all.
// One that has been yielded or released lists none.
//
// Nothing is sent until such an extent is dropped or the set is handed back, and the commit that does so says how much of the time is left.
func (s *Set) KeepForReader(spans []stream.Span) (listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	listed, until := true, s.client.uptime()+stream.HoldDuration
	for i, span := range spans {
		if i > 0 && span.Extent == spans[i-1].Extent {
			continue
		}
		if _, ok := s.listed[span.Extent]; ok && !s.keptAll {
			s.keptUntil[span.Extent] = until
		} else {
			listed = false
		}
	}
	return listed
}

// Drops rises whenever Drop unlists an extent.
func (s *Set) Drops() uint64 { return s.dropCount.Load() }

// keepAllLocked puts every note in the set's last commit, so that the next owner need not assume the worst.
func (s *Set) keepAllLocked(last *stream.CommitRequest) {
	s.keptAll = true
	last.Keep, last.KeepsAll = s.keptLocked(slices.Sorted(maps.Keys(s.keptUntil))), true
}

func (s *Set) keptLocked(ids []stream.ExtentID) (kept []stream.Kept) {
	now := s.client.uptime()
	for _, id := range ids {
		if until := s.keptUntil[id]; until > now {
			kept = append(kept, stream.Kept{Extent: id, For: until - now})
		}
	}
	return kept
}
