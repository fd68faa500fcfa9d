// Package lsm is one range's storage engine: a log-structured merge tree whose
// tables live in a Store. It keeps no log and does nothing in the background. Its
// owner logs the batches, decides when to flush and compact, and saves the checkpoints.
//
// Writes go to the active memtable. Frozen memtables are flushed as a run: a
// sorted list of disjoint windows, each showing part of an immutable table. A
// split, a merge or a discard only edits windows, and copies no rows.
//
// Invariants:
//  1. Of two versions of a key, the one in the newer memtable or run is newer.
//  2. Tables hold only durable writes, so every snapshot may see all of them.
//  3. Views, runs and windows never change once published, except for estimates.
//  4. A table that anything may still read, and each extent of the log that it points into, is listed by every Checkpoint.
//  5. A Flush or Compact that fails leaves every answer as it was.
package lsm

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/base"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/cache"
	"strake/internal/partition/lsm/sstable"
)

type (
	// TableID names a table among those of all ranges, so that ranges which share
	// a table after a split share its place in the cache too.
	TableID = sstable.ID
	// Store keeps tables.
	Store = sstable.Store
	// Cache holds blocks, indexes and filters for all the trees of a server.
	Cache = cache.Cache
)

// NewCache returns a cache that takes memory as it fills, up to a bound.
func NewCache(bytes int64) *Cache { return cache.New(bytes) }

// Config describes a tree.
type Config struct {
	Store      Store
	Cache      *Cache
	Bounds     keys.Interval
	TableBytes int64 // The size at which a table is ended, which bounds the memory to build it.

	// LargeTableBytes, if it is more, takes the place of that while the tree is over half of FullListedBytes.
	LargeTableBytes int64

	// Apart, unless it is the zero Interval, is the keys that share no table with any others.
	Apart keys.Interval

	// These are optional. A Sweep yields as a compaction does.
	FlushYield, CompactionYield Yield
	// FilterTimeout, if set, is how long a flush may wait for older runs' filters, and as long again for each 4 MiB of its rows.
	FilterTimeout time.Duration
	// LeavesInLog, if set, is asked at each flush. If it says so, the values that MaySeparate accepts may stay in Log.
	// MaySeparate must refuse nil.
	LeavesInLog func() bool
	MaySeparate func(value []byte) bool
	Log         Log
	MinLogShare float64 // Of an extent, that such values must make up.
	// Hurried, if set, is asked often whether to save time at the cost of space.
	Hurried func() bool
	// InstallFlush, if set, must call install, which puts a flush's tables in the place of the frozen memtables.
	InstallFlush func(install func())
}

// Tree is safe for concurrent use, except as its methods say.
type Tree struct {
	bounds, apart                    keys.Interval
	usualTableBytes, largeTableBytes int64
	storage                          sstable.Storage
	values                           valueReader
	leavesInLog                      func() bool
	minLogShare                      float64
	maySeparate                      func(value []byte) bool
	policy                           policy
	flushYield, compactionYield      Yield
	filterTimeout                    time.Duration
	hurried                          func() bool
	aroundInstall                    func(install func())

	view    atomic.Pointer[view]
	applied atomic.Uint64
	durable atomic.Uint64
	gaps    gapSet

	mu         sync.Mutex // Held to replace the view, and for the fields below.
	retired    []*layout  // Replaced, but perhaps still being read.
	lastRunID  uint64
	flush      *job
	compaction *job
}

// Open returns the tree that the manifests describe, clipped to config.Bounds,
// without any I/O. Their own bounds must be disjoint. With none it is empty.
func Open(config Config, manifests ...[]byte) (*Tree, error) {
	if config.TableBytes <= 0 {
		return nil, fmt.Errorf("table size of %d bytes is not positive", config.TableBytes)
	}
	t := &Tree{
		bounds:          cloneInterval(config.Bounds),
		apart:           config.Apart,
		usualTableBytes: config.TableBytes,
		largeTableBytes: max(config.TableBytes, config.LargeTableBytes),
		storage:         sstable.Storage{Store: config.Store, Cache: config.Cache, Wanted: config.Bounds},
		policy:          defaultPolicy,
		flushYield:      config.FlushYield,
		compactionYield: config.CompactionYield,
		filterTimeout:   config.FilterTimeout,
		hurried:         config.Hurried,
		aroundInstall:   config.InstallFlush,
	}
	t.values.Storage, t.values.log, t.leavesInLog, t.maySeparate = &t.storage, config.Log, config.LeavesInLog, config.MaySeparate
	t.values.atOnce, t.minLogShare = piecesAtOnce, config.MinLogShare
	if t.leavesInLog == nil || len(t.apart.Start) > 0 && t.bounds.Overlaps(t.apart) { // A source holds rows of all the tree's keys.
		t.leavesInLog = func() bool { return false }
	}
	t.policy.smallMergeBytes = config.TableBytes / smallTableDivisor
	if t.hurried == nil {
		t.hurried = func() bool { return false }
	}
	if t.aroundInstall == nil {
		t.aroundInstall = func(install func()) { install() }
	}
	runs, err := joinManifests(&t.storage, t.bounds, manifests)
	if err != nil {
		return nil, err
	}
	t.lastRunID = uint64(len(runs))
	t.view.Store(&view{buffers: []*buffer{newBuffer()}, layout: newLayout(runs)})
	return t, nil
}

