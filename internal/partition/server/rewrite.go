package server

import (
	"context"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// rewriteNow moves all of the range's blobs to new extents, and then reclaims the old.
func (r *Range) rewriteNow(ctx context.Context) (rpc.None, error) {
	return r.rewriteBlobs(ctx, func(stream.Extent) bool { return true })
}

func (r *Range) rewriteBlobs(ctx context.Context, wanted func(stream.Extent) bool) (rpc.None, error) {
	m := r.maintenance
	r.blobs.Roll()
	if err := m.collections.collector.Rewrite(m.ctx, wanted); err != nil {
		return rpc.None{}, err
	}
	return r.collectNow(ctx)
}

// rekey leaves a range with no extent that lacks the newest data key, but for those that others still write.
func (s *Server) rekey(ctx context.Context, request partition.RekeyRequest) (rpc.None, error) {
	return onRange(s, func(r *Range, ctx context.Context) (none rpc.None, err error) {
		r.set.Outdate(request.Key)
		if err := r.set.DropOutdatedStrays(ctx); err != nil {
			return none, err
		}
		if _, err := r.rewriteBlobs(ctx, r.set.IsOutdated); err != nil || !r.set.HasOutdated(stream.Rows) {
			return none, err
		}
		c := r.maintenance.compactions
		return none, withSlot(c.ctx, c.turn, func() error { return c.compactBy(c.tree.Rewrite) })
	})(ctx, request.Assignment)
}
