package upgrade_test

import (
	"testing"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/test/cluster"
)

// The chart's files name format 9, and its job runs this command after every upgrade too.
func TestFoundingFinalizesOnlyANewCluster(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]format.Version{"new": format.Newest, "founded before": format.V9} {
		t.Run(name, func(t *testing.T) {
			c := cluster.InitWith(t, cluster.Format9.Binary(t), []string{"a", "b", "c"})
			c.Install(cluster.Binary(t), c.IDs("")...)
			c.StartNodes(c.IDs("")...)
			if want == format.V9 {
				c.Found()
			}
			c.JSON(nil, "coordinator", "found", "--finalize")
			awaitHealthy(t, cluster.Binary(t), c)
			var status admin.Upgrade
			if c.JSON(&status, "upgrade", "status"); status.Format != want {
				t.Errorf("the cluster has format %d, and should have %d", status.Format, want)
			}
		})
	}
}
