//go:build scale

package scale

import (
	"flag"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/test/cluster"
)

var idleNodes = flag.Int("idle-nodes", 300, "how many real nodes to leave idle")

func TestIdleNodesCostLittle(t *testing.T) {
	const racks, mostCores, mostMiB = 20, 0.01, 100
	c := cluster.Start(t, cluster.Options{Racks: racks, NodesPerRack: *idleNodes / racks})
	nodes := c.IDs(admin.Extent)
	time.Sleep(10 * time.Second) // Starting is not idling.

	idle := costOf(meter(c, nodes...), func() { time.Sleep(30 * time.Second) })
	cores, mebibytes := idle.cores/float64(len(nodes)), idle.residentMiB/int64(len(nodes))
	t.Logf("each of %d nodes: %.2f%% of a core, %d MiB", len(nodes), 100*cores, mebibytes)
	if cores > mostCores || mebibytes > mostMiB {
		t.Errorf("want at most %.0f%% and %d MiB", 100*mostCores, mostMiB)
	}
}
