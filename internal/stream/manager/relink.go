package manager

import (
	"slices"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// maxMergedBytes leaves space to spare in the one reply that gives an owner its roots and extents.
const maxMergedBytes = rpc.MaxBodyBytes / 2

// Relink retires the sets in from, each of which must be released at exactly
// that epoch, and makes the sets in to, each with all their extents and roots,
// at epoch 0. The change is submitted together with also, and is durable after
// the term's next Sync. Relink does not block. A set's ID must never be reused.
func (m *Manager) Relink(from []stream.Owner, to []stream.SetID, also ...coordinator.Op) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	ops, err := m.relinkOps(from, to)
	if err == nil {
		m.term.Submit(slices.Concat(also, ops)...)
	}
	return err
}

// releaseWithLog ends the epoch of an owner whose last commit has sealed all that it wrote. What is still open was
// allocated too late to be used, or is a table that no root names. Its caller must submit the ops.
func (m *Manager) releaseWithLog(owner stream.Owner) []coordinator.Op {
	s, err := m.owned(owner)
	if err != nil {
		return nil
	}
	c := change{set: s}
	s.released = true
	m.drop(&c, func(e *extent) bool { return !e.sealed && s.wrote(e) })
	return c.ops()
}

// relinkOps relinks in memory. Its caller must submit the ops before it lets go of the lock.
func (m *Manager) relinkOps(from []stream.Owner, to []stream.SetID) (ops []coordinator.Op, err error) {
	sources, err := m.checkRelink(from, to)
	if err != nil {
		return nil, err
	}
	var roots [][]byte
	var extents []*extent
	keptAll := true
	for _, s := range sources {
		keptAll = keptAll && s.keptAll
		roots, extents = append(roots, s.roots...), append(extents, s.extents...)
		ops = append(ops, s.deletionOps()...)
		delete(m.meta.sets, s.id)
	}
	for _, e := range extents {
		e.listings--
	}
	sortExtents(extents)
	extents = slices.Compact(extents)
	for _, e := range extents {
		e.listings += int32(len(to))
		if e.listings == 0 {
			m.collector.condemn(e)
			ops = append(ops, e.op())
		}
	}
	for _, id := range to {
		s := &set{id: id, released: true, keptAll: keptAll, roots: roots, extents: slices.Clone(extents)}
		m.meta.sets[id] = s
		ops = append(ops, s.op(), s.rootsOp(), s.linksOp())
	}
	return ops, nil
}

func (m *Manager) checkRelink(from []stream.Owner, to []stream.SetID) (sources []*set, err error) {
	for _, owner := range from {
		s, err := m.setAtEpoch(owner)
		switch {
		case err != nil:
			return nil, err
		case !s.released:
			return nil, rpc.Errorf(rpc.Stale, "set %d has not been released at epoch %d", s.id, s.epoch)
		case slices.Contains(sources, s):
			return nil, rpc.Errorf(rpc.Invalid, "set %d is named twice", s.id)
		case len(from) > 1 && slices.ContainsFunc(s.extents, func(e *extent) bool { return e.kind == stream.Log }):
			return nil, rpc.Errorf(rpc.Invalid, "set %d has a log, and two logs cannot be joined", s.id)
		}
		sources = append(sources, s)
	}
	if len(sources) > 1 && listedBytes(sources) > maxMergedBytes {
		return nil, rpc.Errorf(rpc.Invalid, "together they have more tables than one range can list")
	}
	for i, id := range to {
		if m.meta.sets[id] != nil || slices.Contains(to[:i], id) {
			return nil, rpc.Errorf(rpc.Invalid, "set %d exists already", id)
		}
	}
	return sources, nil
}

// listedBytes is about what the sets' roots and tables take of such a reply.
func listedBytes(sets []*set) (total int) {
	const perTable = 200
	for _, s := range sets {
		for _, root := range s.roots {
			total += len(root)
		}
		for _, e := range s.extents {
			if e.kind == stream.Rows {
				total += perTable
			}
		}
	}
	return total
}
