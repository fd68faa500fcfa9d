package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"strake/internal/admin"
	"strake/internal/disk"
	"strake/internal/stream/extent"
)

const extentsDir = "extents"

// diskKeeper opens a node's disks for its extent node, and follows changes to their list.
type diskKeeper struct {
	*process
	node     *extent.Node
	hasMoved func(dir string, added []string) bool // No test can make a real one hang.

	reading sync.Mutex             // Held from reading the file until applied allows for it.
	applied atomic.Pointer[Config] // The one whose list of disks has been carried out, or nil during a change.
	behind  atomic.Bool            // The file has a list that has not been carried out.

	mu   sync.Mutex
	open map[string]openDisk // By directory.
}

type openDisk struct {
	disk.FS
	label *labelKeeper
}

func (p *process) addExtentNode() (err error) {
	if !p.config.Has(admin.Extent) {
		return nil
	}
	k := &diskKeeper{process: p, hasMoved: hasMoved, open: map[string]openDisk{}}
	k.applied.Store(p.config)
	p.disks = k
	config := extent.Config{
		Self: p.self, Endpoint: p.endpoint, Leader: p.leader, Window: p.window, Lineage: p.lineage.current,
		LogCacheBytes: p.config.logCacheMemory(), Log: p.log.With("role", admin.Extent), OnEncoded: p.outside.onEncoded,
	}
	loadedAt := modifiedAt(p.config.path)
	config.Disks = k.disksAtStart()
	if k.node, err = extent.Open(config); err != nil {
		k.closeAll()
		return err
	}
	k.resumeEmptying(config.Disks)
	p.sources.Extents = k.node.Stats
	p.parts = append(p.parts, part{name: "extent node", run: func(ctx context.Context) error {
		defer k.closeAll()
		return k.node.Run(ctx)
	}}, part{name: "disks", run: infallible(func(ctx context.Context) { k.follow(ctx, loadedAt) })})
	return nil
}

// openDisk refuses, by its label, a disk of another node, cluster or incarnation. It is asked for if node.toml has been touched.
func (k *diskKeeper) openDisk(dir string, config *Config, asked bool) extent.Disk {
	d := extent.Disk{Name: dir, ForLogs: config.isLogDisk(k.config.DataDir, dir), Hard: config.IsHardDisk(k.config.DataDir, dir)}
	if dir != filepath.Clean(k.config.DataDir) {
		d.Err = k.checkLabel(dir, asked)
	} else {
		d.Err = k.checkDataDirAsDisk(config, asked)
		k.dataDirHasExtents.CompareAndSwap(false, d.Err == nil)
	}
	if d.Err != nil {
		return d
	}
	files, err := k.platform.OpenDisk(filepath.Join(dir, extentsDir))
	if err != nil {
		d.Err = err
		return d
	}
	d.FS, d.Volume = k.outside.disk(files), k.volume(dir)
	if d.Hard && k.outside.hardDisk != nil {
		d.FS = k.outside.hardDisk(files)
	}
	label := k.labelOf(dir)
	if err := k.checkLineage(d, label); err != nil {
		_ = files.Close() // It only gives up the lock.
		return extent.Disk{Name: dir, Hard: d.Hard, Err: err}
	}
	if err := markClass(dir, d.Hard); err != nil {
		k.log.Error("cannot record the class of a disk", "disk", dir, "error", err)
	}
	k.mu.Lock()
	k.open[dir] = openDisk{files, label}
	k.mu.Unlock()
	_ = label.extendLineage(k.lineage.current()) // A failure has been logged, and a full disk still serves reads.
	return d
}

func (k *diskKeeper) checkDataDirAsDisk(config *Config, asked bool) error {
	switch dir, err := filepath.Clean(k.config.DataDir), k.awaitDataDir(); {
	case err != nil:
		return err
	case !slices.Contains(k.diskDirs(config), dir): // It was counted only because it did not answer.
		k.applied.Store(nil)
		k.behind.Store(true)
		return errors.New("it holds no extents")
	case asked: // At the start, it has just been checked.
		return k.reopenDataDir()
	}
	return nil
}

// volume names the file system of dir among those of all machines, or is zero if that is unknown.
// A node whose disks may be given a simulated size shares them with no other node.
func (k *diskKeeper) volume(dir string) uint64 {
	device := disk.Volume(dir)
	if device == 0 {
		return 0
	}
	bootID, _ := k.platform.Uptime()
	hostname, _ := os.Hostname() // Virtual machines that were cloned while running have one boot ID.
	machine := bootID + hostname
	if bootID == "" || k.config.FaultFile != "" {
		machine = k.config.ID
	}
	return xxhash.Sum64String(fmt.Sprint(machine, " ", device))
}

// checkLabel takes a disk that has lost its label for new only if it has been asked for.
func (k *diskKeeper) checkLabel(dir string, asked bool) error {
	if err := k.known.checkDisk(dir, asked); err != nil {
		return err
	}
	label, err := openLabel(dir, k.config, k.incarnation(), k.log)
	if err != nil {
		return err
	}
	if label.current().Incarnation != 0 && k.incarnation() == 0 { // It has been mounted or listed since the disks were compared.
		return errors.New("it names a founding, and this node knows none yet: mount all the node's disks, and restart it")
	}
	k.known.noteDisk(dir)
	k.diskLabels.Store(dir, label)
	label.raiseFormat(k.format.Version())
	// The node may be joining just now.
	return k.presumeIncarnation(cmp.Or(label.current().Incarnation, k.incarnation()))
}

func (k *diskKeeper) close(dir string) {
	k.diskLabels.Delete(dir)
	k.mu.Lock()
	defer k.mu.Unlock()
	if files, open := k.open[dir]; open {
		_ = files.Close() // It only gives up the lock.
		delete(k.open, dir)
	}
}

func (k *diskKeeper) closeAll() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, files := range k.open {
		_ = files.Close() // It only gives up the lock.
	}
	clear(k.open)
}

func (k *diskKeeper) release(dir string) bool {
	if err := k.node.Release(dir); err != nil {
		k.log.Error("a disk stays as it is", "error", err)
		return false
	}
	k.close(dir)
	return true
}
