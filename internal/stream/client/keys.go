package client

import (
	"context"
	"slices"

	"strake/internal/base"
	"strake/internal/stream"
)

// Encrypted reports whether every extent of the cluster was lately encrypted.
func (c *Client) Encrypted() bool { return c.encrypted.Load() }

// Outdate has Log.Roll and BlobWriter.Roll also replace the unused extents that have an earlier data key, or none.
func (s *Set) Outdate(below stream.KeyNumber) { base.Raise(&s.wantedKey, uint64(below)) }

// IsOutdated goes by the latest call of Outdate.
func (s *Set) IsOutdated(e stream.Extent) bool { return uint64(e.KeyNumber) < s.wantedKey.Load() }

// HasOutdated reports whether the set lists such an extent of that kind.
func (s *Set) HasOutdated(kind stream.Kind) bool {
	return slices.ContainsFunc(s.Extents(kind), s.IsOutdated)
}

// DropOutdatedStrays drops the outdated extents that were allocated for this owner without its hearing of them.
// It does nothing while an answer may yet come.
func (s *Set) DropOutdatedStrays(ctx context.Context) error {
	if err := s.turn.Acquire(ctx); err != nil { // So that no link is under way.
		return err
	}
	defer s.turn.Release()
	state, err := askManager(ctx, s.client, stream.Preview, s.owner.Set)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || s.allocating > 0 || s.awaitsSuccessor() {
		return err
	}
	for _, e := range state.Extents {
		if _, known := s.listed[e.ID]; !known && e.Length == 0 && s.IsOutdated(e) && !slices.Contains(s.drops, e.ID) {
			s.client.config.Log.Info("dropping an extent whose allocation was never answered", "set", s.owner.Set, "extent", e.ID)
			s.drops = append(s.drops, e.ID)
			s.commitWanted.Notify()
		}
	}
	return nil
}
