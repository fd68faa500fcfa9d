package extent

import (
	"cmp"
	"slices"

	"strake/internal/admission"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// obeyLocked refuses a manager that another has superseded.
func (s *store) obeyLocked(manager coordinator.Epoch) error {
	if manager < s.table.manager {
		return rpc.Errorf(rpc.Fenced, "the stream manager of epoch %d was superseded by epoch %d", manager, s.table.manager)
	}
	if manager.Rivals(s.table.manager) {
		return rpc.Errorf(rpc.Fenced, "the stream managers of epochs %d and %d follow different recoveries", manager, s.table.manager)
	}
	if manager > s.table.manager {
		s.copier.cancelAllLocked() // The new manager would never hear of them.
	}
	if manager > s.table.ownManagerLocked() {
		s.table.manager, s.table.inherited = manager, false
		s.table.staleNotes[managerNote] = true
	}
	return nil
}

// inherit has a disk refuse the managers that another of its node does.
func (s *store) inherit(manager coordinator.Epoch) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	isNew := s.table.ownManagerLocked() == 0
	_ = s.obeyLocked(manager) // It keeps the highest.
	s.table.inherited = isNew
}

// isNew reports whether the disk has been empty since a manager last addressed its node.
func (s *store) isNew() bool {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	return s.table.ownManagerLocked() == 0
}

func (s *store) obey(manager coordinator.Epoch) error {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	return s.obeyLocked(manager)
}

func (s *store) managerEpoch() coordinator.Epoch {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	return s.table.manager
}

// create makes a replica, unless the store has it. It is durable once the store has been flushed.
func (s *store) create(manager coordinator.Epoch, p purpose, id stream.ExtentID) error {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if err := cmp.Or(s.obeyLocked(manager), s.health.outOfService()); err != nil || s.table.replicas[id] != nil {
		return err
	}
	if s.hard || s.leaving.Load() || !s.space.takesReplicaLocked(p) {
		return errFull
	}
	name := fileName{extent: id, generation: s.table.newGenerationLocked(), stage: stageOpen}
	r := &replica{id: id, isLog: p.kind == stream.Log, kind: p.kind, file: &file{name: name}, continuous: true, writable: true}
	s.table.addLocked(r)
	s.table.noteLocked(r)
	return nil
}

func (s *store) fence(request stream.FenceRequest) ([]stream.FenceReport, error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if err := s.obeyLocked(request.Manager); err != nil {
		return nil, err
	}
	s.node.stamp.draw() // Even for a replica that has stopped already: its writer may not know that.
	s.table.stopAppendsLocked(request.Extents)
	reports := make([]stream.FenceReport, len(request.Extents))
	for i, id := range request.Extents {
		report := stream.FenceReport{Extent: id, Standing: stream.Missing}
		if r := s.table.replicas[id]; r != nil {
			r.checkFinal()
			report.Standing, report.Length = r.standing()
			report.Acknowledged = r.acknowledged
		}
		reports[i] = report
	}
	return reports, nil
}

// settle waits only for a disk that works, and that has some of the replicas.
func (s *store) settle(request stream.SettleRequest) (stream.SettleResponse, error) {
	concerned := slices.ContainsFunc(request.Delete, s.table.has) ||
		slices.ContainsFunc(request.Seal, func(seal stream.Seal) bool { return s.table.has(seal.Extent) })
	response, err := s.applySettlement(request)
	if err == nil && concerned && s.status().Failure == "" {
		// The decisions stand even if the disk cannot record them. They are durable
		// in the manager, which repeats them to a node that has restarted.
		wait.Within(s.life.ctx, s.journalWriter.requestCommit(), hungAfter)
	}
	return response, err
}

func (s *store) applySettlement(request stream.SettleRequest) (response stream.SettleResponse, err error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if err := s.obeyLocked(request.Manager); err != nil {
		return response, err
	}
	for _, id := range request.Delete {
		if r := s.table.replicas[id]; r != nil {
			s.table.removeLocked(r)
		}
		s.copier.cancelLocked(id)
	}
	var sealing []stream.ExtentID
	for _, seal := range request.Seal {
		sealing = append(sealing, seal.Extent)
	}
	s.table.drainLocked(sealing, s.health.isHung)
	for _, seal := range request.Seal {
		switch r := s.table.replicas[seal.Extent]; {
		case r == nil || r.inFlight > 0 || !r.sealableAt(seal.Length):
			response.Incomplete = append(response.Incomplete, seal.Extent)
		case !r.sealed:
			s.table.sealLocked(r, seal.Length)
		}
	}
	return response, nil
}

func (s *store) startCopy(request stream.CopyRequest) (*copyJob, error) {
	extent := request.Extent
	if !extent.Sealed || extent.Length < 0 || extent.ID == managerNote || request.Class >= admission.Classes {
		return nil, rpc.Errorf(rpc.Invalid, "extent %d is not sealed, and cannot be copied", extent.ID)
	}
	if err := checkWhole(request); err != nil {
		return nil, err
	}
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if err := s.obeyLocked(request.Manager); err != nil {
		return nil, err
	}
	if s.leaving.Load() {
		return nil, errFull
	}
	return s.copier.startLocked(request)
}

// inventory lists the replicas in no order. Those on a disk that is out of order count as damaged.
func (s *store) inventory() []stream.ReplicaState {
	states := s.table.states()
	if s.status().Failure != "" {
		for i := range states {
			states[i].Damaged = true
		}
	}
	return states
}
