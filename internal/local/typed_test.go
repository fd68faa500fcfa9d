package local

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/node"
	"strake/test/must"
)

func TestFilesSavedOnWindowsAreRead(t *testing.T) {
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
		resave := func(path ...string) string {
			text := strings.ReplaceAll(string(must.Get(os.ReadFile(filepath.Join(path...)))), "\n", "\r\n")
			must.Succeed(t, os.WriteFile(filepath.Join(path...), must.Get(form.NewEncoder().Bytes([]byte(text))), 0o600))
			return filepath.Join(path...)
		}
		dir := t.TempDir()
		must.Succeed(t, os.WriteFile(filepath.Join(dir, "hosts"), []byte("h1 a\nh2 b\nh3 c\n"), 0o600))
		must.Get(Init(InitOptions{Dir: dir, HostsFile: resave(dir, "hosts"), Account: "first", Port: DefaultPort}))

		resave(dir, admin.ClusterFile)
		first := must.Get(admin.Load(dir)).Nodes[0]
		config := must.Get(node.LoadConfig(resave(dir, first.ID, ConfigFile)))
		if config.Network.Host != "h1" || config.Rack != "a" {
			t.Errorf("%s: the first node is at %q in %q", form, config.Network.Host, config.Rack)
		}
		must.Get(certs.Pool(resave(config.TLS.CAFile)))
		must.Get(certs.Open(resave(config.TLS.CertFile), resave(config.TLS.KeyFile)))
	}
}

func TestAnAddedNodeCannotMakeTwoRacksOfOne(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "hosts"), []byte("h1 hall1\nh2 hall2\nh3 hall3\n"), 0o600))
	must.Get(Init(InitOptions{Dir: dir, HostsFile: filepath.Join(dir, "hosts"), Account: "first", Port: DefaultPort, NoTLS: true}))
	for site, allowed := range map[Site]bool{
		{Host: "h4", Rack: "hall1"}: true, {Host: "h2", Rack: "hall2"}: true, {Host: "h5", Rack: "hall5"}: true,
		{Host: "h6", Rack: "Hall1"}: false, {Host: "h3", Rack: "hall1"}: false,
	} {
		cluster := must.Get(admin.Load(dir))
		if _, err := AddNode(cluster, cluster.Coordinators, nil, site, nil); (err == nil) != allowed {
			t.Errorf("%+v: %v", site, err)
		}
	}
}

func TestEveryStorageNodeIsGivenTheBudget(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "hosts"), []byte("h1 a\nh2 b extent\nh3 c extent\nh4 c frontend\n"), 0o600))
	for _, n := range must.Get(Init(InitOptions{Dir: dir, HostsFile: filepath.Join(dir, "hosts"), Account: "first", Port: DefaultPort, Memory: 256 << 20, NoTLS: true})).Nodes {
		if budget := must.Get(node.ReadConfig(filepath.Join(dir, n.ID, ConfigFile))).Memory; (budget == 0) != n.Has(admin.Coordinator) {
			t.Errorf("%s, with the roles %v, has the budget %v", n.ID, n.Roles, budget)
		}
	}
}

func TestASlipInANodesFileIsRefusedWithItsLine(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "hosts"), []byte("h1 a\nh2 b\nh3 c\n"), 0o600))
	cluster := must.Get(Init(InitOptions{Dir: dir, HostsFile: filepath.Join(dir, "hosts"), Account: "first", Port: DefaultPort, NoTLS: true}))
	path := filepath.Join(dir, "an1", ConfigFile)
	text := string(must.Get(os.ReadFile(path)))
	for right, slip := range map[string]string{cluster.AdminToken: "File:admin-token", cluster.SecondKey: "/etc/strake/key2", "[[accounts]]": "[[Accounts]]"} {
		must.Succeed(t, os.WriteFile(path, []byte(strings.Replace(text, right, slip, 1)), 0o600))
		want := fmt.Sprintf("%s:%d: ", path, 1+strings.Count(text[:strings.Index(text, right)], "\n"))
		if _, err := node.LoadConfig(path); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, and not %s", slip, err, want)
		}
	}
}

func TestAReplacementGetsNoMasterKeyThatItWouldNotRead(t *testing.T) {
	const elsewhere = "file:/run/credentials/master.key"
	for _, namedAtInit := range []bool{true, false} {
		dir := t.TempDir()
		options := InitOptions{Dir: dir, HostsFile: filepath.Join(dir, "hosts"), Account: "first", Port: DefaultPort, NoTLS: true}
		if namedAtInit {
			options.MasterKey = elsewhere
		}
		must.Succeed(t, os.WriteFile(options.HostsFile, []byte("h1 a\nh2 b\nh3 c\n"), 0o600))
		must.Succeed(t, makeMasterKey(dir))
		cluster, folder := must.Get(Init(options)), filepath.Join(dir, "c1")
		edited := must.Get(node.ReadConfig(filepath.Join(folder, ConfigFile)))
		edited.MasterKey = elsewhere
		must.Succeed(t, os.RemoveAll(folder))
		if !namedAtInit {
			must.Succeed(t, errors.Join(os.Mkdir(folder, 0o700), os.WriteFile(filepath.Join(folder, ConfigFile), edited.Encode(), 0o600)))
		}
		must.Get(ReplaceCoordinator(cluster, cluster.Coordinators, "c1", Site{Host: "h4", Rack: "d"}))
		must.Get(addMasterKey(*cluster, ""))
		if files := must.Get(os.ReadDir(folder)); len(files) != 1 || must.Get(node.ReadConfig(filepath.Join(folder, ConfigFile))).MasterKey != elsewhere {
			t.Errorf("with the source named at init (%t), the folder has %v, or names another source", namedAtInit, files)
		}
	}
}
