// Package disktest is a disk.FS in memory that tests can crash, corrupt, fill and
// slow. A crash keeps what package disk promises, and of the rest whatever its
// seed decides. One suite of tests holds it and the real disk to the same behaviour.
package disktest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/disk"
)

const defaultCapacityBytes = 1 << 40

// ErrUnmounted is what a process gets from a Memory that has crashed under it.
var ErrUnmounted = errors.New("the disk is no longer mounted")

// Memory is a simulated disk. Each run of a process mounts it anew; the other
// methods inject faults, and may be called at any time.
type Memory struct {
	mu           sync.Mutex
	random       *rand.Rand
	mounted      *mount
	cacheWakesAt atomic.Int64 // In Unix nanoseconds.
	cold         atomic.Bool

	dirs         map[string]bool
	names        map[string]*inode
	durableNames map[string]*inode
	unsynced     []nameChange

	capacityBytes                   int64
	latency                         time.Duration
	stalledUntil                    time.Time
	failSyncs                       bool
	failNextSync                    bool
	writesToLose, writesToMisdirect int
	readOnly                        bool
	badPrefix                       string
	lookupErr                       error
	crashIn                         int // Changes left before a planned crash, or 0.
}

// nameChange is a create (no from), a remove (no to) or a rename.
type nameChange struct {
	dir, from, to string
	file          *inode
}

func (c nameChange) applyTo(names map[string]*inode) {
	if c.from != "" && names[c.from] == c.file {
		delete(names, c.from)
	}
	if c.to != "" {
		// A file has one name, even if an earlier rename of it was lost.
		maps.DeleteFunc(names, func(_ string, file *inode) bool { return file == c.file })
		names[c.to] = c.file
	}
}

// NewMemory makes an empty disk whose faults follow from seed.
func NewMemory(seed uint64) *Memory {
	m := &Memory{random: rand.New(rand.NewPCG(seed, 0)), capacityBytes: defaultCapacityBytes}
	m.Restore(Image{})
	return m
}

// Mount gives the disk to one process. Closing the result is that process
// dying with the power still on: unsynced writes stay visible, and at risk.
func (m *Memory) Mount() (disk.FS, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.mounted != nil {
		return nil, disk.ErrInUse
	}
	m.mounted = &mount{m}
	return m.mounted, nil
}

// Crash cuts the power, which unmounts the disk. Whatever was not synced is
// lost, kept or torn, at random.
func (m *Memory) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crash()
}

// CrashAfter plans a crash in place of the nth write, sync or change of name from now.
func (m *Memory) CrashAfter(n int) { m.set(func() { m.crashIn = n }) }

func (m *Memory) crash() {
	survival := []float64{0, 0.5, 0.9, 1}[m.random.IntN(4)]
	survives := func() bool { return m.random.Float64() < survival }
	for _, change := range m.unsynced {
		if survives() {
			change.applyTo(m.durableNames)
		}
	}
	m.names, m.unsynced, m.mounted, m.crashIn = maps.Clone(m.durableNames), nil, nil, 0
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		m.names[name].crash(survives)
	}
}

// Image is a copy of a disk's files. The zero Image is an empty disk.
type Image struct {
	dirs  map[string]bool
	files map[string]content
}

// Snapshot copies the files as a process would see them now.
func (m *Memory) Snapshot() Image {
	m.mu.Lock()
	defer m.mu.Unlock()
	image := Image{maps.Clone(m.dirs), map[string]content{}}
	for name, file := range m.names {
		image.files[name] = file.visible.clone()
	}
	return image
}

// Restore unmounts the disk and replaces all that it holds.
func (m *Memory) Restore(image Image) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dirs, m.names = map[string]bool{".": true}, map[string]*inode{}
	maps.Copy(m.dirs, image.dirs)
	for name, content := range image.files {
		m.names[name] = newInode(content)
	}
	m.durableNames, m.unsynced, m.mounted = maps.Clone(m.names), nil, nil
}

// FailSyncs makes every sync fail, or work again.
func (m *Memory) FailSyncs(fail bool) { m.set(func() { m.failSyncs = fail }) }

// FailNextSync makes one sync fail.
func (m *Memory) FailNextSync() { m.set(func() { m.failNextSync = true }) }

func (m *Memory) syncFails() bool {
	fails := m.failSyncs || m.failNextSync
	m.failNextSync = false
	return fails
}

// SetCapacity bounds the sum of the files' sizes.
func (m *Memory) SetCapacity(bytes int64) { m.set(func() { m.capacityBytes = bytes }) }

// SetLatency makes each sync, and each read that may block, take this long.
func (m *Memory) SetLatency(latency time.Duration) { m.set(func() { m.latency = latency }) }

// SetCold makes every read miss the page cache, or hit it again.
func (m *Memory) SetCold(cold bool) { m.cold.Store(cold) }

// Stall holds up the same operations as SetLatency does, but only until a time from now.
func (m *Memory) Stall(duration time.Duration) {
	m.set(func() { m.stalledUntil = time.Now().Add(duration) })
}

// StallCache is Stall, for reads from the page cache too, as when each must first store its time of access.
func (m *Memory) StallCache(duration time.Duration) {
	m.Stall(duration)
	m.cacheWakesAt.Store(time.Now().Add(duration).UnixNano())
}

// UsedBytes is the sum of the files' sizes.
func (m *Memory) UsedBytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.usedBytes()
}

func (m *Memory) usedBytes() (sum int64) {
	for _, file := range m.names {
		sum += file.visible.size
	}
	return sum
}

func (m *Memory) freeBytes() int64 { return max(0, m.capacityBytes-m.usedBytes()) }

func (m *Memory) set(assign func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	assign()
}

func (m *Memory) delay() {
	m.mu.Lock()
	latency := max(m.latency, time.Until(m.stalledUntil))
	m.mu.Unlock()
	time.Sleep(latency)
}
