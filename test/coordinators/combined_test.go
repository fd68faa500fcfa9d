package coordinators

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

// Every coordinator is of the abandoned branch, so each must restart itself while the rebuild is taking effect.
func TestCoordinatorsThatStoreExtentsLeaveAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	coordinators, storage := c.IDs(admin.Coordinator), c.IDs(admin.Extent)
	c.StartNodes(slices.Concat(coordinators, storage)...)
	c.AwaitHealthy()
	ledger := cluster.NewLedger(c)
	ledger.Record()
	c.Restart(coordinators...) // So that each has all there is.
	awaitVoting(t, c)
	c.Kill(coordinators...)
	survive := c.SaveDisk("c3")
	recoverFromSurvivor := func() {
		c.Wipe("c1", "c2")
		survive()
		c.StartNodes(coordinators...)
		c.Reload()
		checkWaiting(t, c, "have lost their disks")
		c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
	}
	recoverFromSurvivor()
	c.AwaitHealthy()
	ledger.Record()

	c.Kill(storage...)
	for _, id := range coordinators {
		path := filepath.Join(c.Dir, id, local.ConfigFile)
		both := regexp.MustCompile(`(?m)^roles = .*$`).ReplaceAll(must.Get(os.ReadFile(path)), []byte(`roles = ["coordinator", "extent"]`))
		must.Succeed(t, node.WriteFile(path, both))
	}
	recoverFromSurvivor()
	awaitLogged(c, "following a recovery", coordinators...)
	c.StartNodes(storage...)
	awaitLogged(c, staysOut, storage...)

	c.Kill(coordinators...)
	for _, id := range coordinators {
		n, _ := c.Node(id)
		must.Succeed(t, os.RemoveAll(filepath.Join(n.DataDir, "coordinator")))
	}
	c.StartNodes(coordinators...)
	c.Reload()
	var match []string
	c.Await("both branches to be named", func() error {
		_, err := c.Run("coordinator", "rebuild", "--dry-run")
		if match = regexp.MustCompile(`([0-9a-f]{32}) on an1, bn1, cn1`).FindStringSubmatch(fmt.Sprint(err)); match == nil {
			return fmt.Errorf("it says: %v", err)
		}
		return nil
	})
	c.JSON(nil, "coordinator", "rebuild", "--branch", match[1], "--accept-data-loss", "--keep-access")
	awaitLogged(c, "leaving a branch", coordinators...)
	c.AwaitStatus("every range to be served", func(s *admin.Status) bool { return allStorageUp(s) && s.Serving() })
	ledger.Check(t)
	ledger.Record()
}
