package sites_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"strake/test/cluster"
	"strake/test/must"
)

func TestTheCommandsLinkAndFailOverRealClustersOverHTTPS(t *testing.T) {
	t.Parallel()
	options := cluster.Options{Racks: 3, NodesPerRack: 1, Flags: []string{"--tls"}}
	first, second, ctx := cluster.Start(t, options), cluster.Start(t, options), t.Context()
	must.Get(first.Connect(first.NewAccount("tidewater"), cluster.QuickRetries).Blobs.CreateContainer(ctx, "scans", nil))
	for args, want := range map[string]string{
		"link tidewater --to " + first.Dir:                  "the same cluster",
		"link nobody --to " + second.Dir:                    "no account nobody",
		"failover tidewater --to " + second.Dir:             "do not replicate",
		"promote tidewater":                                 "--primary-is-lost",
		"promote tidewater --primary-is-lost":               "--keep-access",
		"promote tidewater --primary-is-lost --keep-access": "not the secondary",
	} {
		if _, err := first.Run(strings.Fields("site " + args)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", args, err, want)
		}
	}
	var shown struct {
		Role     string
		LastSync time.Time `json:"last_sync_time"`
	}
	first.JSON(nil, "site", "link", "tidewater", "--to", second.Dir)
	second.Await("the seed", func() error {
		if second.JSON(&shown, "site", "status", "tidewater"); shown.LastSync.IsZero() {
			return fmt.Errorf("the status is %+v", shown)
		}
		return nil
	})
	if shown.LastSync.Nanosecond() != 0 {
		t.Errorf("the Last Sync Time is %s, so a write later in that second would have an earlier Last-Modified", shown.LastSync)
	}
	if first.JSON(&shown, "site", "failover", "tidewater", "--to", second.Dir); shown.Role != "secondary" {
		t.Errorf("the old primary is %s", shown.Role)
	}
	must.Get(second.Connect(connectionTo(second, "tidewater"), cluster.NoRetries).Blobs.UploadBuffer(ctx, "scans", "a", nil, nil))
	if _, err := first.Run("account", "delete", "tidewater"); err == nil || !strings.Contains(err.Error(), "unlink it first") {
		t.Errorf("deleting a replicated account: %v", err)
	}
}

func TestARemovalAtASecondaryReplacesTheKeysThatItCanAndNamesTheRest(t *testing.T) {
	t.Parallel()
	first, second := cluster.Start(t, cluster.Options{Racks: 3, NodesPerRack: 1}), cluster.Start(t, cluster.Options{Racks: 4, NodesPerRack: 1})
	first.NewAccount("acme")
	old := second.Connect(second.NewAccount("zzz"), cluster.QuickRetries)
	first.JSON(nil, "site", "link", "acme", "--to", second.Dir)
	_, err := second.Run("node", "remove", "r4n1", "--rotate-keys")
	if err == nil || !strings.Contains(err.Error(), "the removal is finished, but the keys of acme are still valid") {
		t.Errorf("the removal gave %v", err)
	}
	if _, err := old.Blobs.CreateContainer(t.Context(), "scans", nil); statusOf(err) != http.StatusForbidden {
		t.Errorf("a later account's old key got %v", err)
	}
}

func connectionTo(c *cluster.Cluster, account string) string {
	var keys struct {
		Keys []struct {
			Connection string `json:"connection_string"`
		}
	}
	c.JSON(&keys, "account", "keys", account)
	return keys.Keys[0].Connection
}
