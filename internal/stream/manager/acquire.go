package manager

import (
	"cmp"
	"context"
	"slices"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// acquire is a takeover: it raises the epoch, and then fences and seals whatever
// the old owner could still write to.
func (m *Manager) acquire(ctx context.Context, owner stream.Owner) (stream.SetState, error) {
	f, err := m.depose(ctx, owner)
	if err != nil {
		return stream.SetState{}, err
	}
	return m.stateFor(ctx, m.decide, owner, f, m.sealFenced(ctx, f))
}

// beginAcquire lets the new owner replay what was acknowledged while the leases run out.
func (m *Manager) beginAcquire(ctx context.Context, owner stream.Owner) (stream.SetState, error) {
	f, err := m.depose(ctx, owner)
	if err != nil {
		return stream.SetState{}, err
	}
	switch {
	case len(f.extents) == 0: // As after a move or a split.
		return m.stateFor(ctx, m.consult, owner, f, nil)
	case time.Until(f.leasesEnd()) <= 0:
		return m.stateFor(ctx, m.decide, owner, f, m.sealFenced(ctx, f))
	}
	state, err := m.stateFor(ctx, m.consult, owner, f, nil)
	state.Provisional = true
	for i, e := range state.Extents {
		if heard := f.evidence[e.ID]; heard != nil && !e.Sealed {
			state.Extents[i].Acknowledged = heard.acknowledged()
		}
	}
	return state, err
}

// depose raises the epoch, unless that has been done, and fences the extents that earlier owners have open.
//
// The fences do not wait for the new epoch to be durable. A fence alone changes no record, and costs an
// owner that stays no more than a failed replica does. Seals and answers follow the epoch into etcd.
func (m *Manager) depose(ctx context.Context, owner stream.Owner) (*fencing, error) {
	var open []stream.Extent
	var err error
	m.locked(func() {
		var s *set
		if s, err = m.passTo(owner); err == nil {
			open = describeAll(slices.DeleteFunc(s.writing(), s.allocatedInEpoch))
		}
	})
	if err != nil {
		return nil, cmp.Or(m.term.Sync(ctx), err)
	}
	return m.fence(ctx, open), nil
}

// passTo makes owner's epoch the set's latest, if it is newer.
func (m *Manager) passTo(owner stream.Owner) (*set, error) {
	if s := m.sets[owner.Set]; s != nil && owner.Epoch > s.epoch && !m.isFromBeforeRecovery(owner) {
		if m.mayHaveForgottenOwner(s) {
			return nil, rpc.Errorf(rpc.Unavailable, "the writers from before the coordinators' recovery are still being fenced")
		}
		m.raise(s, owner.Epoch)
	}
	return m.owned(owner)
}

// stateFor answers a takeover. That it has been overtaken matters more than any failure to seal.
//
// An answer that tells of seals must go through decide. The owner, which may have allocated its log by now,
// uses again the numbers of any records that a seal left out. If a rebuild forgot that seal and chose a
// longer one, those records would be replayed in place of acknowledged ones.
func (m *Manager) stateFor(
	ctx context.Context, durably func(context.Context, func() error) error, owner stream.Owner, f *fencing, sealErr error,
) (state stream.SetState, err error) {
	err = durably(ctx, func() error {
		s, err := m.owned(owner)
		if err == nil && sealErr == nil {
			state = stream.SetState{Roots: s.roots, Extents: describeAll(s.extents), Silent: silentHolders(s.extents, f)}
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

func (m *Manager) preview(_ context.Context, id stream.SetID) (stream.SetState, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.sets[id]
	if s == nil {
		return stream.SetState{}, rpc.Errorf(rpc.NotFound, "set %d does not exist", id)
	}
	return stream.SetState{Roots: s.roots, Extents: describeAll(s.extents)}, nil
}

func (m *Manager) confirm(ctx context.Context, owner stream.Owner) (rpc.None, error) {
	return rpc.None{}, m.consult(ctx, func() error {
		_, err := m.owned(owner)
		return err
	})
}

func silentHolders(extents []*extent, f *fencing) []string {
	ids := f.silent()
	for _, e := range extents {
		for _, n := range e.nodes {
			if n.state != liveness.Up && !slices.Contains(ids, n.ID) {
				ids = append(ids, n.ID)
			}
		}
	}
	return ids
}
