package sites_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/test/cluster"
	"strake/test/must"
)

func TestALinkOutlivesALosslessRebuildAtEitherSite(t *testing.T) {
	t.Parallel()
	rebuildBothSites(t, func(c *cluster.Cluster, _ func() error) error {
		_, err := c.Run("coordinator", "rebuild")
		return err
	})
}

// The command stops once the coordinators have the state. It cannot be run again then, since one of them leads.
func TestALinkOutlivesAnInterruptedRebuildAtEitherSite(t *testing.T) {
	t.Parallel()
	rebuildBothSites(t, func(c *cluster.Cluster, link func() error) error {
		found, err := c.Admin.Recovery().ReadMirror(t.Context())
		if err == nil {
			_, err = c.Admin.Recovery().Rebuild(t.Context(), found, account.AsBefore)
		}
		if err == nil {
			c.Await("the leader to keep the link", link)
		}
		return err
	})
}

func rebuildBothSites(t *testing.T, rebuild func(c *cluster.Cluster, link func() error) error) {
	first, second, ctx := cluster.Start(t, cluster.Options{Racks: 3}), cluster.Start(t, cluster.Options{Racks: 3}), t.Context()
	link := func() error { _, err := first.Run("site", "link", first.Account, "--to", second.Dir); return err }
	must.Succeed(t, link())
	blobs := first.Clients().Blobs
	for i, c := range []*cluster.Cluster{first, second} {
		must.Get(blobs.CreateContainer(ctx, fmt.Sprint("gone", i), nil))
		coordinators := c.IDs(admin.Coordinator)
		c.Wipe(coordinators...)
		c.StartNodes(coordinators...)
		c.Reload()
		c.Await("the rebuild", func() error { return rebuild(c, link) })
		c.AwaitStatus("every range to be served", (*admin.Status).Serving)
		must.Get(blobs.DeleteContainer(ctx, fmt.Sprint("gone", i), nil))
		must.Get(blobs.CreateContainer(ctx, fmt.Sprint("kept", i), nil))
		must.Get(blobs.UploadBuffer(ctx, fmt.Sprint("kept", i), "a", noise(10), nil))
	}
	first.Await("the failover", func() error {
		if err := link(); err != nil && strings.Contains(err.Error(), "forgotten") {
			t.Fatal(err)
		}
		_, err := first.Run("site", "failover", first.Account, "--to", second.Dir)
		return err
	})
	for i := range 2 {
		must.Get(second.Clients().Blobs.DownloadBuffer(ctx, fmt.Sprint("kept", i), "a", make([]byte, 10), nil))
		if _, err := second.Clients().Blobs.UploadBuffer(ctx, fmt.Sprint("gone", i), "a", nil, nil); statusOf(err) != http.StatusNotFound {
			t.Errorf("a write to a deleted container got %v", err)
		}
	}
}
