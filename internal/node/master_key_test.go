package node

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/secret"
	"strake/internal/stream/keyring"
)

func (m machine) put(path, text string) {
	m.Helper()
	m.ok(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600))
}

// Release 0.9.0 took all of these, so none may stop a node.
func TestAMasterKeyAmongTheDataIsReported(t *testing.T) {
	for name, tc := range map[string]struct {
		source        secret.Source
		file, dataDir string
		inside        bool // Otherwise it is only on the same file system, which counts unless the node is on loopback.
	}{
		"beside the data":               {"file:master.key", "master.key", "data", false},
		"under a like name":             {"file:data2/key", "data2/key", "data", false},
		"from a command":                {"command:cat key", "key", "data", false},
		"in data_dir":                   {"file:data/key", "data/key", "data", true},
		"on a listed disk":              {"file:b/x/key", "b/x/key", "data", true},
		"behind a link to data_dir":     {"file:link/key", "data/key", "data", true},
		"in a data_dir that is a link":  {"file:data/key", "data/key", "link", true},
		"data_dir is the folder":        {"file:master.key", "master.key", ".", true},
		"given to a cluster that lacks": {"", "master.key", ".", true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			in := func(name string) string { return filepath.Join(m.config.folder(), name) }
			m.config.MasterKey, m.config.DataDir = tc.source, in(tc.dataDir)
			m.put(in(tc.file), keyring.NewMasterText())
			m.ok(os.MkdirAll(in("data"), 0o700), os.Symlink("data", in("link")))
			for listen, want := range map[string]bool{"127.0.0.1": tc.inside, "0.0.0.0": name != "from a command"} {
				var exposed string
				m.config.Network.Listen = listen
				masters, err := m.config.openMasterKeys(true, func(path string) { exposed = path })
				m.ok(err)
				if tc.source == "" { // Such a node is asked for its keys when encryption is turned on.
					_, err = masters.Reload()
				}
				if err != nil || len(masters.Held()) != 1 || (exposed != "") != want {
					t.Errorf("listening on %s, it has %d keys and reports %q: %v", listen, len(masters.Held()), exposed, err)
				}
			}
		})
	}
}

// onlyCoordinator is a node.toml with the paths that strake init writes.
func onlyCoordinator() Config {
	return Config{
		Format: ConfigFormat, Cluster: "c", ID: "c1", Rack: "r", Roles: []admin.Role{admin.Coordinator}, DataDir: "data", PIDFile: "pid", MasterKey: secret.File(MasterKeyFile),
		Network:      Network{Host: "h", Listen: "127.0.0.1", RPCPort: 1, AdminPort: 2, RaftPort: 3},
		Coordinators: coordinator.Membership{Members: []coordinator.Member{{ID: "c1"}, {ID: "c2"}, {ID: "c3"}}},
	}
}

func TestAStateDirectoryMovesNoData(t *testing.T) {
	m := newMachine(t)
	folder := m.config.folder()
	for _, tc := range []struct{ setting, flag, want string }{{"/state", "", "/state"}, {"state", "", folder + "/state"}, {"", "/flag", "/flag"}, {"/state", "/flag", "/flag"}} {
		written := onlyCoordinator()
		written.StateDir = tc.setting
		m.put(folder+"/node.toml", string(written.Encode()))
		config, err := Overrides{StateDir: tc.flag}.Load(folder + "/node.toml")
		m.ok(err)
		if config.DataDir != folder+"/data" || config.StateDir != tc.want {
			t.Errorf("with %+v, the data is in %s and the state in %s", tc, config.DataDir, config.StateDir)
		}
	}
}

func TestTheUnitKeepsTheFolderAndTheDataApart(t *testing.T) {
	m := newMachine(t)
	top := m.config.folder()
	unit, err := os.ReadFile("../../deploy/strake@.service")
	m.ok(err)
	script := regexp.MustCompile(`(?m)^ExecStart=sh -c '(.*)'$`).FindStringSubmatch(string(unit))[1]
	script = strings.NewReplacer("exec strake", "exec echo", "/etc/", top+"/etc/", "/var/", top+"/var/", "%i", "c1").Replace(script)
	etc, lib := top+"/etc/strake/c1", top+"/var/lib/strake/c1"
	for _, tc := range []struct{ folder, dataDir, stateDir, wantDataDir, wantStateDir string }{
		{etc, "data", "", lib + "/data", lib},
		{etc, "/mnt/own", "state", "/mnt/own", lib + "/state"},
		{lib, "data", "", lib + "/data", lib}, // As 0.9.0 had it.
		{lib, "data", "/mnt/state", lib + "/data", "/mnt/state"},
	} {
		written := onlyCoordinator()
		written.DataDir, written.StateDir = tc.dataDir, tc.stateDir
		m.put(tc.folder+"/node.toml", string(written.Encode()))
		output, err := exec.Command("sh", "-c", script).Output()
		m.ok(err)
		args := regexp.MustCompile(`^node --config (\S+)(?: --work-dir (\S+))?\n$`).FindStringSubmatch(string(output))
		if args == nil {
			t.Fatalf("the unit runs %q", output)
		}
		config, err := Overrides{WorkDir: args[2]}.Load(args[1])
		m.ok(err)
		if key, _ := config.MasterKey.Path(config.folder()); key != tc.folder+"/master.key" || config.DataDir != tc.wantDataDir || config.StateDir != tc.wantStateDir {
			t.Errorf("with %+v, the key is %s, the data is in %s and the state in %s", tc, key, config.DataDir, config.StateDir)
		}
	}
}
