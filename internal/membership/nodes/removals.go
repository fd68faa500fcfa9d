package nodes

import (
	"context"

	"strake/internal/rpc"
)

// These can be repeated.
var (
	// AnnounceRemoval records that nodes are about to be shut out, and returns those that were on record before.
	// Of two commands that overlap, the later so learns of the earlier, however long that takes and whoever leads.
	AnnounceRemoval = rpc.Procedure[[]string, []string]{ID: 0x0617, Name: "dashboard.announce-removal"}

	// WithdrawRemoval takes that back.
	WithdrawRemoval = rpc.Procedure[[]string, rpc.None]{ID: 0x061c, Name: "dashboard.withdraw-removal"}
)

// An announcement outlasts the removal itself, since the next command may have yet to hear of that.

func (r *Registry) announceRemoval(ctx context.Context, ids []string) ([]string, error) {
	return r.noteRemovals(ids, "going"), r.term.Sync(ctx)
}

func (r *Registry) withdrawRemoval(ctx context.Context, ids []string) (rpc.None, error) {
	r.noteRemovals(ids, "")
	return rpc.None{}, r.term.Sync(ctx)
}

func (r *Registry) noteRemovals(ids []string, fact string) (earlier []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	earlier = r.removals.nodes()
	for _, id := range ids {
		r.removals.note(r.term, id, fact)
	}
	return earlier
}
