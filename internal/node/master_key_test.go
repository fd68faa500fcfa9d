package node

import (
	"log/slog"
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

func TestAMasterKeyAmongTheDataIsRefused(t *testing.T) {
	for name, tc := range map[string]struct {
		source          secret.Source
		file, dataDir   string
		refused, warned bool
	}{
		"beside the data":               {"file:master.key", "master.key", "data", false, true},
		"under a like name":             {"file:data2/key", "data2/key", "data", false, true},
		"from a command":                {"command:cat key", "key", "data", false, false},
		"in data_dir":                   {"file:data/key", "data/key", "data", true, true},
		"on a listed disk":              {"file:b/x/key", "b/x/key", "data", true, true},
		"behind a link to data_dir":     {"file:link/key", "data/key", "data", true, true},
		"in a data_dir that is a link":  {"file:data/key", "data/key", "link", true, true},
		"data_dir is the folder":        {"file:master.key", "master.key", ".", true, true},
		"given to a cluster that lacks": {"", "master.key", ".", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			m, key, log := newMachine(t), keyring.NewMasterText(), new(strings.Builder)
			in := func(name string) string { return filepath.Join(m.config.folder(), name) }
			m.config.MasterKey, m.config.DataDir = tc.source, in(tc.dataDir)
			m.put(in(tc.file), key)
			m.ok(os.MkdirAll(in("data"), 0o700), os.Symlink("data", in("link")))
			masters, err := m.config.openMasterKeys(true, slog.New(slog.NewTextHandler(log, nil)))
			if tc.source == "" { // Such a node starts, and is asked for its keys when encryption is turned on.
				m.ok(err)
				_, err = masters.Reload()
			}
			if tc.refused {
				m.wantRefusal(err, "lies inside the data directory")
			} else {
				m.ok(err)
			}
			if held := len(masters.Held()) > 0; held == tc.refused {
				t.Errorf("the key is held: %t", held)
			}
			if warned := strings.Contains(log.String(), "on the file system of the data"); warned != tc.warned {
				t.Errorf("the log has %q", log)
			}
			if left, _ := os.ReadFile(in(tc.file)); string(left) != key {
				t.Error("the key's file has changed")
			}
		})
	}
}

func TestTheUnitKeepsTheFolderAndTheDataApart(t *testing.T) {
	m := newMachine(t)
	top := m.config.folder()
	unit, err := os.ReadFile("../../deploy/strake@.service")
	m.ok(err)
	script := regexp.MustCompile(`(?m)^ExecStart=sh -c '(.*)'$`).FindStringSubmatch(string(unit))[1]
	script = strings.NewReplacer("exec strake", "echo", "/etc/", top+"/etc/", "/var/", top+"/var/", "%i", "c1", "$$", "$").Replace(script)
	written := Config{
		Format: ConfigFormat, Cluster: "c", ID: "c1", Rack: "r", Roles: []admin.Role{admin.Coordinator}, PIDFile: "pid", MasterKey: secret.File(MasterKeyFile),
		Network:      Network{Host: "h", Listen: "127.0.0.1", RPCPort: 1, AdminPort: 2, RaftPort: 3},
		Coordinators: coordinator.Membership{Members: []coordinator.Member{{ID: "c1"}, {ID: "c2"}, {ID: "c3"}}},
	}
	for _, tc := range []struct{ folder, dataDir, wantDataDir string }{
		{top + "/etc/strake/c1", "data", top + "/var/lib/strake/c1/data"},
		{top + "/etc/strake/c1", "/mnt/own", "/mnt/own"},
		{top + "/var/lib/strake/c1", "data", top + "/var/lib/strake/c1/data"}, // As 0.8.0 had it.
	} {
		written.DataDir = tc.dataDir
		m.put(tc.folder+"/node.toml", string(written.Encode()))
		output, err := exec.Command("sh", "-c", script).Output()
		m.ok(err)
		args := strings.Fields(string(output))
		if len(args) != 5 || args[1] != "--config" || args[3] != "--state-dir" {
			t.Fatalf("the unit runs %q", args)
		}
		config, err := Overrides{StateDir: args[4]}.Load(args[2])
		m.ok(err)
		if key, _ := config.MasterKey.Path(config.folder()); key != tc.folder+"/master.key" || config.DataDir != tc.wantDataDir {
			t.Errorf("with the folder %s, the key is %s and the data is in %s", tc.folder, key, config.DataDir)
		}
	}
}
