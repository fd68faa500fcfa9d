package manager

import (
	"context"
	"slices"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// RaiseLeastVersion must come before anything that may make a range go back. If the range holds a catalog, its
// versions go back too, while caches and the minimum versions of other ranges do not. See partition.Tx.LeastVersion.
func (s *Service) RaiseLeastVersion(ctx context.Context) error {
	return s.RaiseLeastVersionWith(ctx, nil)
}

// RaiseLeastVersionWith stores what beside returns in the same change as the raise. That is called under the manager's lock, and may be nil.
func (s *Service) RaiseLeastVersionWith(ctx context.Context, beside func(before, after uint64) coordinator.Op) error {
	if m := s.leaderState.Holder(); m != nil {
		return m.raiseLeastVersion(ctx, beside)
	}
	return errNotLeading
}

// LeastVersion is partition.Tx.LeastVersion, as every range that this leader opens or orders has it. It is 0 once the term has ended.
func (s *Service) LeastVersion() (least uint64) {
	if m := s.leaderState.Holder(); m != nil {
		m.locked(func() { least = max(m.least, m.term.Epoch().RecoveryBase()) })
	}
	return least
}

// LeastVersionIn returns how far operators' orders had raised the least version, in a copy of the managers' state.
func LeastVersionIn(state coordinator.State) (uint64, error) {
	var latest settings
	err := state.Replay(func(op coordinator.Op) error {
		if op.Key != settingsKey {
			return nil
		}
		return decode(op.Key, op.Value, &latest)
	})
	return latest.LeastVersion, err
}

// raiseLeastVersion returns once every server that is not down refuses the versions so far, and no other can write.
func (m *Manager) raiseLeastVersion(ctx context.Context, beside func(before, after uint64) coordinator.Op) error {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	// There are only so many raises, so none is spent while it is plain that it cannot reach an owner.
	if err := m.awaitDepositions(ctx, func(s *server) bool { return !s.isDown() }); err != nil {
		return err
	}
	var least uint64
	minVersion := m.term.Epoch().RecoveryBase()
	nextMinVersion := minVersion + coordinator.RecoveryStride // A recovery goes on from there, and so must be ahead of every loss.
	m.locked(func() {
		before := max(m.settings.LeastVersion, minVersion)
		least = before + partition.LossStride
		if least >= nextMinVersion {
			return
		}
		m.settings.LeastVersion = least
		ops := []coordinator.Op{m.settings.put()}
		if beside != nil {
			ops = append(ops, beside(before, least))
		}
		m.term.Submit(ops...)
	})
	if least >= nextMinVersion {
		return rpc.Errorf(rpc.Invalid, "nothing has been given up, since no more losses can be accepted until the coordinators have been rebuilt or recovered")
	}
	err := m.term.Sync(ctx)
	if err == nil {
		m.locked(func() { m.least = max(m.least, least) })
		err = m.await(ctx, func() (bool, error) {
			return !slices.ContainsFunc(m.servers.all, func(s *server) bool { return !s.isDown() && s.least < least }), nil
		})
	}
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "nothing has been given up, since not every server could be told first: %v", err)
	}
	return m.awaitDepositions(ctx, func(s *server) bool { return s.least >= m.least })
}

// awaitDepositions is for the servers that count as down. One may be only cut off, along with its logs and some front-ends.
func (m *Manager) awaitDepositions(ctx context.Context, trusted func(*server) bool) error {
	var pending []*entry
	m.locked(func() { pending = slices.Clone(m.ranges.all) })
	err := m.await(ctx, func() (bool, error) {
		pending = slices.DeleteFunc(pending, func(r *entry) bool { return m.hasNoStrayOwner(r, trusted) })
		return len(pending) == 0, nil
	})
	if err != nil {
		const format = "nothing has been given up, since a server that does not answer may still be writing to range %d; " +
			"start a node that has its log, on an empty disk if its own is gone"
		return rpc.Errorf(rpc.Unavailable, format, pending[0].ID)
	}
	return nil
}

// hasNoStrayOwner reports whether only a trusted server can write to a range.
func (m *Manager) hasNoStrayOwner(r *entry, trusted func(*server) bool) bool {
	switch {
	case r.owner == nil || m.ranges.byID[r.ID] != r: // It was never served, or has been released.
		return true
	case !trusted(r.owner):
		return false
	}
	return r.state != 0 && r.state != partition.Opening || m.streams.HasDeposed(stream.Owner{Set: stream.SetID(r.ID), Epoch: r.Epoch})
}
