package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"strake/internal/admin"
	"strake/internal/node"
)

// Both are relative to the data directory. A hard disk lies beside that.
const diskName, hardDiskName = "disk%d", "../hdd%d"

// diskNames lists a new node's disks. One alone is its data directory.
func diskNames(count int, keepsDataDir bool) (names []string) {
	if count == 1 {
		return nil
	}
	for i := 1; i <= count; i++ {
		names = append(names, fmt.Sprintf(diskName, i))
	}
	if keepsDataDir {
		names[0] = "."
	}
	return names
}

// keepDisks leaves each node the disks that its node.toml lists, which may have been edited, since what is
// on a disk that is left out counts as lost. A storage node that has fewer than least gets more.
func (p *plan) keepDisks(earlier *admin.Cluster, least, leastHard int) error {
	for _, config := range p.nodes {
		described, existed := earlier.Node(config.ID)
		old, err := node.ReadConfig(filepath.Join(p.dir, config.ID, ConfigFile))
		if !existed || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		// The node's folder may be a link, so it is the cluster's directory that tells a copy from its original.
		if outside, was := dirOutside(p.dir, old), filepath.Dir(filepath.Dir(described.PIDFile)); outside != "" && !isSameDir(was, p.dir) {
			return fmt.Errorf("%s was moved or copied from %s, and %s uses %s, which leads out of it and may be the original's: "+
				"put that directory's contents in the node's folder, and list it by a relative path with no link in it", p.dir, was, config.ID, outside)
		}
		config.DataDir, config.Disks, config.LogDisk = old.DataDir, old.Disks, old.LogDisk
		if config.Has(admin.Extent) {
			config.Disks, config.HardDisks = withMoreDisks(old, least), withMoreHardDisks(old.HardDisks, leastHard)
		}
	}
	return nil
}

// withMoreDisks keeps the data directory as the first disk, if it was the only one.
func withMoreDisks(config *node.Config, least int) []string {
	names := slices.Clone(config.Disks)
	if len(names) == 0 && least > 1 {
		names = []string{"."}
	}
	for i := len(names) + 1; len(names) > 0 && len(names) < least; i++ {
		if name := fmt.Sprintf(diskName, i); !slices.Contains(names, name) && name != config.LogDisk {
			names = append(names, name)
		}
	}
	return names
}

func withMoreHardDisks(names []string, least int) []string {
	for i := 1; len(names) < least; i++ {
		if name := fmt.Sprintf(hardDiskName, i); !slices.Contains(names, name) {
			names = append(slices.Clip(names), name)
		}
	}
	return names
}

// dirOutside names a directory of a node that is not within the cluster's, if there is one.
func dirOutside(root string, config *node.Config) string {
	folder, dataDir := filepath.Join(root, config.ID), config.DataDir
	if !filepath.IsAbs(dataDir) {
		dataDir = filepath.Join(folder, dataDir)
	}
	for _, dir := range append(config.DiskDirs(folder, dataDir), dataDir, folder) {
		if !isWithin(root, dir) {
			return dir
		}
	}
	return ""
}

// isWithin follows links. One that leads nowhere may lead to a volume that is not mounted yet.
func isWithin(root, path string) bool {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return isWithin(root, filepath.Dir(path))
	}
	root, errRoot := filepath.EvalSymlinks(root)
	path, errPath := filepath.EvalSymlinks(path)
	rest, err := filepath.Rel(root, path)
	return errors.Join(errRoot, errPath, err) == nil && filepath.IsLocal(rest)
}

func isSameDir(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}
