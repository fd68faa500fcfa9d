package server

import (
	"context"
	"maps"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// weigh estimates the rows from the tables' indexes, and takes the blobs from the last census.
func (r *Range) weigh(ctx context.Context) (partition.Weights, error) {
	blobs := r.blobWeights.Load()
	if blobs == nil {
		return nil, rpc.Errorf(rpc.Unavailable, "range %d has yet to count its blobs", r.claim.Range)
	}
	weights := maps.Clone(*blobs)
	snapshot := r.tree.Latest(ctx)
	defer snapshot.Release()
	return weights, snapshot.EachWeight(weights.Add)
}
