package operations_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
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
}
