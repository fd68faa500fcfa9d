package account

import (
	"bytes"
	"context"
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

// Weigh estimates the bytes that each account holds, counting one copy. The weights
// are not complete if a range that several accounts share is changing hands.
func (s Scales) Weigh(ctx context.Context) (weights partition.Weights, complete bool, err error) {
	status, err := partition.Status.Call(ctx, s.Leader, rpc.None{})
	if err != nil {
		return nil, false, err
	}
	weights = partition.Weights{}
	shared := make([]partition.Weights, len(status.Ranges))
	var asking errgroup.Group
	asking.SetLimit(maxWeighings)
	for i, r := range status.Ranges {
		if withinOneAccount(r.Bounds) {
			weights.Add(r.Bounds.Start, r.RowBytes+r.BlobBytes)
			continue
		}
		asking.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, weighTimeout)
			defer cancel()
			shared[i], err = partition.Weigh.Call(ctx, r.Owner.Peer(s.Endpoint), r.Claim())
			return err
		})
	}
	complete = asking.Wait() == nil
	for _, parts := range shared {
		for name, bytes := range parts {
			weights[name] += bytes
		}
	}
	return weights, complete, nil
}

func withinOneAccount(bounds keys.Interval) bool {
	name := keys.Tenant(bounds.Start)
	return len(name) < len(bounds.Start) && bytes.HasPrefix(bounds.End, bounds.Start[:len(name)+1])
}
