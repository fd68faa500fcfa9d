package coordinators

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/object/account"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

// The leader is a stand-in, for which an1 is up until the first try has been refused. A real one gives up no node that a try names.
func TestEachTryOfAForcedSealNamesTheNodesThatWereUpAtFirst(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-tls")
	member := c.Coordinators.Members[0]
	leader := rpc.NewEndpoint(member.Addr, rpc.TCP{}, slog.New(slog.DiscardHandler))
	defer leader.Close()
	leader.SetName(member.ID)
	leader.Identify(rpc.Identity{Cluster: admin.WireID(c.ID)})
	coordinator.Announce(leader, new(coordinatortest.Memory).Begin(t.Context()))
	coordinator.Incarnation.Serve(leader, func(context.Context, rpc.None) (uint64, error) { return 1, nil })
	var tries atomic.Int64
	stream.Status.Serve(leader, func(context.Context, rpc.None) (status stream.ClusterStatus, _ error) {
		for i, up := range []bool{tries.Load() == 0, false, true} {
			status.Nodes = append(status.Nodes, stream.NodeStatus{Node: c.With(admin.Extent)[i].Member(), Up: up})
		}
		return status, nil
	})
	stream.ForceSeals.Serve(leader, func(_ context.Context, wereUp []string) (int64, error) {
		try := tries.Add(1)
		if !slices.Equal(wereUp, []string{"an1", "cn1"}) {
			t.Errorf("try %d names %v", try, wereUp)
		}
		if try == 1 {
			return 0, rpc.Errorf(rpc.Unavailable, "an1 has not said how much it has")
		}
		return 1, nil
	})
	account.Decide.Serve(leader, func(context.Context, account.Choice) (account.Decision, error) { return account.Decision{}, nil })
	must.Succeed(t, leader.Listen(member.Addr))

	c.JSON(nil, "extent", "force-seal", "--accept-data-loss", "--keep-access")
	if tries.Load() != 2 {
		t.Errorf("it tried %d times", tries.Load())
	}
}
