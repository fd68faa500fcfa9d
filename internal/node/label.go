package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/disk"
)

const labelFile = "label.json"

// label says whose disk a data directory is, and keeps the little that a node
// learns about its cluster and must know again at its next start.
type label struct {
	Format   coordinator.Format `json:"format"` // The cluster's, and so the newest that the directory may hold.
	Cluster  string             `json:"cluster"`
	Node     string             `json:"node"`
	Founding uint64             `json:"founding,string"`
	Roster   coordinator.Roster `json:"coordinators"`
	Checksum uint32             `json:"checksum"`
}

// labelKeeper holds a label and stores each change to it.
type labelKeeper struct {
	path string
	log  *slog.Logger

	mu    sync.Mutex
	label label
}

// openLabel refuses a disk that belongs elsewhere. A label that is damaged is
// made afresh, since all in it can be learnt again.
func openLabel(dir string, config *Config, log *slog.Logger) (*labelKeeper, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	k := &labelKeeper{path: filepath.Join(dir, labelFile), log: log}
	encoded, err := os.ReadFile(k.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	switch l := &k.label; {
	case json.Unmarshal(encoded, l) != nil || l.Checksum != l.checksum():
		if err == nil {
			log.Warn("the disk's label is damaged; writing a new one", "file", k.path)
		}
		*l = label{Format: cmp.Or(config.Coordinators.Format, coordinator.OldestFormat), Cluster: config.Cluster, Node: config.ID}
	case l.Format.Check() != nil:
		return nil, fmt.Errorf("%s %w; it was left untouched: run the version that wrote it, or start with an empty directory", dir, l.Format.Check())
	case l.Cluster != config.Cluster:
		return nil, fmt.Errorf("%s is a disk of the cluster %s, not of %s", dir, l.Cluster, config.Cluster)
	case l.Node != config.ID:
		return nil, fmt.Errorf("%s is the disk of the node %s, not of %s", dir, l.Node, config.ID)
	}
	k.label.Roster.Format = k.label.Format // Which the checksum covers.
	k.label.Roster, _ = config.Coordinators.Merge(k.label.Roster)
	if err := checkMembership(k.label.Roster, config.ID); err != nil {
		return nil, err
	}
	k.update(func(*label) {})
	return k, nil
}

// checksum covers what must not be believed if it has been changed by accident.
// It is the same in every format, so that a later one is refused and not replaced.
func (l *label) checksum() uint32 {
	covered := fmt.Appendln(nil, l.Format, l.Cluster, l.Node, l.Founding, l.Roster.Version, l.Roster.Seats)
	for _, removal := range l.Roster.Removed {
		covered = fmt.Appendln(covered, removal.ID, removal.KeyID)
	}
	return crc32.ChecksumIEEE(covered)
}

// restore writes the label again if its directory has been emptied, and fails if another is in its place.
func (k *labelKeeper) restore() error {
	k.mu.Lock()
	known := k.label
	k.mu.Unlock()
	if _, err := openLabel(filepath.Dir(k.path), &Config{Cluster: known.Cluster, ID: known.Node}, k.log); err != nil {
		return err
	}
	k.update(func(*label) {})
	return nil
}

// update carries on if the label cannot be stored: a node with a full disk still serves reads.
func (k *labelKeeper) update(change func(*label)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(&k.label)
	k.label.Format = k.label.Roster.Format
	k.label.Checksum = k.label.checksum()
	encoded, err := json.MarshalIndent(k.label, "", "  ")
	if err == nil {
		err = WriteFile(k.path, append(encoded, '\n'))
	}
	if err != nil {
		k.log.Error("cannot store the disk's label", "error", err)
	}
}

// WriteFile is disk.WriteFile for bytes.
func WriteFile(path string, content []byte) error {
	return disk.WriteFile(path, bytes.NewReader(content))
}
