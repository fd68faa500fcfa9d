package server

import (
	"context"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// This file has what a backup asks of a range. Package backups has its pauses, and reads its snapshots.

func (r *Range) snapshot(ctx context.Context) (partition.Snapshot, error) {
	s, err := r.maintenance.Snapshot(ctx, func() bool {
		return r.versions.Halts.Load() != nil || r.server.movePauses.HoldUpRenames(r.bounds, r.server.clock.Uptime())
	})
	s.Moves = partition.LastMoves.Collect(r.versions.ByScope().All, nil)
	return s, err
}

func (r *Range) sealBlobs(ctx context.Context) ([]stream.ExtentID, error) {
	return r.Blobs.SealAll(ctx)
}

func (r *Range) readMoves(context.Context) (partition.Moves, error) {
	return partition.LastMoves.Collect(r.versions.ByScope().All, nil), nil
}

func (s *Server) pauseMoves(_ context.Context, pause partition.Pause) (rpc.None, error) {
	s.movePauses.Apply(pause, s.clock.Uptime())
	return rpc.None{}, nil
}

// holdsUpMove reports whether a backup keeps a rename from beginning at a key.
func (r *Range) holdsUpMove(key []byte) bool {
	if h := r.versions.Halts.Load(); h != nil {
		if tenant := string(keys.Tenant(key)); h.ByTenant[tenant] != 0 {
			r.reportHalt(tenant, h.ByTenant[tenant])
			return true
		}
	}
	return r.server.movePauses.Cover(key, r.server.clock.Uptime())
}

// holdsUpDeliveries heeds any tenant's halt, since partition.Moves does not tell whose events have moved.
func (r *Range) holdsUpDeliveries() bool {
	h := r.versions.Halts.Load()
	if h == nil {
		return r.server.movePauses.CoverDeliveries(r.server.clock.Uptime())
	}
	for tenant, number := range h.ByTenant {
		r.reportHalt(tenant, number)
	}
	return true
}

func (r *Range) reportHalt(tenant string, number uint64) {
	if report := r.server.config.Application.HeldUp; report != nil {
		report(partition.Halt{Tenant: tenant, Number: number, At: string(r.bounds.Start)})
	}
}
