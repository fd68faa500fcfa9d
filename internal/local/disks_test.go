package local

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
)

func layOutIn(t *testing.T, dir string, shape Shape) *admin.Cluster {
	t.Helper()
	cluster, err := layOut(Options{Dir: dir, Shape: shape})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func editConfig(t *testing.T, dir, id string, edit func(*node.Config)) {
	t.Helper()
	config, err := node.ReadConfig(filepath.Join(dir, id, ConfigFile))
	if err == nil {
		edit(config)
		err = writeConfig(&admin.Cluster{Dir: dir}, config)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestLayingOutAgainKeepsDisksThatWereListedByHand(t *testing.T) {
	dir, volumes := t.TempDir(), t.TempDir()
	volume := func(name string) string { return filepath.Join(volumes, name) }
	layOutIn(t, dir, Shape{Racks: 3, NodesPerRack: 1})
	editConfig(t, dir, "r1n1", func(c *node.Config) { c.Disks, c.LogDisk = []string{volume("a"), "disk3"}, volume("logs") })
	editConfig(t, dir, "c1", func(c *node.Config) { c.DataDir = volume("c1") })
	want := func(cluster *admin.Cluster, id string, disks ...string) {
		t.Helper()
		editConfig(t, dir, id, func(c *node.Config) {
			if !slices.Equal(c.Disks, disks) || id == "r1n1" && c.LogDisk != volume("logs") {
				t.Errorf("%s has %q and %q, want %q", id, c.Disks, c.LogDisk, disks)
			}
		})
		if c1, _ := cluster.Node("c1"); c1.DataDir != volume("c1") {
			t.Errorf("c1's data is in %s", c1.DataDir)
		}
	}
	for _, shape := range []Shape{{}, {}, {Disks: 1}} {
		again := layOutIn(t, dir, shape)
		want(again, "r1n1", volume("a"), "disk3")
		want(again, "r2n1")
	}
	grown := layOutIn(t, dir, Shape{Disks: 3})
	want(grown, "r1n1", volume("a"), "disk3", "disk4")
	want(grown, "r2n1", ".", "disk2", "disk3")
}

func TestACopyDoesNotTakeDisksThatAreOutsideIt(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	layOutIn(t, dir, Shape{Racks: 3, NodesPerRack: 1})
	editConfig(t, dir, "r1n1", func(c *node.Config) { c.Disks = []string{t.TempDir()} })
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if _, err := layOut(Options{Dir: copied}); err == nil || !strings.Contains(err.Error(), "moved or copied") {
		t.Errorf("got %v", err)
	}
	editConfig(t, copied, "r1n1", func(c *node.Config) { c.Disks = []string{"../../../outside"} })
	if _, err := layOut(Options{Dir: copied}); err == nil || !strings.Contains(err.Error(), "moved or copied") {
		t.Errorf("got %v", err)
	}
	editConfig(t, copied, "r1n1", func(c *node.Config) { c.Disks = []string{"own"} })
	layOutIn(t, copied, Shape{})
}

// A copy that keeps its links, as cp -a does, would write to the original's disks.
func TestACopyDoesNotFollowLinksToTheDisksOfItsOriginal(t *testing.T) {
	for _, linked := range []string{"r1n1", "r1n1/data", "r1n1/data/disk2", "c1/data"} {
		t.Run(linked, func(t *testing.T) {
			dir, copied, volume := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "volume")
			layOutIn(t, dir, Shape{Racks: 3, NodesPerRack: 1, Disks: 2})
			link := filepath.Join(dir, linked)
			if err := errors.Join(os.MkdirAll(link, 0o700), os.Rename(link, volume), os.Symlink(volume, link), os.CopyFS(copied, os.DirFS(dir))); err != nil {
				t.Fatal(err)
			}
			if _, err := layOut(Options{Dir: copied}); err == nil || !strings.Contains(err.Error(), "moved or copied") {
				t.Errorf("got %v", err)
			}
			layOutIn(t, dir, Shape{})
		})
	}
}

func TestADirectoryMayMoveWithDisksThatAreInsideIt(t *testing.T) {
	dir, moved, alias := t.TempDir(), filepath.Join(t.TempDir(), "moved"), filepath.Join(t.TempDir(), "alias")
	layOutIn(t, dir, Shape{Racks: 3, NodesPerRack: 1})
	editConfig(t, dir, "r1n1", func(c *node.Config) { c.Disks = []string{"../beside", "../linked", "new"} })
	folder := filepath.Join(dir, "r1n1")
	if err := errors.Join(os.Mkdir(filepath.Join(folder, "real"), 0o700), os.Symlink("real", filepath.Join(folder, "linked")), os.Rename(dir, moved), os.Symlink(moved, alias)); err != nil {
		t.Fatal(err)
	}
	layOutIn(t, alias, Shape{})
}
