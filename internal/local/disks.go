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

const diskName = "disk%d"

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
func (p *plan) keepDisks(earlier *admin.Cluster, least int) error {
	for _, config := range p.nodes {
		described, existed := earlier.Node(config.ID)
		folder := filepath.Join(p.dir, config.ID)
		old, err := node.ReadConfig(filepath.Join(folder, ConfigFile))
		if !existed || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if outside, was := diskOutsideFolder(old), filepath.Dir(described.PIDFile); outside != "" && !isSameDir(was, folder) {
			return fmt.Errorf("%s was moved or copied from %s, and lists %s, which may be the original's: "+
				"put that disk's contents in the node's folder, and list it by a relative path", folder, was, outside)
		}
		config.DataDir, config.Disks, config.LogDisk = old.DataDir, old.Disks, old.LogDisk
		if config.Has(admin.Extent) {
			config.Disks = withMoreDisks(old, least)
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

func diskOutsideFolder(config *node.Config) string {
	if !filepath.IsLocal(config.DataDir) {
		return config.DataDir
	}
	for _, dir := range append(slices.Clone(config.Disks), config.LogDisk) {
		if filepath.IsAbs(dir) || !filepath.IsLocal(filepath.Join(config.DataDir, dir)) {
			return dir
		}
	}
	return ""
}

func isSameDir(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}
