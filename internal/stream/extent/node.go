// Package extent is the node that stores replicas of extents.
//
// Appends to logs go to the node's one journal, many to a sync (append.go, commit.go). Most logs
// are deleted while still there; the rest are spilled, which is to say copied to files
// (reclaim.go). Rows and blobs go straight to a file each (file_append.go). The journal also holds
// a note, a record of its state, for every replica that is not yet a sealed file. A sealed file
// needs none, because its name gives its length.
//
// A method whose name ends in Locked needs the lock of its receiver.
//
// Invariants:
//  1. An append is acknowledged only once it is synced, and in order.
//  2. Only a replica created since the node started is writable. So a fence, which makes one
//     unwritable, outlasts any restart without being stored.
//  3. A replica is reported Continuous only if it has all that it acknowledged, and Damaged if
//     anything on disk shows that it has lost bytes.
//  4. A failed write or sync is never retried, unless it failed for lack of room.
//  5. A journal segment is released only once later segments and synced files hold everything in it
//     that is still needed.
package extent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
	"strake/internal/wait"
)

// Config is the argument of Open.
type Config struct {
	Self     coordinator.Member
	FS       disk.FS // The node's alone, until Run returns.
	Endpoint *rpc.Endpoint
	Leader   rpc.Caller
	Log      *slog.Logger

	// Boot tells this start from every other. Zero picks one at random.
	Boot uint64

	// Limits left at zero have their defaults.
	Limits Limits
}

// Limits sizes the journal. Simulations shrink it, to reach its edges sooner.
type Limits struct {
	MinSegmentBytes, MaxSegmentBytes int64

	// Logs are moved from the journal to files when it is larger than
	// JournalBytes, or has held them for longer than JournalAge.
	JournalBytes int64
	JournalAge   time.Duration

	// ReserveBytes of the disk are left for the journal, which deletes need.
	ReserveBytes int64
}

var defaultLimits = Limits{
	MinSegmentBytes: 256 << 10, MaxSegmentBytes: 16 << 20, JournalBytes: 1 << 30, JournalAge: time.Minute, ReserveBytes: 8 << 20,
}

func (l Limits) withDefaults() Limits {
	return Limits{
		MinSegmentBytes: cmp.Or(l.MinSegmentBytes, defaultLimits.MinSegmentBytes),
		MaxSegmentBytes: cmp.Or(l.MaxSegmentBytes, defaultLimits.MaxSegmentBytes),
		JournalBytes:    cmp.Or(l.JournalBytes, defaultLimits.JournalBytes),
		JournalAge:      cmp.Or(l.JournalAge, defaultLimits.JournalAge),
		ReserveBytes:    cmp.Or(l.ReserveBytes, defaultLimits.ReserveBytes),
	}
}

var errClosed = rpc.Errorf(rpc.Unavailable, "the extent node is shutting down")

// Node is an extent node.
type Node struct {
	config  Config
	log     *slog.Logger
	started time.Time
	journal *journal.Journal
	files   *fileCache

	ctx     context.Context // Ends when Run's does.
	cancel  context.CancelFunc
	running sync.WaitGroup // Added to only under mu, while not closed.

	smallReads, bulkReads readPool
	suspects              chan *replica
	copySlots             wait.Slots

	// mu guards what follows and every replica. It is never held across I/O.
	mu       sync.Mutex
	replicas map[stream.ExtentID]*replica
	noted    map[stream.ExtentID]*replica // Those that are not yet sealed files.
	damaged  map[stream.ExtentID]bool
	copies   map[stream.ExtentID]*copyJob
	garbage  []*file           // Waiting to be removed.
	manager  coordinator.Epoch // The highest that has been heard from.
	closed   bool
	failure  error // Why the disk takes no more writes.

	next                *round                   // It gathers while the one before is written.
	staleNotes          map[stream.ExtentID]bool // To go out with the next round.
	lastBatchUnfollowed bool                     // No batch follows the last one that held records.
	roundDue            sync.Cond
	drained             sync.Cond // Some unwritable replica has no more appends in flight.

	generation      uint64 // The highest in any file's name.
	fileBytes       int64  // Of all replicas.
	queuedFileBytes int64
	freeBytes       int64
	logRefusal      error // Why the journal has no room for appends at present.
	counters        Counters
}

