// Package fault makes a node's network, disk and wall clock misbehave on request,
// so that faults can be injected without any privilege.
//
// What is wrong at present is written in a file, so it outlasts a restart of the
// node. A node uses this package only if its configuration names such a file.
package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync/atomic"
	"time"

	"strake/internal/host"
	"strake/internal/wait"
)

// pollInterval is how soon a node notices that its file has changed.
const pollInterval = 50 * time.Millisecond

// State is what is wrong with one node. The zero value is a healthy node.
type State struct {
	// Links are keyed by the other node's address. A connection is disturbed only at
	// the end that dialled it. So to cut two nodes apart, both must be told.
	Links map[string]Link `json:"links,omitempty"`

	// NoForwarding has its router find no server to forward its requests, so that they stay on a link that is cut.
	NoForwarding bool `json:"no_detours,omitempty"`

	ClockOffset time.Duration `json:"clock_offset,omitempty"`

	// Boot is added to the name of the machine's boot. So when it changes, the cluster's time takes the machine to have booted anew.
	Boot string `json:"boot,omitempty"`

	FaultyEncoder bool `json:"faulty_encoder,omitempty"` // The fragments that it computes have a bit flipped.

	SyncDelay  time.Duration `json:"sync_delay,omitempty"`
	SyncFails  bool          `json:"sync_fails,omitempty"`
	DiskHangs  bool          `json:"disk_hangs,omitempty"` // Reads that miss the cache, writes and syncs wait until it is cleared.
	ReadOnly   bool          `json:"read_only,omitempty"`
	LiesOneIn  int           `json:"lies_one_in,omitempty"`  // If not zero, about one write in this many is lost or misdirected.
	LowOnSpace bool          `json:"low_on_space,omitempty"` // The disk reports no room, but takes writes.
	DiskFull   bool          `json:"disk_full,omitempty"`    // It takes none.
	FreeBytes  int64         `json:"free_bytes,omitempty"`   // If not zero, what it reports as free.
	Capacity   int64         `json:"capacity,omitempty"`     // If not zero, it reports as free what its files leave of this many bytes.

	// These are for its hard disks, which have all the faults above too.
	Seek         time.Duration `json:"seek,omitempty"`          // If not zero, each takes this long to seek, moves 150 MB/s, does one thing at a time, and has no cache.
	HardCapacity int64         `json:"hard_capacity,omitempty"` // If not zero, it takes the place of Capacity.
}

// Link is what is wrong between a node and one other. As with TCP, bytes that
// meet a cut are not lost: they arrive once it heals, however late that is.
type Link struct {
	Out   Loss          `json:"out,omitempty"`
	In    Loss          `json:"in,omitempty"`
	Delay time.Duration `json:"delay,omitempty"` // Each way.

	// These apply to each direction of each connection between nodes, but not to etcd's.
	ResentPercent  int `json:"resent_percent,omitempty"` // Of writes, which arrive only after TCP's retransmission timeout.
	BytesPerSecond int `json:"bytes_per_second,omitempty"`

	Bottleneck Bottleneck `json:"bottleneck,omitzero"` // Nor does this.
}

// Loss says which packets fail to cross a link in one direction. Each includes those before it.
type Loss uint8

// Losses.
const (
	NoPackets    Loss = iota
	LargePackets      // Those of more than SmallPacketBytes, as when a switch has too small an MTU.
	AllPackets
)

// SmallPacketBytes is the most that a connection can send at once, and not lose to LargePackets.
const SmallPacketBytes = 1400

func (l Loss) String() string {
	return [...]string{"no loss", "large packets lost", "all lost"}[min(l, AllPackets)]
}

func (l Loss) drops(bytes int) bool {
	return l == AllPackets || l == LargePackets && bytes > SmallPacketBytes
}

// Set replaces the state in the file at path.
func Set(path string, state State) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Injector applies a file's State to what it wraps.
type Injector struct {
	path    string
	log     *slog.Logger
	encoded []byte
	current atomic.Pointer[period]
}

// period is a state, and the time for which it holds.
type period struct {
	State
	queues map[string]*queues // Of every bottleneck so far, by file.
	over   chan struct{}
}

// Open reads the file at path, which need not exist yet.
func Open(path string, log *slog.Logger) (*Injector, error) {
	i := &Injector{path: path, log: log}
	i.current.Store(&period{queues: map[string]*queues{}, over: make(chan struct{})})
	return i, i.reload()
}

// Run follows the file until ctx ends.
func (i *Injector) Run(ctx context.Context) error {
	for wait.Sleep(ctx, pollInterval) == nil {
		if err := i.reload(); err != nil {
			return err
		}
	}
	return nil
}

// OnEncoded is for extent.Config.
func (i *Injector) OnEncoded(payload []byte) {
	if i.current.Load().FaultyEncoder {
		payload[len(payload)/2] ^= 1
	}
}

// NoForwarding is as in the present State.
func (i *Injector) NoForwarding() bool { return i.current.Load().NoForwarding }

func (i *Injector) reload() error {
	encoded, err := os.ReadFile(i.path)
	if errors.Is(err, fs.ErrNotExist) {
		encoded = []byte("{}")
	} else if err != nil {
		return err
	}
	if bytes.Equal(encoded, i.encoded) {
		return nil
	}
	next := &period{queues: maps.Clone(i.current.Load().queues), over: make(chan struct{})}
	if err := json.Unmarshal(encoded, &next.State); err != nil {
		return err
	}
	for _, link := range next.Links {
		if file := link.Bottleneck.File; file != "" && next.queues[file] == nil {
			if next.queues[file], err = mapQueues(file); err != nil {
				return err
			}
		}
	}
	i.log.Warn("injecting faults", "state", string(encoded))
	i.encoded = encoded
	close(i.current.Swap(next).over)
	return nil
}

// await returns the first state that satisfies wanted.
func (i *Injector) await(ctx context.Context, wanted func(State) bool) (State, error) {
	for {
		now := i.current.Load()
		if wanted(now.State) {
			return now.State, nil
		}
		select {
		case <-now.over:
		case <-ctx.Done():
			return State{}, ctx.Err()
		}
	}
}

// ClockIsSynchronised is the kernel's word, unless the state makes the clock wrong, as setting it by hand would.
func (i *Injector) ClockIsSynchronised() bool {
	return i.current.Load().ClockOffset == 0 && host.ClockIsSynchronised()
}

// Uptime is host.Uptime, with the state's name for the boot.
func (i *Injector) Uptime() (boot string, elapsed time.Duration) {
	boot, elapsed = host.Uptime()
	if boot == "" {
		return "", 0
	}
	return boot + i.current.Load().Boot, elapsed
}

// WallClock is time.Now, as far off as the state says.
func (i *Injector) WallClock() time.Time { return time.Now().Add(i.current.Load().ClockOffset) }
