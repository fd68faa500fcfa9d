package manager

import (
	"cmp"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// set is the streams of one owner.
type set struct {
	id       stream.SetID
	epoch    stream.Epoch
	sequence uint64 // The number of the epoch's last commit.
	released bool   // The epoch is over. So it is for a new set, at epoch 0.
	roots    [][]byte
	extents  []*extent // In order of ID.

	allocations []*allocation // The epoch's latest allocations, for the requests that are repeated.

	bare              bool // The epoch began in this term, and its owner has been given no extent.
	unmirroredAnswers int  // How many answers have told of seals which the mirror may lack.

	// These are not recorded. A new term has forgotten what was to be kept, and takes the readers to be unknown.
	keptAll      bool // The epoch's last commit had KeepsAll, or that of each set that this one was made from.
	readersKnown bool // The last commit of the epoch before had KeepsAll.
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

// describe gives what the set holds, to itself or to a set that is to be made from it.
func (s *set) describe(reader stream.SetID) stream.SetState {
	state := stream.SetState{Roots: s.roots, Extents: describeAll(s.extents)}
	for _, e := range s.extents {
		if e.kind == stream.Log && e.writer != reader {
			state.SharedLog = append(state.SharedLog, e.id)
		}
	}
	return state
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

// allocatedInEpoch reports whether the present owner is known to have allocated e. A new term does not know.
func (s *set) allocatedInEpoch(e *extent) bool {
	return slices.ContainsFunc(s.allocations, func(a *allocation) bool { return a.extent == e })
}

// setAtEpoch finds the set of an owner whose epoch is its latest, even if released.
func (m *Manager) setAtEpoch(owner stream.Owner) (*set, error) {
	s := m.meta.sets[owner.Set]
	switch {
	case s == nil:
		return nil, rpc.Errorf(rpc.Fenced, "set %d does not exist", owner.Set)
	case m.isFromBeforeRecovery(owner):
		return nil, rpc.Errorf(rpc.Fenced, "epoch %d of set %d is from before the coordinators' recovery", owner.Epoch, s.id)
	case owner.Epoch < s.epoch:
		return nil, rpc.Errorf(rpc.Fenced, "set %d has passed from epoch %d to %d", s.id, owner.Epoch, s.epoch)
	case owner.Epoch > s.epoch:
		return nil, rpc.Errorf(rpc.Stale, "set %d has not been acquired at epoch %d", s.id, owner.Epoch)
	}
	return s, nil
}

// owned finds the set of an owner whose epoch is still running.
func (m *Manager) owned(owner stream.Owner) (*set, error) {
	s, err := m.setAtEpoch(owner)
	if err == nil && s.released {
		return nil, rpc.Errorf(rpc.Fenced, "set %d was released at epoch %d", s.id, s.epoch)
	}
	return s, err
}

// list adds an extent to a set, and reports whether it was new there.
func (s *set) list(e *extent) bool {
	i, listed := len(s.extents), false
	if i > 0 && s.extents[i-1].id >= e.id { // Most are the newest, and a search would miss the cache at each step.
		i, listed = s.find(e.id)
	}
	if !listed {
		s.extents = slices.Insert(s.extents, i, e)
		e.listings++
	}
	return !listed
}
