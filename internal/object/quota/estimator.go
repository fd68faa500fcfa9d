package quota

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	weighTimeout = 2 * time.Second
	maxWeighings = 32 // At once.
)

// Estimator weighs the accounts, from what the ranges' owners know.
type Estimator struct {
	Endpoint *rpc.Endpoint
	Leader   rpc.Caller
}

// Unweighed are the bounds of the ranges that could not be weighed, as when they were changing hands.
type Unweighed []keys.Interval

// Spares reports whether the account's weight is complete.
func (u Unweighed) Spares(account string) bool {
	return !slices.ContainsFunc(u, keys.Prefixed([]byte(account+"/")).Overlaps)
}

// Weigh estimates the bytes that each account holds, counting one copy. It goes by one map
// of the ranges, so nothing counts twice while they are split or merged.
func (e Estimator) Weigh(ctx context.Context) (weights partition.Weights, unweighed Unweighed, err error) {
	status, err := partition.Status.Call(ctx, e.Leader, rpc.None{})
	if err != nil {
		return nil, nil, err
	}
	found := e.weigh(ctx, status.Ranges, askRoughly)
	return found.weights, found.unweighed, nil
}

// weighing is the outcome of one round.
type weighing struct {
	weights   partition.Weights
	atMost    partition.Weights // With what large ranges have yet to count.
	rows      partition.Weights // The part that never moves to hard disks.
	unweighed Unweighed
}

// question asks an owner for the weights of its range.
type question func(context.Context, rpc.Caller, partition.Range) (partition.Weighing, error)

func askRoughly(ctx context.Context, owner rpc.Caller, r partition.Range) (partition.Weighing, error) {
	weights, err := partition.Weigh.Call(ctx, owner, r.Assignment())
	return partition.Weighing{Weights: weights}, err
}

// askForQuota has the ranges of some accounts renew their counts.
func askForQuota(afresh []string) question {
	return func(ctx context.Context, owner rpc.Caller, r partition.Range) (partition.Weighing, error) {
		holds := func(name string) bool { return keys.Prefixed([]byte(name + "/")).Overlaps(r.Bounds) }
		return partition.WeighForQuota.Call(ctx, owner, partition.QuotaRequest{Assignment: r.Assignment(), Afresh: slices.ContainsFunc(afresh, holds)})
	}
}

func (e Estimator) weigh(ctx context.Context, ranges []partition.RangeStatus, ask question) weighing {
	found := weighing{weights: partition.Weights{}, atMost: partition.Weights{}, rows: partition.Weights{}}
	var mu sync.Mutex
	add := func(r partition.Range, part partition.Weighing, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			found.unweighed = append(found.unweighed, r.Bounds)
		}
		for name, bytes := range part.Weights {
			found.weights[name] += bytes
			found.rows[name] += part.Rows[name]
			found.atMost[name] += bytes + part.UncountedBytes
		}
	}
	var asking errgroup.Group
	asking.SetLimit(maxWeighings)
	for _, r := range ranges {
		if r.Weighed && withinOneAccount(r.Bounds) {
			name := string(keys.Tenant(r.Bounds.Start))
			add(r.Range, partition.Weighing{Weights: partition.Weights{name: r.RowBytes + r.BlobBytes}, Rows: partition.Weights{name: r.RowBytes}}, nil)
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, weighTimeout)
			defer cancel()
			part, err := ask(ctx, r.Owner.Peer(e.Endpoint), r.Range)
			add(r.Range, part, err)
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	return found
}

func withinOneAccount(bounds keys.Interval) bool {
	name := keys.Tenant(bounds.Start)
	return len(name) < len(bounds.Start) && bytes.HasPrefix(bounds.End, bounds.Start[:len(name)+1])
}
