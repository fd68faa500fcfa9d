package manager

import (
	"cmp"
	"context"
	"slices"

	"strake/internal/coordinator"
	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// set is the streams of one owner.
type set struct {
	id       stream.SetID
	epoch    stream.Epoch
	sequence uint64 // Of the epoch's last commit.
	released bool   // The epoch is over. So it is for a new set, at epoch 0.
	roots    [][]byte
	extents  []*extent // In order of ID.

	allocations []*allocation // The epoch's latest, for those that are repeated.
}

// wrote reports whether the set lists e as its writer, rather than by a link.
func (s *set) wrote(e *extent) bool { return e.writer == s.id && e.writerLists }

func (s *set) find(id stream.ExtentID) (int, bool) {
	return slices.BinarySearchFunc(s.extents, id, func(e *extent, id stream.ExtentID) int { return cmp.Compare(e.id, id) })
}

func (s *set) lists(e *extent) bool {
	_, found := s.find(e.id)
	return found
}

// writing lists the open extents that the set writes.
func (s *set) writing() (open []*extent) {
	for _, e := range s.extents {
		if !e.sealed && s.wrote(e) {
			open = append(open, e)
		}
	}
	return open
}

// claimed finds the set of an owner whose epoch is its latest, even if released.
func (m *Manager) claimed(owner stream.Owner) (*set, error) {
	s := m.sets[owner.Set]
	switch {
	case s == nil:
		return nil, rpc.Errorf(rpc.Fenced, "set %d does not exist", owner.Set)
	case owner.Epoch < s.epoch:
		return nil, rpc.Errorf(rpc.Fenced, "set %d has passed from epoch %d to %d", s.id, owner.Epoch, s.epoch)
	case owner.Epoch > s.epoch:
		return nil, rpc.Errorf(rpc.Stale, "set %d has not been acquired at epoch %d", s.id, owner.Epoch)
	}
	return s, nil
}

// owned finds the set of an owner whose epoch is still running.
func (m *Manager) owned(owner stream.Owner) (*set, error) {
	s, err := m.claimed(owner)
	if err == nil && s.released {
		return nil, rpc.Errorf(rpc.Fenced, "set %d was released at epoch %d", s.id, s.epoch)
	}
	return s, err
}

func (m *Manager) confirm(ctx context.Context, owner stream.Owner) (rpc.None, error) {
	return rpc.None{}, m.decide(ctx, func() error {
		_, err := m.owned(owner)
		return err
	})
}

func (m *Manager) acquire(ctx context.Context, owner stream.Owner) (state stream.SetState, err error) {
	var open []stream.Extent
	err = m.decide(ctx, func() error {
		if s := m.sets[owner.Set]; s != nil && owner.Epoch > s.epoch {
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

func describeAll(extents []*extent) []stream.Extent {
	described := make([]stream.Extent, len(extents))
	for i, e := range extents {
		described[i] = e.describe()
	}
	return described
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

// list adds an extent to a set, and reports whether it was new there.
func (m *Manager) list(s *set, e *extent) bool {
	i, listed := s.find(e.id)
	if !listed {
		s.extents = slices.Insert(s.extents, i, e)
		e.listings++
		delete(m.collectAt, e)
	}
	return !listed
}

// Relink retires the sets in from, each of which must be released at exactly
// that epoch, and makes the sets in to, each with all their extents and roots,
// at epoch 0. The change is submitted together with also, and is durable after
// the term's next Sync. Relink does not block. A set's ID must never be reused.
func (m *Manager) Relink(from []stream.Owner, to []stream.SetID, also ...coordinator.Op) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	sources, err := m.checkRelink(from, to)
	if err != nil {
		return err
	}
	ops := slices.Clone(also)
	var roots [][]byte
	var extents []*extent
	for _, s := range sources {
		roots, extents = append(roots, s.roots...), append(extents, s.extents...)
		ops = append(ops, s.deletionOps()...)
		delete(m.sets, s.id)
	}
	for _, e := range extents {
		e.listings--
	}
	sortExtents(extents)
	extents = slices.Compact(extents)
	for _, e := range extents {
		e.listings += int32(len(to))
		if e.listings == 0 {
			m.condemn(e)
		}
	}
	for _, id := range to {
		s := &set{id: id, released: true, roots: roots, extents: slices.Clone(extents)}
		m.sets[id] = s
		ops = append(ops, s.op(), s.rootsOp(), s.linksOp())
	}
	m.term.Submit(ops...)
	return nil
}

func (m *Manager) checkRelink(from []stream.Owner, to []stream.SetID) (sources []*set, err error) {
	for _, owner := range from {
		s, err := m.claimed(owner)
		switch {
		case err != nil:
			return nil, err
		case !s.released:
			return nil, rpc.Errorf(rpc.Stale, "set %d has not been released at epoch %d", s.id, s.epoch)
		case slices.Contains(sources, s):
			return nil, rpc.Errorf(rpc.Invalid, "set %d is named twice", s.id)
		}
		sources = append(sources, s)
	}
	for i, id := range to {
		if m.sets[id] != nil || slices.Contains(to[:i], id) {
			return nil, rpc.Errorf(rpc.Invalid, "set %d exists already", id)
		}
	}
	return sources, nil
}