// Open recovers what the disk holds and takes requests, which make progress once Run is called.
func Open(config Config) (*Node, error) {
	config.Boot = cmp.Or(config.Boot, rand.Uint64())
	config.Limits = config.Limits.withDefaults()
	n := &Node{
		config:     config,
		log:        cmp.Or(config.Log, slog.Default()),
		started:    time.Now(),
		files:      newFileCache(config.FS),
		suspects:   make(chan *replica, maxSuspects),
		copySlots:  wait.NewSlots(maxRunningCopies),
		replicas:   map[stream.ExtentID]*replica{},
		noted:      map[stream.ExtentID]*replica{},
		damaged:    map[stream.ExtentID]bool{},
		copies:     map[stream.ExtentID]*copyJob{},
		staleNotes: map[stream.ExtentID]bool{},
		next:       new(round),
	}
	n.roundDue.L, n.drained.L = &n.mu, &n.mu
	n.smallReads.init(n, smallReadWorkers)
	n.bulkReads.init(n, bulkReadWorkers)
	if err := n.recoverState(); err != nil {
		n.files.close()
		return nil, fmt.Errorf("opening the extent store: %w", err)
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.register()
	return n, nil
}

func (n *Node) register() {
	endpoint := n.config.Endpoint
	endpoint.Handle(stream.Append, n.receiveAppend)
	endpoint.Handle(stream.AppendBulk, n.receiveAppend)
	endpoint.Handle(stream.Read, n.smallReads.serve)
	endpoint.Handle(stream.ReadBulk, n.bulkReads.serve)
	endpoint.Handle(rpc.Method(stream.Vouch), n.vouch)
	serve(n, stream.Suspect, n.suspect)
	serve(n, stream.RelayHold, n.relayHold)
	serve(n, stream.Create, n.create)
	serve(n, stream.Fence, n.fence)
	serve(n, stream.Settle, n.settle)
	serve(n, stream.Copy, n.copyExtent)
	serve(n, stream.Inventory, n.inventory)
	serve(n, stream.Inspect, n.inspect)
}

// serve answers a procedure, with calls that end when the node does.
func serve[Request, Response any](n *Node, p rpc.Procedure[Request, Response], handle func(Request) (Response, error)) {
	p.Serve(n.config.Endpoint, func(_ context.Context, request Request) (none Response, err error) {
		n.mu.Lock()
		if n.closed {
			n.mu.Unlock()
			return none, errClosed
		}
		n.running.Add(1)
		n.mu.Unlock()
		defer n.running.Done()
		return handle(request)
	})
}

// Run works until ctx ends, and then closes the node's files. A failed disk does
// not end it: the node reports that, and serves what it still can.
func (n *Node) Run(ctx context.Context) error {
	n.running.Go(n.commitRounds)
	n.running.Go(n.sendHeartbeats)
	n.running.Go(n.tendJournal)
	n.running.Go(n.reclaimJournal)
	n.running.Go(n.removeGarbage)
	n.running.Go(n.checkSuspects)
	n.running.Go(n.scrub)
	<-ctx.Done()

	n.mu.Lock()
	n.closed = true
	n.roundDue.Signal()
	n.smallReads.due.Broadcast()
	n.bulkReads.due.Broadcast()
	n.mu.Unlock()
	n.cancel()
	n.running.Wait()
	n.files.close()
	n.journal.Close()
	return nil
}

// sleep reports whether the node is still running after d.
func (n *Node) sleep(d time.Duration) bool { return wait.Sleep(n.ctx, d) == nil }

// failLocked stops all writes until the node restarts.
func (n *Node) failLocked(cause error) {
	if n.failure == nil {
		n.failure = rpc.Errorf(rpc.Unavailable, "the disk of node %s has failed: %v", n.config.Self.ID, cause)
		n.log.Error("the disk failed a write, and takes no more; check or replace it, then restart the node", "error", cause)
	}
}

// outOfServiceLocked says why the node takes no writes at all, if it does not.
func (n *Node) outOfServiceLocked() error {
	if n.closed {
		return errClosed
	}
	return n.failure
}
