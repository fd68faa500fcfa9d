package node

import (
	"errors"
	"path/filepath"
	"slices"

	"strake/internal/stream"
	"strake/internal/stream/extent"
)

// A node records which disks it uses. If the list lacks one of them at its next start,
// it opens that disk all the same, and empties it as it would have done while it ran.

// disksInUse is that record.
type disksInUse struct {
	Folder string   `json:"folder"` // The state directory. A copy of the folder must leave the original's disks alone.
	Dirs   []string `json:"dirs"`
}

// noteDisksInUse records those that have not failed, and those that are about to be attached.
func (k *diskKeeper) noteDisksInUse(coming ...string) {
	inUse := &disksInUse{Folder: k.config.stateDir(), Dirs: slices.Clone(coming)}
	for _, d := range k.node.Disks() {
		if d.Failure == "" || d.Hung {
			inUse.Dirs = append(inUse.Dirs, d.Name)
		}
	}
	slices.Sort(inUse.Dirs)
	k.known.update(func(r *known) { r.InUse = inUse })
}

// disksAtStart gives the listed disks, and then those that are left to empty.
func (k *diskKeeper) disksAtStart() (disks []extent.Disk) {
	before, listed := k.known.current(), k.diskDirs(k.config)
	var added []string
	for _, dir := range listed {
		_, had := before.Disks[dir]
		if !had {
			added = append(added, dir)
		}
		disks = append(disks, extent.Disk{Name: dir, Added: !had, Hard: k.config.IsHardDisk(k.config.DataDir, dir), Prepare: func() extent.Disk { return k.openDisk(dir, k.config, false) }})
	}
	if before.InUse == nil || before.InUse.Folder != k.config.stateDir() {
		return disks
	}
	for _, dir := range before.InUse.Dirs {
		_, ofAbandonedBranch := before.Uncleared[dir] // Opening it would delete replicas that no other disk has.
		if !slices.Contains(listed, dir) && !ofAbandonedBranch && (dir != filepath.Clean(k.config.DataDir) || !k.lacksDataDir()) {
			disks = append(disks, extent.Disk{Name: dir, Unlisted: true, Prepare: func() extent.Disk { return k.openUnlisted(dir, added) }})
		}
	}
	return disks
}

func (k *diskKeeper) openUnlisted(dir string, added []string) extent.Disk {
	if hasMoved(dir, added) {
		return extent.Disk{Name: dir, Err: errors.New("it is no longer there")}
	}
	if exists(filepath.Join(dir, hardFile)) {
		return k.openDisk(dir, &Config{HardDisks: []string{dir}}, false)
	}
	return k.openDisk(dir, &Config{Disks: []string{dir}}, false)
}

// resumeEmptying follows the opening of disksAtStart.
func (k *diskKeeper) resumeEmptying(disks []extent.Disk) {
	for _, d := range disks {
		if !slices.ContainsFunc(k.node.Disks(), func(open stream.DiskStatus) bool { return open.Name == d.Name }) {
			k.log.Warn("a disk that is off the list cannot be emptied, and is given up", "disk", d.Name)
			k.release(d.Name)
		} else if d.Unlisted {
			k.applied.Store(nil)
			k.behind.Store(true)
		}
	}
	k.noteDisksInUse()
}
