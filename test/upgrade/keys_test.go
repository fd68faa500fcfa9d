package upgrade_test

import (
	"encoding/base64"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

// Under 0.8.0 one key is replaced by an edit, and the other by a command.
func TestAnUpgradeStopsNoKeyAndBringsNoneBack(t *testing.T) {
	t.Parallel()
	old := cluster.Format8.Binary(t)
	c := cluster.InitWith(t, old, []string{"a", "b", "c", "d"}, "--no-tls")
	run := func(args ...string) { must.Get(cluster.RunWith(old, append(args, "--dir", c.Dir)...)) }
	awaitHealthy := func() { c.JSON(nil, "status", "--wait", "90s") }
	c.StartNodes(c.IDs("")...)
	run("coordinator", "found")
	awaitHealthy()
	keyOf := func(word string) string { return base64.StdEncoding.EncodeToString([]byte(strings.Repeat(word, 10))) }
	first, second, edited, frontends := c.Key, c.SecondKey, keyOf("edited"), c.IDs(admin.Frontend)
	run("account", "rotate", c.Account, "key2")
	rotated := must.Get(admin.Load(c.Dir)).SecondKey
	for _, id := range frontends {
		c.EditConfig(id, first, edited)
	}
	c.Restart(frontends...)
	awaitHealthy()
	keys := map[string]bool{first: false, second: false, edited: true, rotated: true}
	c.ExpectKeys(keys)

	one := frontends[0]
	c.Install(cluster.Binary(t), c.IDs("")...)
	c.Kill(one)
	for _, wrong := range []string{first, keyOf("another")} {
		c.EditConfig(one, edited, wrong)
		c.ExpectRefusalToStart(one, "strake account rotate")
		c.EditConfig(one, wrong, edited)
	}
	c.StartNodes(one)
	awaitHealthy()
	c.ExpectKeys(keys)

	c.Kill(c.IDs("")...)
	c.EditConfig(one, "name = '"+c.Account+"'", "name = 'other'\nkeys = ['"+first+"']\n[[accounts]]\nname = '"+c.Account+"'")
	c.StartNodes(c.IDs("")...)
	awaitHealthy()
	if _, err := c.Run("upgrade", "finalize"); err == nil || !strings.Contains(err.Error(), "the account other is in the node.toml of "+one) {
		t.Fatalf("with files that differ, finalize gave %v", err)
	}
	c.EditConfig(one, "name = 'other'\nkeys = ['"+first+"']\n[[accounts]]\n", "")
	c.Restart(one)
	awaitHealthy()
	c.JSON(nil, "upgrade", "finalize")
	c.ExpectKeys(keys)
	if described := must.Get(admin.Load(c.Dir)); described.Key != edited || described.SecondKey != rotated {
		t.Error("the description has a key that has been replaced, which a restore would bring back")
	}

	for _, id := range frontends {
		c.EditConfig(id, edited, first)
	}
	c.Restart(frontends...)
	awaitHealthy()
	c.ExpectKeys(keys)
}