// Apply makes all of a batch visible to Latest, or else none of it. Sequence
// numbers must rise, and calls to Apply and Freeze must not overlap.
func (t *Tree) Apply(seq uint64, b Batch) error {
	if applied := t.applied.Load(); seq <= applied {
		return fmt.Errorf("batch %d does not follow batch %d", seq, applied)
	}
	if err := b.check(t.bounds); err != nil {
		return err
	}
	t.view.Load().active().apply(seq, b)
	t.gaps.fill(b)
	t.applied.Store(seq)
	return nil
}

// SetDurable makes the batches up to seq visible to Durable. It never goes back.
func (t *Tree) SetDurable(seq uint64) { base.Raise(&t.durable, seq) }

// Freeze sets the active memtable aside for Flush, unless it is empty.
func (t *Tree) Freeze() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v := t.view.Load(); v.active().bytes() > 0 {
		t.view.Store(&view{slices.Concat([]*buffer{newBuffer()}, v.buffers), v.layout})
	}
}

// FullListedBytes is the Stats.ListedBytes at which a tree should be given no more rows. A manifest travels in one call, and
// this leaves room for what is yet to be flushed, for the tombstones of every row, and for a merge.
const FullListedBytes = 6 << 20

// tableBytes is the size at which a table is ended. A list that is too long is worse than the memory to build large tables.
func (t *Tree) tableBytes() int64 {
	if t.view.Load().listed.tableBytes > FullListedBytes/2 {
		return t.largeTableBytes
	}
	return t.usualTableBytes
}

// Stats describes a tree's size.
type Stats struct {
	ActiveBytes   int64   // Memory of the memtable that takes writes.
	FrozenBytes   int64   // Memory of the memtables that await a flush.
	TableBytes    int64   // An estimate of what the tables hold within the bounds.
	Guessed       bool    // A split has cut tables, and TableBytes has half of each until it is measured.
	ListedBytes   int64   // About what it takes to list the tables.
	Fragmented    bool    // Discards have made the manifest so long that writes should wait for the compaction that is due.
	RetainedBytes int64   // Of the log's extents that the tables point into.
	HeldBytes     int64   // Memory of the values in them.
	OldestSource  TableID // The first of them to have been allocated.
	Runs          int
}

// Stats is cheap enough to call for every write.
func (t *Tree) Stats() Stats {
	v := t.view.Load()
	stats := Stats{ActiveBytes: v.active().bytes(), TableBytes: v.bytes + v.sources.valueBytes, Guessed: v.guessed, ListedBytes: v.listed.tableBytes, Runs: len(v.runs)}
	stats.Fragmented = v.listed.cuts > t.policy.maxClippedWindows && v.listed.cutBytes >= FullListedBytes
	stats.RetainedBytes, stats.HeldBytes, stats.OldestSource = v.sources.bytes, v.sources.heldBytes, v.sources.oldest
	for _, b := range v.frozen() {
		stats.FrozenBytes += b.bytes()
	}
	return stats
}

// Checkpoint describes a tree's tables at one moment.
type Checkpoint struct {
	Manifest []byte    // For Open. It covers every Flush that has returned nil.
	Tables   []TableID // Named by the manifest, in order.
	Pinned   []TableID // Not named, but in use by a snapshot, a Flush or a Compact.
}

// Checkpoint returns the current manifest. A table in neither of its lists is
// garbage, provided that the Flush or Compact that wrote it has returned.
func (t *Tree) Checkpoint() Checkpoint {
	t.mu.Lock()
	current := t.view.Load().layout
	t.forgetUnread()
	retired := slices.Clone(t.retired)
	pinned := slices.Concat(t.flush.tables(), t.compaction.tables())
	t.mu.Unlock()

	named := sortedSet(current.appendTables(nil))
	for _, l := range retired {
		pinned = l.appendTables(pinned)
	}
	pinned = slices.DeleteFunc(sortedSet(pinned), func(id TableID) bool {
		_, isNamed := slices.BinarySearch(named, id)
		return isNamed
	})
	return Checkpoint{encodeManifest(t.bounds, current.runs), named, pinned}
}

func sortedSet(ids []TableID) []TableID {
	slices.Sort(ids)
	return slices.Compact(ids)
}
