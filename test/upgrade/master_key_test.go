package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/stream/keyring"
	"strake/test/cluster"
	"strake/test/must"
)

// Release 0.9.0 records no former master key, and gives each coordinator's folder the whole key.
func TestAMasterKeyOfTheLastReleaseStaysReplacedAndTheNextIsSplit(t *testing.T) {
	t.Parallel()
	old, c := atFormat9.last.Binary(t), atFormat9.init(t, "a", "b", "c")
	markers, own := c.PlantMarkers(), filepath.Join(c.Dir, node.MasterKeyFile)
	handOut := func(text []byte) {
		for _, id := range c.IDs(admin.Coordinator) {
			must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, id, node.MasterKeyFile), text, 0o600))
		}
	}
	isExposed := func(s *admin.Status) bool {
		return strings.Contains(fmt.Sprint(s.Verdict.Notices), "master-key-exposed")
	}
	replaced := must.Get(os.ReadFile(own))
	runRelease(t, old, c, "encryption", "rotate")

	restartAll(t, cluster.Binary(t), c)
	c.AwaitStatus("a notice of the key", isExposed)
	handOut(replaced)
	if _, err := c.Run("encryption", "rotate"); !strings.Contains(fmt.Sprint(err), "--key-is-new") {
		t.Fatalf("a source that has been rolled back gives %v", err)
	}
	fresh := keyring.NewMasterText()
	handOut([]byte(fresh))
	c.JSON(nil, "encryption", "rotate", "--key-is-new")
	must.Succeed(t, os.WriteFile(own, []byte(fresh), 0o600))
	restartAll(t, old, c)
	markers.ReadBack(c)

	restartAll(t, cluster.Binary(t), c)
	c.JSON(nil, "upgrade", "finalize")
	c.JSON(nil, "encryption", "rotate")
	restartAll(t, cluster.Binary(t), c)
	markers.ReadBack(c)
	if isExposed(c.AwaitHealthy()) {
		t.Error("a folder still has a whole key")
	}
}
