package upgrade_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestThePreviousReleasesCommandsAreRefusedAfterFinalize(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t)
	c := cluster.StartWith(t, old, cluster.Options{Racks: 3})
	c.Stop()
	c.UpWith(cluster.Binary(t))
	stale := t.TempDir() // Another operator's copy of the directory says nothing of the upgrade.
	must.Succeed(t, os.WriteFile(filepath.Join(stale, admin.ClusterFile), must.Get(os.ReadFile(filepath.Join(c.Dir, admin.ClusterFile))), 0o600))
	must.Get(cluster.RunWith(old, "account", "create", "acme", "--dir", stale))
	if said := must.Get(cluster.RunWith(old, "upgrade", "finalize", "--dir", stale)); !strings.Contains(said, "has format 8") {
		t.Errorf("the old finalize, which lacks the steps of format 9, said: %s", said)
	}
	c.JSON(nil, "upgrade", "finalize")
	if _, err := cluster.RunWith(old, "account", "quota", "acme", "1GiB", "--dir", stale); err == nil || !strings.Contains(err.Error(), "has format 9") {
		t.Errorf("the old command gave %v", err)
	}
}
