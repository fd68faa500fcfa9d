package operations_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/test/cluster"
	"strake/test/must"
)

// nextFormat is what a release would change to bring in a format that this build cannot read,
// for both the log and the checkpoints: a file, some text in it, and what replaces that.
var nextFormat = [][3]string{
	{"coordinator/format.go", "NewestFormat Format = ", "NewestFormat Format = 1 + "},
	{"node/storage.go", "server.Config{", "server.Config{Next: func() bool { return p.roster.Current().Format.IsNewest() },"},
	{"coordinator/format.go", "// Check ", "func (f Format) IsNewest() bool { return f == NewestFormat }\n// Check "},
	{"partition/server/server.go", "type Config struct {", "type Config struct {\nNext func() bool"},
	{"partition/server/checkpoint.go", "Format: format,", "Format: map[bool]int{false: format, true: format + 1}[r.server.config.Next()],"},
	{"partition/server/formats.go", "part.Format != format ", "part.Format != format && part.Format != format+1 "},
	{"partition/server/commit.go", "appendHead(tx.scratch[:0])", `appendHead(append(tx.scratch[:0], map[bool]string{true: "\x00"}[r.server.config.Next()]...))`},
	{"partition/server/formats.go", "func parseRecord(encoded []byte) (record, error) {", "func parseRecord(encoded []byte) (record, error) {\nif encoded[0] == 0 { encoded = encoded[1:] }"},
}

func buildNextRelease(t *testing.T) (binary string) {
	dir, replaced := t.TempDir(), map[string]string{}
	for i, edit := range nextFormat {
		path := must.Get(filepath.Abs("../../internal/" + edit[0]))
		source := readFile(t, path)
		if edited, ok := replaced[path]; ok {
			source = readFile(t, edited)
		}
		if !strings.Contains(source, edit[1]) {
			t.Fatalf("%s no longer has %q", edit[0], edit[1])
		}
		replaced[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must.Succeed(t, os.WriteFile(replaced[path], []byte(strings.Replace(source, edit[1], edit[2], 1)), 0o600))
	}
	binary, overlay := filepath.Join(dir, "strake"), filepath.Join(dir, "overlay.json")
	must.Succeed(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	build := exec.Command("go", "build", "-overlay", overlay, "-ldflags", "-X strake/internal/node.release=next", "-o", binary, "../../cmd/strake")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

// Nodes are killed, not drained, so that each build has to replay the other's logs.
func TestUpgradeRollBackAndFinalize(t *testing.T) {
	t.Parallel()
	next, c := buildNextRelease(t), start(t, "a", "b", "c", "d", "a frontend")
	l := startLoad(t, c, "an2", "an2")
	spread(t, c, l)
	use := func(binary string, ids ...string) {
		for _, id := range ids {
			n, _ := c.Node(id)
			if n.Command[0] = binary; id == "an2" {
				c.Terminate(id)
			}
			c.Restart(id)
			awaitHealthy(c)
			l.awaitRounds(c)
		}
	}
	use(next, "an1", "bn1", "c1")
	wantRefusal(t, c, "knows no format after", "upgrade", "finalize")
	use(cluster.Binary(t), "bn1", "an1", "c1")

	use(next, c.IDs("")...)
	var status admin.Upgrade
	if c.JSON(&status, "upgrade", "status"); status.Format != coordinator.NewestFormat || status.Next != status.Format+1 || status.Nodes[0].Version != "next" {
		t.Errorf("with every node upgraded: %+v", status)
	}
	c.Kill("dn1")
	wantRefusal(t, c, "no answer from dn1", "upgrade", "finalize")
	use(next, "dn1")
	c.JSON(nil, "upgrade", "finalize")
	for _, n := range c.Nodes {
		c.Await(n.ID+" to use the new format", func() error {
			return unless(strings.Contains(readFile(t, c.LogFile(n.ID)), fmt.Sprint("format=", status.Next)))
		})
	}
	l.awaitRounds(c)

	c.Kill("bn1")
	old, _ := c.Node("bn1")
	wantNodeToRefuse(t, old.Command, fmt.Sprintf("has format %d", status.Next))
	c.Wipe("bn1") // Now only the others can tell it.
	wantNodeToRefuse(t, old.Command, fmt.Sprintf("the cluster has format %d", status.Next))
	use(next, "bn1", "an1", "cn1", "dn1")
	l.finish(c)
}

var writeSample = flag.Bool("write-sample", false, "write the sample of the newest format; do so only for a format that has not been released")

// A sample is a cluster that was killed, with rows in tables and in logs, and a backup of it.
func TestSamplesOfEveryFormatCanBeRead(t *testing.T) {
	t.Parallel()
	path := func(format coordinator.Format) string { return fmt.Sprintf("testdata/format-%d.zip", format) }
	const rounds = 6
	if *writeSample {
		makeSample(t, path(coordinator.NewestFormat), rounds)
	}
	for format := coordinator.OldestFormat; format <= coordinator.NewestFormat; format++ {
		sample := must.Get(zip.OpenReader(path(format)))
		defer sample.Close()
		c, restored := cluster.Start(t, cluster.Options{Racks: 3, From: sample}), cluster.Start(t, cluster.Options{Racks: 3})
		restored.JSON(nil, "backup", "restore", "--from", filepath.Join(c.Dir, "backup"))
		for round := range int64(rounds) {
			must.Succeed(t, (&client{Clients: c.Clients(), name: "sample"}).read(t.Context(), round))
			must.Succeed(t, (&client{Clients: restored.Clients(), name: "sample"}).read(t.Context(), round/2))
		}
		more := &client{Clients: c.Clients(), name: "sample"}
		more.rounds.Store(rounds)
		must.Succeed(t, more.round(t.Context()))
		c.AwaitVerified()
	}
}

func makeSample(t *testing.T, path string, rounds int) {
	c := cluster.Start(t, cluster.Options{Racks: 3})
	writer := &client{Clients: c.Clients(), name: "sample"}
	must.Succeed(t, writer.prepare(t.Context()))
	for round := range rounds {
		if must.Succeed(t, writer.round(t.Context())); round == rounds/2 {
			c.JSON(nil, "backup", "create", "--to", filepath.Join(c.Dir, "backup"))
		}
	}
	c.KillAll()
	// What remains of the layout says nothing of the machine that made it.
	layout := admin.Cluster{Account: c.Account, Key: c.Key, ID: c.ID, Coordinators: c.Coordinators}
	must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, admin.LayoutFile), layout.Encode(), 0o600))
	must.Succeed(t, filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{admin.ClusterFile, "node.toml", "known.json", "pid", "up.pid", "log", "up.log"}, entry.Name()) {
			return os.Remove(path)
		}
		return err
	}))
	file := must.Get(os.Create(path))
	archive := zip.NewWriter(file)
	must.Succeed(t, archive.AddFS(os.DirFS(c.Dir)))
	must.Succeed(t, archive.Close())
	must.Succeed(t, file.Close())
}
