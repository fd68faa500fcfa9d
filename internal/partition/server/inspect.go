package server

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// middle finds a boundary at which to split the range in halves.
func (r *Range) middle(ctx context.Context) ([]byte, error) {
	boundary, err := r.Tree.Middle(ctx)
	if err != nil || boundary != nil {
		return boundary, err
	}
	// Its one partition key may fill it. The unused keys after that would then be refused too, and never get a row to split at.
	next := keys.AppendEscaped(slices.Clip(r.bounds.Start), "\x00")
	if r.Tree.Stats().ListedBytes > lsm.FullListedBytes/2 && r.bounds.Contains(next) {
		return next, nil
	}
	return nil, rpc.Errorf(rpc.Invalid, "range %d has no partition key at which to split", r.assignment.Range)
}

// describe waits a little for a log that is yet to get its first extent.
func (r *Range) describe(ctx context.Context) (partition.Description, error) {
	const timeout, pause = time.Second, 10 * time.Millisecond
	replicas := r.Log.Replicas()
	for waited := time.Duration(0); replicas == nil && waited < timeout; waited += pause {
		if wait.Sleep(ctx, pause) != nil {
			break
		}
		replicas = r.Log.Replicas()
	}
	return partition.Description{LogReplicas: replicas}, nil
}

// weigh estimates what each tenant holds.
func (r *Range) weigh(ctx context.Context) (partition.Weights, error) {
	weighing, err := r.weighForQuota(ctx, false)
	return weighing.Weights, err
}

func (r *Range) weighForQuota(ctx context.Context, afresh bool) (w partition.Weighing, _ error) {
	if err := r.countBlobs(ctx, afresh); err != nil {
		return w, err
	}
	if !r.Collector.Counted() { // Before Weights, which a count may change.
		w.UncountedBytes = r.Collector.UncountedBytes()
	}
	w.Weights, w.Rows = maps.Clone(r.Collector.Weights()), partition.Weights{}
	return w, r.weighRows(ctx, func(key []byte, bytes int64) {
		w.Weights.Add(key, bytes)
		w.Rows.Add(key, bytes)
	})
}

func (s *Server) weighForQuota(ctx context.Context, request partition.QuotaRequest) (partition.Weighing, error) {
	return onRange(s, func(r *Range, ctx context.Context) (partition.Weighing, error) {
		return r.weighForQuota(ctx, request.Afresh)
	})(ctx, request.Assignment)
}

// Has reports whether the server has been given the range of a key.
func (s *Server) Has(key []byte) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(*s.ranges.Load())), func(r *Range) bool { return r.bounds.Contains(key) })
}

func (s *Server) weighResources(ctx context.Context, request partition.WeighRequest) (partition.Weights, error) {
	return onRange(s, func(r *Range, ctx context.Context) (partition.Weights, error) {
		if err := r.countBlobs(ctx, false); err != nil {
			return nil, err
		}
		weights := partition.Weights{}
		for _, resource := range request.Resources {
			weights[resource] = r.Collector.ResourceWeight(resource)
		}
		return weights, r.weighRowsByResource(ctx, func(key []byte, bytes int64) {
			resource := keys.Resource(key)
			if i := slices.IndexFunc(request.Resources, func(wanted string) bool { return wanted == string(resource) }); i >= 0 {
				weights[request.Resources[i]] += bytes
			}
		})
	})(ctx, request.Assignment)
}

func weighLargest(prefix string) func(*Range, context.Context) (partition.Weights, error) {
	return func(r *Range, ctx context.Context) (partition.Weights, error) {
		if err := r.countBlobs(ctx, false); err != nil {
			return nil, err
		}
		all, largest := r.Collector.ResourceWeights(), partition.Weights{}
		err := r.weighRowsByResource(ctx, func(key []byte, bytes int64) {
			if resource := keys.Resource(key); len(resource) < len(key) { // A block's key may be cut short, even within the name.
				all[string(resource)] += bytes
			}
		})
		maps.DeleteFunc(all, func(resource string, _ int64) bool { return !strings.HasPrefix(resource, prefix) })
		for _, resource := range all.Largest(partition.MaxLargest) {
			largest[resource] = all[resource]
		}
		return largest, err
	}
}

// countBlobs sees to it that the collector has a count, and a recent one if that is cheap or afresh is set.
func (r *Range) countBlobs(ctx context.Context, afresh bool) error {
	if !r.Collector.Counted() && (afresh || !r.Collector.CountIsCostly()) {
		wait.For(ctx, r.maintenance.Collections.Recount())
	}
	if r.Collector.Weights() == nil {
		return rpc.Errorf(rpc.Unavailable, "range %d has yet to count its blobs", r.assignment.Range)
	}
	return nil
}

// weighRows estimates the rows from the tables' indexes.
func (r *Range) weighRows(ctx context.Context, add func(key []byte, bytes int64)) error {
	snapshot := r.Tree.Latest(ctx)
	defer snapshot.Release()
	return snapshot.EachWeight(add)
}

func (r *Range) weighRowsByResource(ctx context.Context, add func(key []byte, bytes int64)) error {
	snapshot := r.Tree.Latest(ctx)
	defer snapshot.Release()
	return snapshot.EachResourceWeight(add)
}

func (r *Range) hotKeys(context.Context) ([]partition.HotKey, error) {
	return r.load.HotKeys(r.server.clock.Uptime()), nil
}
