package account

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

// Scales weigh the accounts, from what the ranges' owners know.
type Scales struct {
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
func (s Scales) Weigh(ctx context.Context) (weights partition.Weights, unweighed Unweighed, err error) {
	status, err := partition.Status.Call(ctx, s.Leader, rpc.None{})
	if err != nil {
		return nil, nil, err
	}
	found := s.weigh(ctx, status.Ranges, askRoughly)
	return found.weights, found.unweighed, nil
}

// weighing is the outcome of one round.
type weighing struct {
	weights   partition.Weights
	atMost    partition.Weights // With what large ranges have yet to count.
	unweighed Unweighed
}

// question asks an owner for the weights of its range.
type question func(context.Context, rpc.Caller, partition.Range) (partition.Weighing, error)

func askRoughly(ctx context.Context, owner rpc.Caller, r partition.Range) (partition.Weighing, error) {
	weights, err := partition.Weigh.Call(ctx, owner, r.Assignment())
	return partition.Weighing{Weights: weights}, err
}

// askForQuota has the ranges of some accounts renew their counts.
func (s Scales) askForQuota(afresh []record) question {
	return func(ctx context.Context, owner rpc.Caller, r partition.Range) (partition.Weighing, error) {
		holds := func(a record) bool { return keys.Prefixed([]byte(a.Name + "/")).Overlaps(r.Bounds) }
		return partition.WeighForQuota.Call(ctx, owner, partition.QuotaRequest{Assignment: r.Assignment(), Afresh: slices.ContainsFunc(afresh, holds)})
	}
}

func (s Scales) weigh(ctx context.Context, ranges []partition.RangeStatus, ask question) weighing {
	found := weighing{weights: partition.Weights{}, atMost: partition.Weights{}}
	var mu sync.Mutex
	add := func(r partition.Range, part partition.Weighing, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			found.unweighed = append(found.unweighed, r.Bounds)
		}
		for name, bytes := range part.Weights {
			found.weights[name] += bytes
			found.atMost[name] += bytes + part.UncountedBytes
		}
	}
	var asking errgroup.Group
	asking.SetLimit(maxWeighings)
	for _, r := range ranges {
		if r.Weighed && withinOneAccount(r.Bounds) {
			add(r.Range, partition.Weighing{Weights: partition.Weights{string(keys.Tenant(r.Bounds.Start)): r.RowBytes + r.BlobBytes}}, nil)
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, weighTimeout)
			defer cancel()
			part, err := ask(ctx, r.Owner.Peer(s.Endpoint), r.Range)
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
