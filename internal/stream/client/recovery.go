package client

import (
	"strake/internal/base"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// A forced recovery of the coordinators may keep a log, and forget the extents of blobs that its later records refer to,
// or that the set had linked them. This file lets the next owner see to that before it replays the log.

func (s *Set) predatesRecovery(id stream.ExtentID) bool {
	return uint64(id)/coordinator.RecoveryStride < uint64(s.owner.Epoch)/coordinator.RecoveryStride
}

// LogPredatesRecovery reports whether part of the log was written before the last rebuild or forced recovery.
func (s *Set) LogPredatesRecovery() bool {
	logs := s.Extents(stream.Log)
	return len(logs) > 0 && s.predatesRecovery(logs[0].ID)
}

// ScanLog visits the records that ReplayLog would apply. It may not follow Resume.
func (s *Set) ScanLog(after uint64, visit func(record []byte) error) error {
	_, err := newReplay(s, after, visit).run()
	return err
}

// EndLogBefore makes ReplayLog, which must follow it, leave out what was written before the recovery from that record on.
// The caller must drop the earlier owners' extents before it appends anything.
func (s *Set) EndLogBefore(record uint64) { s.firstLost = record }

// LinkAgain lists an extent of blobs unless it has been deleted, or the manager has forgotten it. It waits as long as that takes.
func (s *Set) LinkAgain(id stream.ExtentID) (forgotten bool, err error) {
	switch err := s.commit(stream.CommitRequest{Link: []stream.ExtentID{id}}); rpc.CodeOf(err) {
	case rpc.OK:
		_ = s.Refresh([]stream.ExtentID{id}) // As in Link.
	case rpc.NotFound:
	case rpc.Invalid:
		return true, nil
	default:
		return false, err
	}
	return false, nil
}

// DateBound is stream.RecallDateBound.
func (s *Set) DateBound(from, to uint64) (base.Ticks, error) {
	return stream.RecallDateBound.CallWithin(s.ctx, slowManagerTimeout, s.client.config.Leader, stream.RecallDateBoundRequest{From: from, To: to})
}
