package dashboard

import (
	"context"

	"strake/internal/rpc"
)

// An announcement outlasts the removal itself, since the next command may have yet to hear of that.

func (r *Recorder) announceRemoval(ctx context.Context, ids []string) ([]string, error) {
	return r.noteRemovals(ids, "going"), r.term.Sync(ctx)
}

func (r *Recorder) withdrawRemoval(ctx context.Context, ids []string) (rpc.None, error) {
	r.noteRemovals(ids, "")
	return rpc.None{}, r.term.Sync(ctx)
}

func (r *Recorder) noteRemovals(ids []string, fact string) (earlier []string) {
	r.nodes.mu.Lock()
	defer r.nodes.mu.Unlock()
	earlier = r.nodes.removals.nodes()
	for _, id := range ids {
		r.nodes.removals.note(r.term, id, fact)
	}
	return earlier
}
