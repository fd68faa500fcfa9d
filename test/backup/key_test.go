package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/test/cluster"
	"strake/test/must"
)

func TestANewPlaceIsInTheClearOnlyIfThatIsChosen(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-encryption")
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	key, old, fresh := filepath.Join(t.TempDir(), "key"), t.TempDir(), t.TempDir()
	must.Succeed(t, os.WriteFile(key, []byte(local.NewKey()), 0o600))
	described := must.Get(admin.Load(c.Dir))
	must.Succeed(t, local.Update(described, func() error { // It is no longer all on loopback. Nothing calls a node with no role.
		described.Nodes = append(described.Nodes, admin.Node{ID: "far", Rack: "far", Addr: "far.invalid:1"})
		return nil
	}))
	create(c, old)

	must.Get(local.UseNewMasterKey(t.Context(), c.Admin, false))
	if _, err := c.Run("backup", "create", "--to", fresh); !strings.Contains(fmt.Sprint(err), "--no-encryption") || len(must.Get(os.ReadDir(fresh))) > 0 {
		t.Fatalf("a backup with no key gives %v, or has written something", err)
	}
	create(c, old)
	create(c, t.TempDir(), "--key-file", key)
	create(c, fresh, "--no-encryption")
	create(c, fresh)
}
