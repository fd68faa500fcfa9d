package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/test/cluster"
	"strake/test/must"
)

func TestThePreviousReleasesCommandsAreRefusedAfterFinalize(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		c := cluster.StartWith(t, old, cluster.Options{Racks: 3})
		c.Stop()
		c.UpWith(cluster.Binary(t))
		stale := t.TempDir() // Another operator's copy of the directory says nothing of the upgrade.
		must.Succeed(t, os.WriteFile(filepath.Join(stale, admin.ClusterFile), must.Get(os.ReadFile(filepath.Join(c.Dir, admin.ClusterFile))), 0o600))
		must.Get(cluster.RunWith(old, "account", "create", "acme", "--dir", stale))
		if said := must.Get(cluster.RunWith(old, "upgrade", "finalize", "--dir", stale)); !strings.Contains(said, fmt.Sprint("has format ", p.format)) {
			t.Errorf("the old finalize, which lacks the steps of later formats, said: %s", said)
		}
		c.JSON(nil, "upgrade", "finalize")
		if _, err := cluster.RunWith(old, "account", "quota", "acme", "1GiB", "--dir", stale); err == nil || !strings.Contains(err.Error(), fmt.Sprint("has format ", format.Newest)) {
			t.Errorf("the old command gave %v", err)
		}
	})
}
