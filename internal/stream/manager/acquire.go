package manager

import (
	"cmp"
	"context"
	"slices"

	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// acquire is a takeover: it raises the epoch, and then fences and seals whatever
// the old owner could still write to.
func (m *Manager) acquire(ctx context.Context, owner stream.Owner) (state stream.SetState, err error) {
	var open []stream.Extent
	err = m.decide(ctx, func() error {
		if s := m.sets[owner.Set]; s != nil && owner.Epoch > s.epoch && !m.isFromBeforeRecovery(owner) {
			if m.mayHaveForgottenOwner(s) {
				return rpc.Errorf(rpc.Unavailable, "the writers from before the coordinators' recovery are still being fenced")
			}
			m.raise(s, owner.Epoch)
		}
		s, err := m.owned(owner)
		if err == nil {
			open = describeAll(s.writing())
		}
		return err
	})
	if err != nil {
		return state, err
	}
	// The new epoch is durable, so the old owner can add no extent to these.
	sealErr := m.fenceAndSeal(ctx, open)
	err = m.decide(ctx, func() error {
		s, err := m.owned(owner)
		if err == nil && sealErr == nil {
			state = stream.SetState{Roots: s.roots, Extents: describeAll(s.extents), Silent: silentHolders(s.extents)}
		}
		return cmp.Or(err, sealErr)
	})
	return state, err
}

// raise begins an epoch. Open tables are dropped rather than sealed: no root
// names one, and so it must not hold up a takeover.
func (m *Manager) raise(s *set, epoch stream.Epoch) {
	s.epoch, s.sequence, s.released, s.allocations = epoch, 0, false, nil
	c := change{set: s}
	m.drop(&c, func(e *extent) bool { return e.kind == stream.Rows && !e.sealed })
	m.submit(c)
}

func (m *Manager) confirm(ctx context.Context, owner stream.Owner) (rpc.None, error) {
	return rpc.None{}, m.decide(ctx, func() error {
		_, err := m.owned(owner)
		return err
	})
}

func silentHolders(extents []*extent) (ids []string) {
	for _, e := range extents {
		for _, n := range e.nodes {
			if n.state != liveness.Up && !slices.Contains(ids, n.ID) {
				ids = append(ids, n.ID)
			}
		}
	}
	return ids
}
