package operations_test

import (
	"archive/zip"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/test/cluster"
	"strake/test/must"
)

var writeSample = flag.Bool("write-sample", false, "write the sample of the newest format; do so only for a format that has not been released")

// A sample is a cluster that was killed, with rows in tables and in logs, and a backup of it.
func TestSamplesOfEveryFormatCanBeRead(t *testing.T) {
	t.Parallel()
	path := func(version format.Version) string { return fmt.Sprintf("testdata/format-%d.zip", version) }
	const rounds = 6
	if *writeSample {
		makeSample(t, path(format.Newest), rounds)
	}
	for _, version := range []format.Version{2, 6, 7, 8, 9} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			sample := must.Get(zip.OpenReader(path(version)))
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
			c.JSON(nil, "upgrade", "finalize")
			for round := range int64(rounds + 1) {
				must.Succeed(t, more.read(t.Context(), round))
			}
			c.AwaitVerified()
		})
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
	layout := admin.Cluster{Account: c.Account, Key: c.Key, ID: c.ID, Encrypted: true, Coordinators: c.Coordinators}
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
