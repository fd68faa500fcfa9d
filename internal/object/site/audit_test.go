package site

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/test/must"
)

func TestANewLeaderIsAskedForLostExtentsOnceItHasMissedTheirNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, missedAt := rpctest.NewNetwork(), time.Now().Add(5*time.Second)
		leader, client := network.Endpoint(t, "leader"), network.Endpoint(t, "client")
		defer time.Sleep(time.Minute) // Timers that outlive their connections run out.
		defer leader.Close()
		defer client.Close()
		stream.Status.Serve(leader, func(context.Context, rpc.None) (stream.ClusterStatus, error) {
			if time.Now().Before(missedAt) {
				return stream.ClusterStatus{Nodes: []stream.NodeStatus{{Presumed: true}}}, nil
			}
			return stream.ClusterStatus{Extents: stream.ExtentCounts{Lost: 1}}, nil
		})
		stream.ListLost.Serve(leader, func(_ context.Context, from stream.ExtentID) ([]stream.ExtentID, error) {
			if from > 7 {
				return nil, nil
			}
			return []stream.ExtentID{7}, nil
		})
		if lost := must.Get(AskLostExtents(t.Context(), client.Peer("leader"))); !lost[7] {
			t.Errorf("the lost extents are %v", lost)
		}
	})
}
