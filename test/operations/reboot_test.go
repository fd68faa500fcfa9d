package operations_test

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

// copiedBytes is what repair has written to the nodes since they started.
func copiedBytes(t *testing.T, c *cluster.Cluster, ids ...string) (sum float64) {
	for _, id := range ids {
		n, _ := c.Node(id)
		_, metrics := get(t, c, n.Admin+"metrics")
		sum += must.Get(strconv.ParseFloat(regexp.MustCompile(`\nstrake_extent_copied_bytes_total (\S+)`).FindStringSubmatch(metrics)[1], 64))
	}
	return sum
}

func TestARebootCopiesNothing(t *testing.T) {
	t.Parallel()
	const rebooted, longerThanAnyNodeIsAwaited = "bn1", 25 * time.Second
	c := start(t, "a", "b", "c", "d")
	others := slices.DeleteFunc(c.IDs(admin.Extent), func(id string) bool { return id == rebooted })
	l := startLoad(t, c, others...)
	spread(t, c, l)
	l.awaitRounds(c)

	c.JSON(nil, "node", "drain", rebooted, "--for", "10m")
	if drained := c.Status().Node(rebooted); drained.Replicas == 0 {
		t.Fatalf("the node has nothing that could be copied: %+v", drained)
	}
	c.Terminate(rebooted)
	for began := time.Now(); time.Since(began) < longerThanAnyNodeIsAwaited; {
		l.awaitRounds(c)
	}
	if output, _ := c.Run("status"); !strings.Contains(output, " min more for "+rebooted+" to return") {
		t.Errorf("strake status does not say why nothing is copied:\n%s", output)
	}
	c.StartNodes(rebooted)
	awaitHealthy(c)
	c.JSON(nil, "verify")
	if copied := copiedBytes(t, c, c.IDs(admin.Extent)...); copied > 0 {
		t.Errorf("%v bytes were copied", copied)
	}

	// The restart has ended the wait, and one that runs out is over too.
	c.JSON(nil, "node", "drain", rebooted, "--for", "1s")
	c.Terminate(rebooted)
	c.Await("repair to do without the node", func() error {
		return unless(copiedBytes(t, c, others...) > 0 && c.Status().Extents.UnderReplicated == 0)
	})
	l.finish(c)
}
