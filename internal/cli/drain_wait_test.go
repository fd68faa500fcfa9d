package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

func TestADrainEndsWhenTheManagerNoLongerAllowsIt(t *testing.T) {
	network := rpctest.NewNetwork()
	leader, own := network.Endpoint(t, "leader"), network.Endpoint(t, "operator")
	var refuses, undrained atomic.Bool
	stream.Drain.Serve(leader, func(context.Context, stream.Selection) (rpc.None, error) {
		if refuses.Load() {
			return rpc.None{}, rpc.Errorf(rpc.Invalid, "too few racks")
		}
		return rpc.None{}, nil
	})
	stream.Undrain.Serve(leader, func(context.Context, stream.Selection) (rpc.None, error) {
		undrained.Store(true)
		return rpc.None{}, nil
	})
	c := chosen{client: &admin.Client{Cluster: new(admin.Cluster)}, leader: own.Peer("leader"), selection: stream.Selection{Node: "a1"}}
	c.choose(admin.Describe(nil, coordinator.Membership{}, stream.ClusterStatus{Nodes: []stream.NodeStatus{{Node: rpc.Node{ID: "a1"}}}}, partition.ClusterStatus{}))

	unfinished := remainder{left: 5, draining: true}
	if finished, err := c.confirm(t.Context(), new(admin.Status), unfinished); finished {
		t.Fatalf("it ended early, with %v", err)
	}
	refuses.Store(true)
	if finished, err := c.confirm(t.Context(), new(admin.Status), unfinished); !finished || rpc.CodeOf(err) != rpc.Invalid || !undrained.Load() {
		t.Errorf("finished: %t, with %v; put back: %t", finished, err, undrained.Load())
	}
}

func TestACommandEndsOnceAnotherHasChangedItsNodesState(t *testing.T) {
	a1 := rpc.Node{ID: "a1"}
	for name, tc := range map[string]struct {
		state   stream.AdminState
		disks   []stream.NodeStatus
		servers []partition.ServerStatus
	}{
		"a drained server is put back": {state: stream.Draining, servers: []partition.ServerStatus{{Node: a1}}},
		"a leaving server is put back": {state: stream.Leaving, servers: []partition.ServerStatus{{Node: a1}}},
		"a drained node is to go":      {state: stream.Draining, disks: []stream.NodeStatus{{Node: a1, AdminState: stream.Leaving}}},
		"a leaving node is to restart": {state: stream.Leaving, disks: []stream.NodeStatus{{Node: a1, AdminState: stream.Draining}}},
	} {
		c := chosen{selection: stream.Selection{Node: a1.ID}, client: &admin.Client{Cluster: new(admin.Cluster)}}
		c.choose(admin.Describe(nil, coordinator.Membership{}, stream.ClusterStatus{Nodes: tc.disks}, partition.ClusterStatus{Servers: tc.servers}))
		if r, err := c.remainderIn(c.status, tc.state, func(stream.NodeStatus) (int64, bool) { return 0, true }); err == nil {
			t.Errorf("%s: it goes on, with %+v", name, r)
		}
	}
}
