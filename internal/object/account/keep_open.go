package account

import (
	"context"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// Every loss that an operator accepts raises the least version, which is the one record that links and restores go by. A loss of
// blobs' bytes takes no row back, and so undoes no withdrawal of access. Its raise comes with a Decision that keeps the open accounts open.

// Spans reports whether no row has gone back between the given least version and the decision's own.
func (d Decision) Spans(least uint64) bool { return d.Since <= least && least <= d.LeastVersion }

var errNotLeading = rpc.Errorf(rpc.NotLeader, "this coordinator does not lead")

// KeptRows reports whether the leader knows that no row has gone back between two least versions.
func (s *ReopenService) KeptRows(from, to uint64) (bool, error) {
	r := s.leaderState.Holder()
	if r == nil {
		return false, errNotLeading
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.decision.Spans(from) && r.decision.Spans(to), nil
}

// KeepOpenAcross calls raise for a loss that takes no row back. That must store the Op in the same change as the new least version.
func (s *ReopenService) KeepOpenAcross(ctx context.Context, raise func(context.Context, func(before, after uint64) coordinator.Op) error) error {
	r := s.leaderState.Holder()
	if r == nil {
		return errNotLeading
	}
	return raise(ctx, func(before, after uint64) coordinator.Op {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.decision = r.decision.AfterRebuild(before, after, AsBefore)
		r.interrupt()
		return r.decision.Op()
	})
}
