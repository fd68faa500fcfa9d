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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/format"
	"strake/internal/membership"
	"strake/internal/migrate"
	"strake/internal/wire"
)

const (
	labelFile = "label.json"

	// A disk with extents also has its incarnation in the name of an empty directory, which outlasts damage to the label.
	markPrefix = "founding-"

	labelRetryPause = 2 * time.Second
)

// label says whose disk a data directory is, and keeps the little that a node
// learns about its cluster and must know again at its next start.
type label struct {
	Format      format.Version         `json:"format"` // The cluster's, and so the newest that the directory may hold.
	Cluster     string                 `json:"cluster"`
	Node        string                 `json:"node"`
	Incarnation uint64                 `json:"founding,string"`
	Membership  coordinator.Membership `json:"coordinators"`
	Checksum    uint32                 `json:"checksum"`

	// Format 7 adds these. Checksum must not cover them, or earlier releases would take the label for damaged, and replace it.
	Lineage        membership.Lineage `json:"lineage,omitempty"` // The one under which the disk's replicas were made.
	SecondChecksum uint32             `json:"second_checksum,omitempty"`
}

// labelKeeper holds a label and stores each change to it.
type labelKeeper struct {
	dir   string
	marks bool
	log   *slog.Logger

	stamped atomic.Bool // The label has an incarnation. Unlike mu, which is held across writes, this cannot hang with the disk.

	mu     sync.Mutex
	label  label
	stored bool // It has been on the disk.
	owed   bool // It is about to be stored again.
}

var errDamagedLabel = errors.New("the disk's label is damaged")

func isUnlabelled(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedLabel)
}

func lacksLabel(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, labelFile))
	return errors.Is(err, fs.ErrNotExist)
}

// isSaidToBeNew reports whether an operator has made an empty label.
func isSaidToBeNew(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, labelFile))
	return err == nil && info.Size() == 0
}

// readLabel refuses a disk that belongs elsewhere. Founding is the node's, or 0 for any.
// With an error that isUnlabelled, it still gives the disk's incarnation, if that is marked.
func readLabel(dir string, config *Config, incarnation uint64) (label, error) {
	l, err := readLabelFile(dir, config)
	if isUnlabelled(err) {
		l.Incarnation = readMark(dir)
	}
	if l.Incarnation != incarnation && l.Incarnation != 0 && incarnation != 0 {
		return label{}, fmt.Errorf("%s is a disk of the founding %d, and this node belongs to %d; it was left untouched: %s", dir, l.Incarnation, incarnation, coordinator.SeeIncarnations)
	}
	return l, err
}

func readMark(dir string) (incarnation uint64) {
	entries, _ := os.ReadDir(dir) // A disk that cannot be listed cannot be opened either.
	for _, entry := range entries {
		if _, err := fmt.Sscanf(entry.Name(), markPrefix+"%d", &incarnation); err == nil {
			break
		}
	}
	return incarnation
}

// decodeLabelFile returns a label only if its checksum is right.
func decodeLabelFile(dir string) (l label, err error) {
	encoded, err := os.ReadFile(filepath.Join(dir, labelFile))
	if err != nil {
		return label{}, err
	}
	if json.Unmarshal(encoded, &l) != nil || l.Checksum != l.checksum() || l.Format <= format.Newest && l.SecondChecksum != l.secondChecksum() {
		return label{}, errDamagedLabel
	}
	return l, nil
}

func (l *label) checkFormat(dir string) error {
	if err := migrate.Format(l.Format).Check(); err != nil {
		return fmt.Errorf("%s %w; it was left untouched: run the version that wrote it, or give the node another directory", dir, err)
	}
	return nil
}

func readLabelFile(dir string, config *Config) (label, error) {
	switch l, err := decodeLabelFile(dir); {
	case err != nil:
		return label{}, err
	case l.checkFormat(dir) != nil:
		return label{}, l.checkFormat(dir)
	case l.Cluster != config.Cluster:
		return label{}, fmt.Errorf("%s is a disk of the cluster %s, not of %s", dir, l.Cluster, config.Cluster)
	case l.Node != config.ID:
		return label{}, fmt.Errorf("%s is the disk of the node %s, not of %s", dir, l.Node, config.ID)
	default:
		return l, nil
	}
}

// openLabel makes a label afresh if it is missing or damaged, since all in it can be learnt again.
func openLabel(dir string, config *Config, incarnation uint64, log *slog.Logger) (*labelKeeper, error) {
	l, err := readLabel(dir, config, incarnation)
	if errors.Is(err, errDamagedLabel) {
		log.Warn("the disk's label is damaged or empty; writing a new one", "dir", dir)
	}
	if isUnlabelled(err) {
		l = label{Format: cmp.Or(config.Coordinators.Format, format.Oldest), Cluster: config.Cluster, Node: config.ID, Incarnation: l.Incarnation}
	} else if err != nil {
		return nil, err
	}
	l.Incarnation = cmp.Or(l.Incarnation, incarnation)
	l.Membership.Format = l.Format // Which the checksum covers.
	l.Membership, _ = config.Coordinators.Merge(l.Membership)
	l.Membership.Format = migrate.Format(l.Membership.Format)
	if err := checkMembership(l.Membership, config.ID); err != nil {
		return nil, err
	}
	k := &labelKeeper{dir: dir, marks: config.Has(admin.Extent), log: log, label: l}
	return k, k.create()
}

