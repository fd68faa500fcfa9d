package operations_test

import (
	"encoding/base64"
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

func TestOnlyACommandChangesAKey(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-tls")
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	first, chosen, edited := c.Key, base64.StdEncoding.EncodeToString([]byte(strings.Repeat("chosen", 10))), c.IDs(admin.Frontend)[0]
	c.Kill(edited)
	c.EditConfig(edited, first, chosen)
	c.ExpectRefusalToStart(edited, "strake account rotate "+c.Account+" key1")

	c.EditConfig(edited, chosen, first)
	c.StartNodes(edited)
	awaitHealthy(c)
	file := filepath.Join(t.TempDir(), "key")
	must.Succeed(t, os.WriteFile(file, fmt.Appendf(nil, "\ufeff%s\r\n%s\r\n", chosen[:64], chosen[64:]), 0o600))
	c.JSON(nil, "account", "rotate", c.Account, "key1", "--key-file", file)
	c.ExpectKeys(map[string]bool{first: false, chosen: true})

	c.EditConfig(edited, first, chosen) // The others keep their old files.
	c.Restart(c.IDs(admin.Frontend)...)
	awaitHealthy(c)
	c.ExpectKeys(map[string]bool{first: false, chosen: true})

	must.Succeed(t, os.WriteFile(file, []byte(first), 0o600))
	wantRefusal(t, c, "--reuse", "account", "rotate", c.Account, "key1", "--key-file", file)
	c.ExpectKeys(map[string]bool{first: false, chosen: true})
	c.JSON(nil, "account", "rotate", c.Account, "key1", "--key-file", file, "--reuse")
	c.ExpectKeys(map[string]bool{first: true, chosen: false})
}

// The commands that the refusal names need running nodes. All files name such a key once a loss has taken its rotation.
func TestThereIsAWayOutWhenEveryNodeRefusesItsFile(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-tls")
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	frontends, unknown := c.IDs(admin.Frontend), local.NewKey()
	section := fmt.Sprintf("[[accounts]]\nname = '%s'\nkeys = ['%s', '%s']\n", c.Account, unknown, c.SecondKey)
	for _, id := range frontends {
		c.EditConfig(id, c.Key, unknown)
	}
	c.Kill(frontends[0])
	c.ExpectRefusalToStart(frontends[0], "take the account out of the files")

	c.Kill(frontends[1:]...)
	for _, id := range frontends {
		c.EditConfig(id, section, "")
	}
	c.StartNodes(frontends...)
	awaitHealthy(c)
	c.ExpectKeys(map[string]bool{c.Key: true, unknown: false})
}
