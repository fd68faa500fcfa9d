package local

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/node"
	"strake/internal/stream/keyring"
	"strake/test/must"
)

func TestAFolderHasOnlySharesOnceEveryNodeCanReadThem(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "hosts"), []byte("h1 a\nh2 b\nh3 c\n"), 0o600))
	cluster := must.Get(Init(InitOptions{Dir: dir, HostsFile: filepath.Join(dir, "hosts"), Account: "first", Port: DefaultPort, NoTLS: true}))
	expect := func(when string, keys int, whole bool) (newest string) {
		t.Helper()
		for _, n := range cluster.With(admin.Coordinator) {
			held := must.Get(keyring.ParseMasters(string(must.Get(os.ReadFile(filepath.Join(dir, n.ID, node.MasterKeyFile))))))
			if len(held) != keys || slices.ContainsFunc(held, func(m keyring.Master) bool { return m.IsWhole() != whole }) {
				t.Fatalf("%s, %s has %d keys, and the first is whole: %t", when, n.ID, len(held), held[0].IsWhole())
			}
			newest = held[0].ID
		}
		return newest
	}
	inUse := expect("in a new cluster", 1, false)
	must.Succeed(t, Update(cluster, func() error { cluster.Coordinators.Format = format.V9; return nil }))
	must.Get(addMasterKey(*cluster, inUse))
	inUse = expect("at format 9", 2, true)
	cluster.Coordinators.Format = format.V10 // As the command hears it.
	must.Get(addMasterKey(*cluster, inUse))
	expect("after an upgrade", 3, false)
}