// checksum covers what must not be believed if it has been changed by accident.
// No later format may change what it covers, so that their labels are refused and not replaced.
func (l *label) checksum() uint32 {
	return crc32.ChecksumIEEE(l.checksumInput())
}

// secondChecksum covers the fields that format 7 has added. It is 0 if they are empty.
func (l *label) secondChecksum() uint32 {
	var input []byte
	if len(l.Lineage) > 0 {
		input = wire.Marshal(l.Lineage)
	}
	for _, replacement := range l.Membership.Replacements {
		input = append(input, wire.Marshal(replacement)...)
	}
	return crc32.ChecksumIEEE(input)
}

// checksumInput names each field that it prints, so that no change to a struct alters it.
func (l *label) checksumInput() []byte {
	var members []string
	for _, member := range l.Membership.Members {
		members = append(members, fmt.Sprintf("{%s %s %s}", member.ID, member.Addr, member.RaftAddr))
	}
	input := fmt.Appendf(nil, "%d %s %s %d %d [%s]\n", l.Format, l.Cluster, l.Node, l.Incarnation, l.Membership.Version, strings.Join(members, " "))
	for _, removal := range l.Membership.Removed {
		input = fmt.Appendf(input, "%s %s\n", removal.ID, removal.KeyID)
		if removal.MemberID != "" { // Labels from before format 6 have none.
			input = fmt.Appendf(input, "%s %d\n", removal.MemberID, removal.Generation)
		}
	}
	return input
}

func (k *labelKeeper) current() label {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.label
}

// create writes the label, whatever is in its place. It fails only if there can be no directory.
func (k *labelKeeper) create() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := disk.MakeDirs(k.dir); err != nil {
		return err
	}
	k.stored = false
	_ = k.storeLocked() // It has been logged.
	return nil
}

// stamp gives the label an incarnation, if it has none.
func (k *labelKeeper) stamp(incarnation uint64) {
	if incarnation != 0 && !k.stamped.Load() && k.current().Incarnation == 0 {
		k.update(func(l *label) { l.Incarnation = incarnation })
	}
}

// extendLineage records that the disk may hold replicas of later recoveries of its own branch.
func (k *labelKeeper) extendLineage(lineage membership.Lineage) error {
	own := k.current()
	if found, _ := readLabelFile(k.dir, &Config{Cluster: own.Cluster, ID: own.Node}); found.Lineage.Extends(lineage) {
		return nil
	}
	return k.rewrite(func(l *label) {
		if lineage.Extends(l.Lineage) {
			l.Lineage = lineage
		}
	})
}

// replaceLineage is for a disk that has been cleared of an abandoned branch.
func (k *labelKeeper) replaceLineage(lineage membership.Lineage) error {
	return k.rewrite(func(l *label) { l.Lineage = lineage })
}

// update carries on if the label cannot be stored: a node with a full disk still serves reads.
func (k *labelKeeper) update(change func(*label)) {
	_ = k.rewrite(change) // It has been logged.
}

// rewrite writes over no label but its own, and not where that has gone: a volume may have been mounted or unmounted since.
func (k *labelKeeper) rewrite(change func(*label)) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.label
	found, err := readLabel(k.dir, &Config{Cluster: before.Cluster, ID: before.Node}, 0)
	if err == nil && !before.Lineage.Extends(found.Lineage) { // It describes the replicas, which have come with the directory.
		k.label.Lineage = found.Lineage
	}
	change(&k.label)
	switch {
	case err != nil && (!isUnlabelled(err) || errors.Is(err, fs.ErrNotExist) && k.stored):
	case !slices.Contains([]uint64{0, before.Incarnation, k.label.Incarnation}, found.Incarnation):
		err = fmt.Errorf("a disk of another founding has taken the place of %s, and is left untouched", k.dir)
	default:
		return k.storeLocked()
	}
	k.noteFailureLocked(err)
	return err
}

func (k *labelKeeper) storeLocked() error {
	k.stamped.Store(k.label.Incarnation != 0)
	k.label.Format = k.label.Membership.Format
	k.label.Checksum, k.label.SecondChecksum = k.label.checksum(), k.label.secondChecksum()
	err := writeJSON(filepath.Join(k.dir, labelFile), k.label)
	k.stored = k.stored || err == nil
	if err == nil && k.marks && k.label.Incarnation != 0 {
		err = disk.MakeDirs(filepath.Join(k.dir, fmt.Sprint(markPrefix, k.label.Incarnation)))
	}
	if err != nil {
		k.noteFailureLocked(err)
	}
	return err
}

// noteFailureLocked tries again if descriptors were short, since the label may not change again for months.
func (k *labelKeeper) noteFailureLocked(err error) {
	k.log.Error("cannot store the disk's label", "error", err)
	if disk.IsShortage(err) && !k.owed {
		k.owed = true
		time.AfterFunc(labelRetryPause, func() { k.update(func(*label) { k.owed = false }) })
	}
}

func writeJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(encoded, '\n'))
}

// WriteFile is disk.WriteFile for bytes.
func WriteFile(path string, content []byte) error {
	return disk.WriteFile(path, bytes.NewReader(content))
}
