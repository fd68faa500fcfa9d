package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"strake/internal/disk"
	"strake/internal/membership"
	"strake/internal/wire"
)

const (
	// KnownFile lies in the state directory.
	KnownFile = "known.json"

	// foundedFile lies beside node.toml, and holds the cluster's ID. It is no KnownFile, so that a folder can be copied over a node's own and take nothing away.
	foundedFile = "founded"
)

// known is what a node must remember even when it has none of its disks, since an
// empty directory may be only the point at which one has yet to be mounted.
type known struct {
	Cluster     string             `json:"cluster"`
	Node        string             `json:"node"`
	Incarnation uint64             `json:"founding,string"`
	New         bool               `json:"new,omitempty"`   // Means nothing now, but files of format 6 may have it, and the checksum covers it.
	Disks       map[string]string  `json:"disks,omitempty"` // The disk.Place of each directory that has had a label.
	Lineage     membership.Lineage `json:"lineage,omitempty"`
	Checksum    uint32             `json:"checksum"`

	// Uncleared names the directories that have not been opened since the node left a branch, each with that branch.
	Uncleared map[string]membership.Lineage `json:"uncleared,omitempty"`

	InUse *disksInUse `json:"in_use,omitempty"` // It begins with format 8.
}

func (k known) checksum() uint32 {
	input := fmt.Appendln(nil, k.Cluster, k.Node, k.Incarnation, k.New, k.Disks)
	if len(k.Lineage) > 0 {
		input = append(input, wire.Marshal(k.Lineage)...)
	}
	for _, dir := range slices.Sorted(maps.Keys(k.Uncleared)) {
		input = append(fmt.Appendln(input, dir), wire.Marshal(k.Uncleared[dir])...)
	}
	if k.InUse != nil {
		input = fmt.Appendln(input, k.InUse.Folder, k.InUse.Dirs)
	}
	return crc32.ChecksumIEEE(input)
}

func (k known) store(path string) error {
	k.Checksum = k.checksum()
	return writeJSON(path, k)
}

// MarkFounded records in an operator's directory, or a coordinator's folder there, that the cluster has been founded.
// No later copy of it then founds the cluster again. A folder in which the node itself runs needs no mark.
func MarkFounded(folder, cluster string) error {
	if exists(filepath.Join(folder, KnownFile)) || !exists(folder) || IsMarkedFounded(folder, cluster) {
		return nil
	}
	return WriteFile(filepath.Join(folder, foundedFile), []byte(cluster))
}

// IsMarkedFounded reports whether MarkFounded has marked the folder, or the one of which it is a copy.
func IsMarkedFounded(folder, cluster string) bool {
	mark, err := os.ReadFile(filepath.Join(folder, foundedFile))
	return err == nil && string(mark) == cluster
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// RemembersIncarnation reports whether the node in folder has been in an incarnation of that cluster.
func RemembersIncarnation(folder, cluster, id string) bool {
	encoded, _ := os.ReadFile(filepath.Join(folder, KnownFile))
	k, valid := decodeKnown(encoded, cluster, id)
	return valid && k.Incarnation != 0
}

func decodeKnown(encoded []byte, cluster, id string) (k known, valid bool) {
	err := json.Unmarshal(encoded, &k)
	return k, err == nil && k.Checksum == k.checksum() && k.Cluster == cluster && k.Node == id
}

// knownKeeper stores each change to what is known.
type knownKeeper struct {
	path          string
	log           *slog.Logger
	markedFounded bool

	mu    sync.Mutex
	known known // Its maps are replaced, and never changed.
}

// openKnown starts afresh if the file is damaged or another node's. The disks' labels then tell it again.
func openKnown(config *Config, log *slog.Logger) (*knownKeeper, error) {
	folder := config.stateDir()
	k := &knownKeeper{path: filepath.Join(folder, KnownFile), log: log, markedFounded: IsMarkedFounded(config.folder(), config.Cluster)}
	encoded, err := os.ReadFile(k.path)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing {
		err = unix.Access(folder, unix.W_OK)
	}
	if err != nil {
		return nil, fmt.Errorf("the node must be able to keep %s: %w", k.path, err)
	}
	var valid bool
	k.known, valid = decodeKnown(encoded, config.Cluster, config.ID)
	if !valid {
		if !missing {
			log.Warn("a file is damaged, or another node's; writing a new one", "file", k.path)
		}
		k.known = known{Cluster: config.Cluster, Node: config.ID}
	}
	return k, nil
}

func (k *knownKeeper) current() known {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.known
}

// update carries on if the file cannot be stored, as a label's does.
func (k *knownKeeper) update(change func(*known)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.known
	next.Disks = map[string]string{}
	maps.Copy(next.Disks, k.known.Disks)
	change(&next)
	if reflect.DeepEqual(next, k.known) {
		return
	}
	k.known = next
	if err := next.store(k.path); err != nil {
		k.log.Error("cannot store what the node knows of its cluster and its disks", "file", k.path, "error", err)
	}
}

// store is update for a change that must not count unless it is durable. It must leave Disks alone.
func (k *knownKeeper) store(change func(*known)) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.known
	change(&next)
	if err := next.store(k.path); err != nil {
		return err
	}
	k.known = next
	return nil
}

// noteDisk records a directory once it has a label.
func (k *knownKeeper) noteDisk(dir string) {
	if !lacksLabel(dir) {
		place := disk.Place(dir)
		k.update(func(r *known) { r.Disks[dir] = place })
	}
}

func (k *knownKeeper) forgetDisks(gone func(dir, place string) bool) {
	disks := maps.Clone(k.current().Disks)
	maps.DeleteFunc(disks, func(dir, place string) bool { return !gone(dir, place) }) // It may wait for a disk, so not under the lock.
	k.update(func(r *known) {
		for dir := range disks {
			delete(r.Disks, dir)
		}
	})
}

var errUnmounted = errors.New("it has lost its label, and does not lie on the volume that it did")

// checkDisk refuses a directory that has lost its label, unless it may be new and is no bare mount point.
// An empty label counts as damaged and is replaced, so making one tells even a stopped node that a disk is new.
func (k *knownKeeper) checkDisk(dir string, mayBeNew bool) error {
	switch place, had := k.current().Disks[dir]; {
	case !had || !lacksLabel(dir):
		return nil
	case place != disk.Place(dir):
		return fmt.Errorf("%w: mount that, and touch a running node's node.toml; or, to use the directory as a new disk, touch %s", errUnmounted, filepath.Join(dir, labelFile))
	case !mayBeNew:
		return fmt.Errorf("it has lost its label: put its disk back; or, if this is a new disk, touch the running node's node.toml, or touch %s before you start the node", filepath.Join(dir, labelFile))
	}
	return nil
}
