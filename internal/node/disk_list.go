package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	configCheckInterval = time.Second

	// listedFile is an empty file which says that the data directory has been on the list of disks, and so is a disk only
	// while it is listed. It lies in the state directory, since that directory may be going because it takes no writes.
	listedFile = "data-dir-listed"

	// hardFile is an empty file in a directory that was last listed as a hard disk. It stays one while it is emptied.
	hardFile = "hard-disk"
)

// DiskDirs lists the directories that hold a node's extents, given its state directory and its data directory. That is one of
// them if the configuration names no others, or if it has extents and has never been on the list.
func (c *Config) DiskDirs(folder, dataDir string) []string {
	return c.diskDirsWith(folder, filepath.Clean(dataDir), exists(filepath.Join(dataDir, extentsDir)))
}

// ownDiskDirs is DiskDirs for a configuration that has been loaded.
func (c *Config) ownDiskDirs() []string { return c.DiskDirs(c.stateDir(), c.DataDir) }

// diskDirs does not touch the data directory, which may hang at any time. It takes one that has yet to answer to hold extents.
func (k *diskKeeper) diskDirs(config *Config) []string {
	return config.diskDirsWith(k.config.stateDir(), filepath.Clean(k.config.DataDir), k.lacksDataDir() || k.dataDirHasExtents.Load())
}

