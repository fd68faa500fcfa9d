// Package extent is the node that stores replicas of extents.
//
// A Node takes the calls, and passes each to the store of one of its disks (dispatch.go).
// Appends to logs go to the store's one journal, many to a sync (append.go, journal_writer.go). Most logs
// are deleted while still there; the rest are spilled, which is to say copied to files
// (reclaim.go). Rows and blobs go straight to a file each (file_writer.go). The journal also holds
// a note, a record of its state, for every replica that is not yet a sealed file. A sealed file
// needs none, because its name gives its length.
//
// Replicas' files are read and written through the disk's scheduler (io.go). The journal never waits for it.
//
// A store only connects its parts (store.go). A method whose name ends in Locked needs the lock of its
// receiver or, if that has none, the lock of the replica table (table.go).
//
// Invariants:
//  1. An append is acknowledged only once it is synced, and in order.
//  2. Only a replica created since the node started is writable. So a fence, which makes one
//     unwritable, outlasts any restart without being stored.
//  3. A replica is reported Continuous only if it has all that it acknowledged, and Damaged if
//     anything on disk shows that it has lost bytes.
//  4. A failed write or sync is never retried, unless it failed for lack of space.
//  5. A journal segment is released only once later segments and synced files hold everything in it
//     that is still needed.
//  6. A disk that fails, hangs or vanishes is reported, even while nobody uses it (health.go).
//  7. Each disk is complete in itself, so these hold for it whatever becomes of the others (disks.go).
//  8. No call waits for a disk on the goroutine that delivers it, so its caller can always turn to another node.
//  9. A stamp at which a replica was writable is never the node's again once that replica has been fenced (stamp.go).
package extent

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"strake/internal/coordinator"
	"strake/internal/health"
	"strake/internal/loop"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/window"
	"strake/internal/wait"
)

// Config is the argument of Open.
type Config struct {
	Self     rpc.Node
	Disks    []Disk
	Endpoint *rpc.Endpoint
	Leader   rpc.Caller
	Window   *window.Window // The node's. If nil, the extent node has one of its own.
	Log      *slog.Logger

	// Lineage returns the recoveries that the node follows. If it is nil, there have been none.
	Lineage func() membership.Lineage

	// ProcessIncarnation tells this start from every other. Zero picks one at random.
	ProcessIncarnation uint64

	// LogCacheBytes of memory keep the latest appends to other nodes' logs, so that a takeover need not wait for a disk.
	LogCacheBytes int64

	// Limits left at zero have their defaults. They apply to each disk.
	Limits Limits

	// OnEncoded, if not nil, is given each payload of a fragment before its checksums are made. Fault checkers spoil it.
	OnEncoded func(payload []byte)

	stamp *stamp       // Open makes it.
	stats func() Stats // Of the whole node. Open sets it.

	pacer *coordinator.Pacer // The node sets it for its stores.
}

var errClosed = rpc.Errorf(rpc.Unavailable, "the extent node is shutting down")

// Node is an extent node.
type Node struct {
	config Config

	// attached is replaced whole, under changing and placing. It is never empty.
	attached      atomic.Pointer[[]*store]
	reportedDisks atomic.Pointer[[]stream.DiskStatus] // As in the last heartbeat that a manager took.
	mayEmpty      atomic.Bool                         // As in the last stream.NodeOrders.
	changing      wait.Slots                          // Has one, held while a disk is attached or detached, and while the stores start or stop.
	started       bool

	leftOpening map[string]bool // The unlisted disks that hung as they were opened, and have yet to answer. It needs changing.

	// placing is held from choosing a store for an extent until that store has it, or is copying it.
	// So an extent is never made on two disks at once.
	placing sync.Mutex

	nodeList         atomic.Pointer[nodeList] // The latest that a manager has given to this run.
	nodeListChanged  wait.Signal
	fetchingNodeList wait.Slots // Has one.

	proving wait.Slots // Each running proof has one.

	ctx     context.Context // Ends when Run's does.
	cancel  context.CancelFunc
	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup // Added to only under mu, while not closed.
}

// Open recovers what the disks hold and takes requests, which make progress once Run is called.
// It fails only if no disk can be opened.
func Open(config Config) (*Node, error) {
	config.ProcessIncarnation = cmp.Or(config.ProcessIncarnation, rand.Uint64())
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.Window == nil {
		config.Window = window.New(config.Endpoint)
	}
	config.stamp = newStamp()
	config.pacer = coordinator.NewPacer(stream.HeartbeatInterval, config.Leader)
	n := &Node{config: config, nodeListChanged: wait.NewSignal(), changing: wait.NewSlots(1), fetchingNodeList: wait.NewSlots(1)}
	n.config.stats = n.Stats
	n.proving = wait.NewSlots(maxRunningProofs)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	if err := n.openDisks(); err != nil {
		n.cancel()
		return nil, err
	}
	n.register()
	return n, nil
}

func (n *Node) register() {
	endpoint := n.config.Endpoint
	endpoint.SetName(n.config.Self.ID)
	endpoint.Handle(stream.Append, n.receiveAppend)
	endpoint.Handle(stream.AppendBulk, n.receiveAppend)
	endpoint.Handle(stream.Read, n.receiveRead)
	endpoint.Handle(stream.ReadBulk, n.receiveRead)
	endpoint.Handle(rpc.Method(stream.ConfirmOwner), n.confirmOwner)
	endpoint.Handle(stream.ReadCached, n.receiveCachedRead)
	endpoint.Handle(stream.ReadStamp, n.config.stamp.serve)
	endpoint.Handle(health.SyncProbe, n.answerSyncProbe)
	serve(n, stream.Acknowledged, n.acknowledged)
	serve(n, stream.Suspect, n.suspect)
	serve(n, stream.RelayHold, n.relayReadPins)
	serve(n, stream.Create, n.create)
	serve(n, stream.Fence, n.fence)
	serve(n, stream.Settle, n.settle)
	serve(n, stream.Copy, n.copyExtent)
	serve(n, stream.Inventory, n.inventory)
	serve(n, stream.ListMirror, n.listMirror)
	serve(n, stream.RecallNodeList, n.recallNodeList)
	serve(n, stream.SyncNodeList, n.syncNodeList)
	serve(n, stream.KeepDateBound, n.keepDateBound)
	serve(n, stream.Inspect, n.inspect)
	serve(n, stream.AskReport, func(rpc.None) (stream.NodeReport, error) { return n.report(), nil })
	serve(n, stream.Prove, n.prove)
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
	n.changing.Take()
	for _, s := range n.stores() {
		s.start()
	}
	n.started = true
	n.changing.Release()
	n.running.Go(n.sendHeartbeats)
	n.running.Go(n.fetchNodeLists)
	<-ctx.Done()

	n.mu.Lock()
	n.closed = true
	n.mu.Unlock()
	n.cancel()
	n.closeStores()
	return nil
}

func (n *Node) closeStores() {
	n.changing.Take()
	defer n.changing.Release()
	for _, s := range n.stores() {
		s.stop()
	}
	n.running.Wait()
	for _, s := range n.stores() {
		s.close()
	}
}

// loops makes some for a store that is opened with no endpoint, only to be changed.
func (c *Config) loops() *loop.Group {
	if c.Endpoint == nil {
		return loop.New()
	}
	return c.Endpoint.Loops()
}
