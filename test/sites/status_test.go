package sites_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestBothSitesSayThatARecoveryHasStoppedTheirLink(t *testing.T) {
	t.Parallel()
	options := cluster.Options{Racks: 3, NodesPerRack: 1}
	first, second := cluster.Start(t, options), cluster.Start(t, options)
	first.JSON(nil, "site", "link", first.Account, "--to", second.Dir)
	lost := second.IDs(admin.Coordinator)[1:]
	second.Wipe(lost...)
	second.StartNodes(lost...)
	second.Await("the recovery", func() error {
		_, err := second.Run("coordinator", "recover", "--accept-data-loss", "--keep-access")
		return err
	})
	must.Get(first.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
	for _, c := range []*cluster.Cluster{first, second} {
		status := c.AwaitStatus("the link's error", func(s *admin.Status) bool { return len(s.Sites) == 1 && strings.Contains(s.Sites[0].Error, "Diverged") })
		if !slices.ContainsFunc(status.Verdict.Causes, func(c admin.Cause) bool { return c.Code == "site-lagging" }) {
			t.Errorf("after %s of lag, the verdict is %+v", time.Duration(status.Sites[0].LagSeconds)*time.Second, status.Verdict)
		}
	}
}