func (c *Config) diskDirsWith(folder, dataDir string, mayHaveExtents bool) (dirs []string) {
	takenOff := !slices.Contains(c.listedDirs(dataDir), dataDir) && exists(filepath.Join(folder, listedFile))
	if len(c.Disks) == 0 || !takenOff && mayHaveExtents {
		dirs = append(dirs, dataDir)
	}
	for _, dir := range c.listedDirs(dataDir) {
		if !slices.Contains(dirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

func (c *Config) listedDirs(dataDir string) (dirs []string) {
	for _, dir := range slices.Concat(c.Disks, []string{c.LogDisk}, c.HardDisks) {
		if dir != "" {
			dirs = append(dirs, within(dataDir, dir))
		}
	}
	return dirs
}

func (c *Config) hasDisksOf(other *Config) bool {
	return slices.Equal(c.Disks, other.Disks) && c.LogDisk == other.LogDisk && slices.Equal(c.HardDisks, other.HardDisks)
}

// IsHardDisk reports whether one of DiskDirs is listed as a hard disk.
func (c *Config) IsHardDisk(dataDir, dir string) bool {
	return slices.ContainsFunc(c.HardDisks, func(hard string) bool { return dir == within(dataDir, hard) })
}

// mixesClasses reports whether a directory would be both an SSD and a hard disk.
func (c *Config) mixesClasses() bool {
	isHard := func(dir string) bool { return c.IsHardDisk(c.DataDir, within(c.DataDir, dir)) }
	return isHard(".") || isHard(c.LogDisk) || slices.ContainsFunc(c.Disks, isHard)
}

// markClass keeps the hardFile.
func markClass(dir string, hard bool) error {
	switch path := filepath.Join(dir, hardFile); {
	case hard == exists(path):
		return nil
	case hard:
		return WriteFile(path, nil)
	default:
		return os.Remove(path)
	}
}

func (c *Config) isLogDisk(dataDir, dir string) bool {
	return c.LogDisk != "" && dir == within(dataDir, c.LogDisk)
}

func within(dataDir, dir string) string {
	if filepath.IsAbs(dir) {
		return filepath.Clean(dir)
	}
	return filepath.Join(dataDir, dir)
}

func modifiedAt(path string) time.Time {
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// readList reads node.toml. Once that has had another list, the one before counts as carried out no more, though it may come back.
func (k *diskKeeper) readList() (*Config, error) {
	k.reading.Lock()
	defer k.reading.Unlock()
	config, _, err := k.config.overrides.read(k.config.path)
	if applied := k.applied.Load(); err == nil && applied != nil && !config.hasDisksOf(applied) {
		k.applied.Store(nil)
	}
	return config, err
}

// unfinished says why the manager may not know the disks that node.toml asks for. It reads the file
// itself, so an operator who edits it and then asks for the status never hears of the state before.
func (k *diskKeeper) unfinished() string {
	switch _, err := k.readList(); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return admin.DiskListIsUnreadable + err.Error()
	case k.applied.Load() == nil:
		k.behind.Store(true)
		return admin.DisksAreChanging
	}
	if k.node.HasUnreportedDisks() {
		return admin.DisksAreChanging
	}
	return ""
}

// follow acts whenever node.toml has been written or touched, and until what that asks for is done.
func (k *diskKeeper) follow(ctx context.Context, seen time.Time) {
	if !k.markListing(k.config) {
		k.applied.Store(nil)
	}
	for range wait.Ticks(ctx, configCheckInterval) {
		k.noteDisksInUse()
		at := modifiedAt(k.config.path)
		touched, behind := !at.Equal(seen), k.behind.Swap(false)
		if !touched && !behind {
			continue
		}
		seen = at
		if err := k.apply(touched); err != nil {
			k.log.Error("the disks stay as they are, since the configuration cannot be read", "error", err)
		}
	}
}

// apply does as much as it can of what node.toml asks for.
func (k *diskKeeper) apply(touched bool) error {
	config, err := k.readList()
	if err != nil {
		return err
	}
	finished := k.update(config, touched)
	if k.markListing(config) && finished {
		k.applied.Store(config)
	}
	return nil
}

// markListing keeps the listedFile. With no list the data directory is a disk again, and stays one when a list appears.
func (k *diskKeeper) markListing(config *Config) (ok bool) {
	dataDir := filepath.Clean(k.config.DataDir)
	path := filepath.Join(k.config.stateDir(), listedFile)
	listed := slices.ContainsFunc(config.Disks, func(dir string) bool { return within(dataDir, dir) == dataDir })
	var err error
	if marked := exists(path); listed && !marked {
		err = WriteFile(path, nil)
	} else if marked && len(config.Disks) == 0 {
		err = os.Remove(path)
	}
	if err != nil {
		k.log.Error("cannot record whether the data directory is on the list of disks", "error", err)
	}
	return err == nil
}

// hasMoved reports whether a disk is no longer at dir, or is now listed under another path.
func hasMoved(dir string, added []string) bool {
	here, err := os.Stat(dir)
	return err != nil || lacksLabel(dir) || slices.ContainsFunc(added, func(other string) bool {
		there, err := os.Stat(other)
		return err == nil && os.SameFile(here, there)
	})
}

// isSeenToHaveMoved is hasMoved for a disk that may have only just begun to hang.
func (k *diskKeeper) isSeenToHaveMoved(dir string, added []string) bool {
	answer := make(chan bool, 1)
	go func() { answer <- k.hasMoved(dir, added) }()
	moved, _ := wait.Within(context.Background(), answer, dataDirHungAfter)
	return moved
}

// update empties and lets go of the disks that are no longer listed, opens those that are new, and reports whether all that are to go have gone.
// A disk that cannot be emptied goes first: a new disk may hold the same replicas, and would lose them as duplicates.
// Emptying comes last, or the node would offer no room until the new disks were open.
// A failed disk is opened again only if asked, since the empty directory in its place may be only a mount point.
func (k *diskKeeper) update(config *Config, asked bool) (finished bool) {
	wanted, known := k.diskDirs(config), k.node.Disks()
	added := slices.DeleteFunc(slices.Clone(wanted), func(dir string) bool {
		return slices.ContainsFunc(known, func(d stream.DiskStatus) bool { return d.Name == dir })
	})
	var leaving, released []string
	finished = true
	letGo := func(dir string) {
		if k.release(dir) {
			released = append(released, dir)
		} else {
			finished = false
		}
	}
	for _, d := range known {
		switch {
		case slices.Contains(wanted, d.Name):
			k.node.Keep(d.Name, config.isLogDisk(k.config.DataDir, d.Name))
		case k.node.CanDrain(d.Name) && (d.Hung || !k.isSeenToHaveMoved(d.Name, added)):
			leaving = append(leaving, d.Name)
		default:
			letGo(d.Name)
		}
	}
	for _, dir := range wanted {
		stays := slices.ContainsFunc(known, func(d stream.DiskStatus) bool {
			return d.Name == dir && (d.Failure == "" && d.Hard == config.IsHardDisk(k.config.DataDir, dir) || d.Failure != "" && !asked)
		})
		if !stays && k.release(dir) {
			k.attach(dir, config)
		} else if slices.Contains(added, dir) {
			finished = false
			k.behind.Store(true)
		}
	}
	for _, dir := range leaving {
		if k.node.Drain(dir) {
			finished = false
			k.behind.Store(true)
		} else {
			letGo(dir)
		}
	}
	k.known.forgetDisks(func(dir, _ string) bool {
		return slices.Contains(released, dir) && dir != filepath.Clean(k.config.DataDir)
	})
	for _, dir := range released {
		k.node.Detach(dir)
		k.log.Info("a disk is no longer used", "disk", dir)
	}
	k.noteDisksInUse()
	return finished
}

func (k *diskKeeper) attach(dir string, config *Config) {
	d := k.openDisk(dir, config, true)
	k.noteDisksInUse(dir)
	if k.node.Attach(d) == nil {
		k.log.Info("a disk is in service", "disk", dir)
	}
}
