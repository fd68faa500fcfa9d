package admin

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/experiment"
	"strake/internal/rpc/rpctest"
	"strake/test/must"
)

func TestAnExperimentNeedsEveryNodeToHaveItsSwitches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		c := &Client{Cluster: new(Cluster), Endpoint: network.Endpoint(t, "")}
		for _, id := range []string{"a", "b", "plain"} {
			endpoint := network.Endpoint(t, id)
			endpoint.SetName(id)
			c.Cluster.Nodes = append(c.Cluster.Nodes, Node{ID: id, Addr: id})
			if id != "plain" {
				ServeSwitches(endpoint, new(experiment.Board))
			}
		}
		for complaint, names := range map[string][]string{"plain has no switches": nil, `a: there is no switch "typo"`: {"typo"}} {
			if err := CheckSwitches(t.Context(), c, names, 100*time.Millisecond); !strings.Contains(fmt.Sprint(err), complaint) {
				t.Errorf("got %v, want %q", err, complaint)
			}
		}
		schedule := experiment.Schedule{Start: time.Now().UnixNano(), Slot: time.Second, Slots: make([]uint64, 60)}
		if _, err := FollowSchedule(t.Context(), c, schedule); !strings.HasPrefix(fmt.Sprint(err), "plain: ") {
			t.Errorf("with a node that cannot follow, got %v", err)
		}

		c.Cluster.Nodes = c.Cluster.Nodes[:2]
		must.Succeed(t, CheckSwitches(t.Context(), c, nil, 100*time.Millisecond))
		time.Sleep(time.Second)
		schedule.Start = time.Now().UnixNano()
		if usage := must.Get(FollowSchedule(t.Context(), c, schedule)); len(usage) != 2 || len(usage[1]) != 60 || usage[1][59].Took != time.Second {
			t.Errorf("the usage is %v", usage)
		}
	})
}
