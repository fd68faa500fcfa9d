package admin

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wait"
)

func TestARenewalTakesNoSilentNodeForOneThatIsGone(t *testing.T) {
	const addr, forEver = "192.0.2.1:1", time.Hour
	old, upgraded := &Health{ID: "n1", SharedWith080: format.V8}, &Health{ID: "n1", SharedWith080: format.V8, SharedWith090: format.V9}
	for name, tc := range map[string]struct {
		health   *Health // Nil if no process runs.
		delay    time.Duration
		isCutOff bool
		without  []string
		refusal  string
	}{
		"it is old":               {health: old, refusal: "the release on n1"},
		"it is old and slow":      {health: old, delay: 2 * time.Second, refusal: "the release on n1"},
		"it is old and named":     {health: old, without: []string{"n1"}, refusal: "the release on n1"},
		"it is paused":            {health: old, delay: forEver, refusal: "--without n1"},
		"it is cut off":           {health: old, isCutOff: true, refusal: "--without n1"},
		"it is cut off and named": {health: upgraded, isCutOff: true, without: []string{"n1"}},
		"it is upgraded and slow": {health: upgraded, delay: 2 * time.Second},
		"it does not run":         {},
		"its name is mistyped":    {without: []string{"n2"}, refusal: `no node "n2"`},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, cluster := rpctest.NewNetwork(), &Cluster{ID: "cluster", Nodes: []Node{{ID: "n1", Addr: addr}}, Coordinators: coordinator.Membership{Format: format.V8}}
			if tc.health != nil {
				network.Endpoint(t, addr, func(e *rpc.Endpoint) {
					e.Identify(rpc.Identity{Cluster: WireID(cluster.ID)})
					AskHealth.Serve(e, func(ctx context.Context, _ rpc.None) (Health, error) { return *tc.health, wait.Sleep(ctx, tc.delay) })
				})
			}
			if tc.isCutOff {
				network.Isolate(addr)
			}
			client := ConnectOver(network.Host("192.0.2.2:1"), cluster)
			defer client.Close()
			if err := client.CheckCanRenew(t.Context(), tc.without); (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
				t.Errorf("%s: got %v, want %q", name, err, tc.refusal)
			}
		})
	}
}
