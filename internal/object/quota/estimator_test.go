package quota

import (
	"context"
	"testing"

	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestOnlySizesThatWereWeighedCount(t *testing.T) {
	const addr, known, guessed, unreachable = "node", 1, 2, 3
	part := func(id partition.RangeID, start, end string) partition.RangeStatus {
		bounds := keys.Interval{Start: []byte(start), End: []byte(end)}
		return partition.RangeStatus{Range: partition.Range{ID: id, Bounds: bounds, Owner: rpc.Node{Addr: addr}}, RowBytes: 100, Weighed: id == known}
	}
	network := rpctest.NewNetwork()
	node, asker := network.Endpoint(t, addr), network.Endpoint(t, "asker")
	partition.Status.Serve(node, func(context.Context, rpc.None) (partition.ClusterStatus, error) {
		return partition.ClusterStatus{Ranges: []partition.RangeStatus{
			part(known, "first/a", "first/b"), part(guessed, "first/b", "first/c"), part(unreachable, "other/a", "other/b"),
		}}, nil
	})
	partition.Weigh.Serve(node, func(_ context.Context, claim partition.Assignment) (partition.Weights, error) {
		if claim.Range != guessed {
			return nil, rpc.Errorf(rpc.NotOwner, "it has moved")
		}
		return partition.Weights{"first": 1}, nil
	})
	weights, unweighed, err := Estimator{Endpoint: asker, Leader: asker.Peer(addr)}.Weigh(t.Context())
	if err != nil || weights["first"] != 101 || weights["other"] != 0 || !unweighed.Spares("first") || unweighed.Spares("other") {
		t.Errorf("got %v without %v: %v", weights, unweighed, err)
	}
}

func TestALargeRangeIsCountedAgainOnlyIfAMarkMayDependOnIt(t *testing.T) {
	const counted, written, held = 100, 50, 120
	network := rpctest.NewNetwork()
	node, w := network.Endpoint(t, "node"), Enforcer{Estimator: Estimator{Endpoint: network.Endpoint(t, "asker")}}
	partition.WeighForQuota.Serve(node, func(_ context.Context, request partition.QuotaRequest) (partition.Weighing, error) {
		if request.Afresh {
			return partition.Weighing{Weights: partition.Weights{"first": held}}, nil
		}
		return partition.Weighing{Weights: partition.Weights{"first": counted}, UncountedBytes: written}, nil
	})
	for _, tc := range []struct {
		row  account.Limit
		want int64
	}{
		{account.Limit{Quota: counted + written}, counted},
		{account.Limit{Quota: counted + written - 1}, held},
		{account.Limit{Quota: 1, Full: true}, held},
	} {
		ranges := []partition.RangeStatus{{Range: partition.Range{Owner: rpc.Node{Addr: "node"}}}}
		if got := w.weighAgainstLimits(t.Context(), limits{byAccount: map[string]account.Limit{"first": tc.row}}, ranges, capacity{bytes: 1}).weights["first"]; got != tc.want {
			t.Errorf("under a quota of %d it weighs %d", tc.row.Quota, got)
		}
	}
}
