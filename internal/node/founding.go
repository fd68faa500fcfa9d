package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"strake/internal/admin"
	"strake/internal/membership"
	"strake/internal/rpc"
)

// A node belongs to one incarnation, which it takes from a leader or a rebuild, and uses no disk that names another.
// It keeps the number beside node.toml and in the label of every disk. A node that has lost the former presumes the
// incarnation that its disks name, so that a rebuild can read them, but records it only once a leader has confirmed it.

// identity is who a node is, by its folder and its disks' labels: its cluster, incarnation and lineage. It is settled
// before any role starts, and knows nothing of those.
type identity struct {
	config      *Config
	log         *slog.Logger
	credentials *credentials  // Nil without TLS.
	endpoint    *rpc.Endpoint // Nil until the data directory has been opened.

	known    *knownKeeper
	presumed atomic.Uint64 // The incarnation that its disks name. It counts only while known has none.
	lineage  lineageState
	migrated atomic.Bool // Its cluster has had the format whose rows migrate rewrites.

	label             atomic.Pointer[labelKeeper] // Of the data directory, or its copy.
	diskLabels        sync.Map                    // The *labelKeeper of each other disk that is open, by its directory.
	lateDataDir       *dataDirOpening             // Nil unless the node has started without that directory.
	dataDirHasExtents atomic.Bool                 // It had when it was checked, or has been opened as a disk since.
}

// incarnationOfDisks is for a node that does not remember its incarnation. Any one disk may be stale, so all must agree. One that
// names none may be a mount point, and is passed over only if it is said to be new, has format 2, or is the data directory, which a reinstallation empties.
func incarnationOfDisks(config *Config) (incarnation uint64, err error) {
	var source, silent string
	dataDir := filepath.Clean(config.DataDir)
	for _, dir := range append(config.ownDiskDirs(), dataDir) {
		l, err := readLabel(dir, config, 0)
		switch {
		case isUnreadable(err):
			return 0, fmt.Errorf("this node does not know its founding, and a label that may name it cannot be read: %w; "+
				"mend that disk, or take it off the list", err)
		case l.Incarnation == 0:
			if dir != dataDir && !isSaidToBeNew(dir) && !l.predatesIncarnations() {
				silent = dir
			}
		case incarnation == 0:
			incarnation, source = l.Incarnation, dir
		case incarnation != l.Incarnation:
			return 0, fmt.Errorf("%s and %s are disks of different foundings, and were left untouched: list only those of the right one", source, dir)
		}
	}
	if incarnation != 0 && silent != "" {
		return 0, fmt.Errorf("this node does not know its founding, and %s names one that %s does not: mount that disk, or take it off the list; "+
			"or, if it is a new disk, make %s an empty file", source, silent, filepath.Join(silent, labelFile))
	}
	return incarnation, nil
}

// incarnation is 0 until the node has had one.
func (n *identity) incarnation() uint64 {
	return cmp.Or(n.known.current().Incarnation, n.presumed.Load())
}

// presumeIncarnation goes by what a disk names, for this run of the node only, and refuses a second incarnation.
func (n *identity) presumeIncarnation(incarnation uint64) error {
	if incarnation == 0 {
		return nil
	}
	n.presumed.CompareAndSwap(0, incarnation)
	if own := n.incarnation(); own != incarnation {
		return fmt.Errorf("this node belongs to the founding %d, and not to %d", own, incarnation)
	}
	n.identify()
	if n.known.current().Incarnation != 0 {
		n.stampLabels(incarnation)
	}
	return nil
}

// keepIncarnation records the incarnation of a leader or a rebuild wherever it is missing, and refuses a second.
func (n *identity) keepIncarnation(incarnation uint64) error {
	if err := n.presumeIncarnation(incarnation); err != nil || incarnation == 0 {
		return err
	}
	n.known.update(func(k *known) { k.Incarnation, k.New = incarnation, false })
	n.stampLabels(incarnation)
	return nil
}

func (n *identity) stampLabels(incarnation uint64) {
	n.label.Load().stamp(incarnation)
	for _, label := range n.diskLabels.Range {
		label.(*labelKeeper).stamp(incarnation)
	}
}

func (n *identity) serveFounded(context.Context, rpc.None) (bool, error) {
	return n.incarnation() != 0 || n.known.markedFounded, nil
}

// identify has a node that stores or serves refuse peers of other incarnations. A coordinator does so only once it
// has led: until then it must hear them, to say why it waits and to be rebuilt.
func (n *identity) identify() {
	if n.endpoint != nil && n.config.storesOrServes() {
		shown := n.endpoint.Identity()
		shown.Incarnation = n.incarnation()
		n.endpoint.Identify(shown)
	}
}

func (c *Config) storesOrServes() bool {
	return c.Has(admin.Extent) || c.Has(admin.Partition) || c.Has(admin.Frontend)
}

// reopenDataDir checks the data directory of a running node, which may have been emptied, unmounted or mounted since.
func (n *identity) reopenDataDir() error {
	if n.lacksDataDir() {
		return errors.New("the data directory hangs, cannot be read or is not mounted")
	}
	dir := filepath.Clean(n.config.DataDir)
	if err := n.known.checkDisk(dir, true); err != nil {
		return err
	}
	found, err := readLabel(dir, n.config, n.incarnation())
	if isUnlabelled(err) {
		err = n.label.Load().create()
	}
	if err != nil {
		return err
	}
	n.known.noteDisk(dir)
	return n.presumeIncarnation(found.Incarnation)
}

// coordinatorMemory is the etcd.Memory of a process.
type coordinatorMemory struct{ *process }

func (m coordinatorMemory) Incarnation() uint64           { return m.incarnation() }
func (m coordinatorMemory) ToldOfOne() bool               { return m.known.markedFounded }
func (m coordinatorMemory) CheckDisk() error              { return m.reopenDataDir() }
func (m coordinatorMemory) Keep(incarnation uint64) error { return m.keepIncarnation(incarnation) }

func (m coordinatorMemory) Follow(lineage membership.Lineage) error { return m.followLineage(lineage) }

// Replace clears the label first, so that no crash leaves it at odds with the file beside node.toml.
func (m coordinatorMemory) Replace(incarnation uint64) error {
	if own := m.incarnation(); own != 0 && own != incarnation {
		if m.config.Has(admin.Extent) {
			return errors.New("this coordinator also holds the extents of another founding")
		}
		m.label.Load().update(func(l *label) { l.Incarnation = 0 })
		m.known.update(func(k *known) { k.Incarnation = incarnation })
	}
	return m.keepIncarnation(incarnation)
}
