package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/wait"
)

// A node needs the membership in its data directory's label before it speaks to anybody. It keeps a copy in its state directory,
// and starts from that if the directory's disk hangs, fails or is not mounted. The directory then counts as a failed disk until it answers.

const (
	labelCopyDir = "label-copy"

	mountCheckInterval = 200 * time.Millisecond
	dataDirHungAfter   = 5 * time.Second
)

// dataDirOpening is the opening of the data directory, which may outlast the node's start.
type dataDirOpening struct {
	answered wait.Signal // The disk has answered some calls.

	checked chan struct{} // These two are set once it is closed.
	label   *labelKeeper
	err     error

	taken chan struct{} // Closed once a node that started without the directory has acted on those.
}

// openDataDir waits until the volume of the data directory is mounted, unless the node can do without it. One that has only been emptied is a lost disk.
func (n *identity) openDataDir(ctx context.Context) (err error) {
	if n.known, err = openKnown(n.config, n.log); err != nil {
		return err
	}
	if n.config.Has(admin.Extent) { // No other node keeps the stored lineage up to date.
		n.lineage.advance(n.known.current().Lineage, always)
	}
	if err := n.learnIncarnationPastFaultyDisks(ctx, n.askLeaderForIncarnation); err != nil {
		return err
	}
	dispensable := n.canStartFromLabelCopy()
	o := &dataDirOpening{answered: wait.NewSignal(), checked: make(chan struct{}), taken: make(chan struct{})}
	go func() {
		o.label, o.err = n.checkDataDir(ctx, o.answered, dispensable)
		close(o.checked)
		o.answered.Notify()
	}()
	if o.hangs() {
		if dispensable {
			return n.startFromLabelCopy(o, errors.New("it does not answer, or is not mounted"))
		}
		n.log.Warn("waiting for a disk that does not answer", "data_dir", n.config.DataDir, "disks", n.config.Disks)
		if !wait.For(ctx, o.checked) {
			return ctx.Err()
		}
	}
	if _, failed := errors.AsType[*fs.PathError](o.err); failed && dispensable {
		return n.startFromLabelCopy(o, o.err)
	} else if o.err != nil {
		return o.err
	}
	n.label.Store(o.label)
	n.copyLabel(o.label.current().Membership)
	return nil
}

// hangs waits until the directory has been checked, or has stopped answering.
func (o *dataDirOpening) hangs() bool {
	for answered := true; answered && !wait.Closed(o.checked); {
		_, answered = wait.Within(context.Background(), o.answered, dataDirHungAfter)
	}
	return !wait.Closed(o.checked)
}

func (n *identity) checkDataDir(ctx context.Context, answered wait.Signal, dispensable bool) (*labelKeeper, error) {
	had := n.known.current().Disks // Others may be listed by the time that the directory answers.
	if err := n.prepareMigration(ctx, answered); err != nil {
		return nil, err
	}
	dir, warned := filepath.Clean(n.config.DataDir), time.Time{}
	for err := n.known.checkDisk(dir, true); err != nil; err = n.known.checkDisk(dir, true) {
		if !dispensable || !n.config.hasDisksWithoutDataDir() { // Otherwise the node goes on, as if it hung.
			answered.Notify()
		}
		if time.Since(warned) > warnEvery {
			n.log.Warn("waiting for the data directory", "dir", dir, "reason", err)
			warned = time.Now()
		}
		if err := wait.Sleep(ctx, mountCheckInterval); err != nil {
			return nil, err
		}
	}
	listed, emptied := append(n.config.listedDirs(dir), dir), lacksLabel(dir)
	n.known.forgetDisks(func(other, place string) bool {
		_, old := had[other]
		return old && (!slices.Contains(listed, other) || emptied && strings.HasPrefix(other, dir+"/") && place == disk.Place(other))
	})
	label, err := openLabel(dir, n.config, n.incarnation(), n.log)
	if err != nil {
		return nil, err
	}
	n.known.noteDisk(dir)
	n.dataDirHasExtents.Store(exists(filepath.Join(dir, extentsDir)))
	incarnation := label.current().Incarnation
	if n.incarnation() == 0 && n.config.Has(admin.Extent) {
		incarnation, err = incarnationOfDisks(n.config)
	}
	if n.incarnation() == 0 { // Otherwise openLabel has compared the two.
		err = cmp.Or(err, n.presumeIncarnation(incarnation))
	}
	return label, err
}

func (c *Config) labelCopyDir() string { return filepath.Join(c.stateDir(), labelCopyDir) }

// canDoWithoutDataDir reports whether the node has a role that needs no disk, or has other disks too. A coordinator's own role waits.
func (c *Config) canDoWithoutDataDir() bool {
	return c.storesOrServes() && (!c.Has(admin.Extent) || len(c.Disks) > 0)
}

// hasDisksWithoutDataDir reports whether the node needs no disk, or one of its others is mounted and none would come with that directory.
func (c *Config) hasDisksWithoutDataDir() bool {
	dataDir := filepath.Clean(c.DataDir)
	listed := c.listedDirs(dataDir)
	return !c.Has(admin.Extent) || slices.ContainsFunc(listed, func(dir string) bool { return !c.IsHardDisk(dataDir, dir) && !lacksLabel(dir) }) &&
		!slices.ContainsFunc(listed, func(dir string) bool { return strings.HasPrefix(dir, dataDir+"/") })
}

// copyLabel keeps the copy up to date.
func (n *identity) copyLabel(membership coordinator.Membership) {
	if !n.config.storesOrServes() {
		return
	}
	k := labelKeeper{dir: n.config.labelCopyDir(), log: n.log, label: label{Cluster: n.config.Cluster, Node: n.config.ID, Membership: membership}}
	if err := k.create(); err != nil {
		n.log.Error("cannot keep a copy of the data directory's label", "error", err)
	}
}

// canStartFromLabelCopy is false for a node that knows no incarnation, since the data directory may be the one disk that names it.
func (n *identity) canStartFromLabelCopy() bool {
	_, err := readLabelFile(n.config.labelCopyDir(), n.config)
	return err == nil && n.incarnation() != 0 && n.config.canDoWithoutDataDir()
}

func (n *identity) startFromLabelCopy(o *dataDirOpening, reason error) error {
	n.log.Warn("starting without the data directory", "dir", n.config.DataDir, "reason", reason)
	label, err := openLabel(n.config.labelCopyDir(), n.config, n.incarnation(), n.log)
	n.label.Store(label)
	n.lateDataDir = o
	return err
}

// takeLateDataDir waits for the directory that the node has started without.
func (p *process) takeLateDataDir() {
	o := p.lateDataDir
	defer close(o.taken)
	<-o.checked
	if o.err != nil {
		p.log.Error("the data directory cannot be used", "error", o.err)
		return
	}
	p.membership.Hear(o.label.current().Membership)
	p.label.Store(o.label)
	o.label.update(func(l *label) { l.Membership = p.membership.Current() })
}

// awaitDataDir says why the data directory cannot be used, if it cannot.
func (n *identity) awaitDataDir() error {
	if o := n.lateDataDir; o != nil {
		<-o.taken
		if o.err != nil {
			return fmt.Errorf("%w; mend it, and restart the node", o.err)
		}
	}
	return nil
}

// lacksDataDir never waits for that directory. While it is true, nothing else may touch it.
func (n *identity) lacksDataDir() bool {
	o := n.lateDataDir
	return o != nil && (!wait.Closed(o.taken) || o.err != nil)
}
