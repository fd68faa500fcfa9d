// Package client writes and reads extents.
//
// Anyone may Read. To write, a process acquires a Set, and then has its Log, its
// BlobWriter and WriteTable: one for each kind of extent.
//
// The writer of an extent sends each append to all three replicas itself. If one is
// late, it sends the append to another extent as well. It never returns to an
// extent that has failed.
//
// Invariants:
//  1. A write is reported durable only after all three replicas of one extent acknowledged it.
//  2. A writer seals an extent only at a length beyond which it has reported
//     nothing durable, and from then on no answer from it confirms a read.
//  3. Bytes are returned only after their checksums have passed here.
//  4. An offset of an extent is sent with one content only, since a second would reuse its keystream.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/health"
	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/window"
	"strake/internal/wait"
)

const (
	managerTimeout      = 3 * time.Second
	retryPause          = 100 * time.Millisecond
	maintenanceInterval = time.Second

	// A call that is made again gets longer, or a manager that is only slow would never be heard.
	slowManagerTimeout = 2 * managerTimeout
)

// Config is what a Client needs.
type Config struct {
	Self     rpc.Node
	Endpoint *rpc.Endpoint
	Leader   rpc.Caller
	Health   *health.Monitor // If nil, the client knows only what its own failed calls show.
	Window   *window.Window  // The node's. If nil, the client has one of its own.
	Log      *slog.Logger

	DecodeBytes int64 // The memory for reading fragments, and again for decoding those that are missing or late. Zero for as much as is of use.
}

// Stats counts what a client has done since it started.
type Stats struct {
	Reads, HedgedReads int64
	DecodedReads       int64 // Pieces of coded extents that were computed from other fragments.
	LogAppends         int64
	LogSwitches        int64 // Extents that a log gave up because a replica failed.
	HedgedAppends      int64 // Times that a log or a blob turned to another extent because a replica was late.
}

type counters struct {
	reads, hedgedReads, decodedReads       atomic.Int64
	logAppends, logSwitches, hedgedAppends atomic.Int64
}

// Client is one process's access to the stream layer.
type Client struct {
	config       Config
	locations    locations
	locationHint locations // What Learn was last told, where that differs. Either may be the older.
	sets         sync.Map  // Its keys are the *Set that have not ended.
	clockPeers   sync.Map  // From rpc.Node to *clockPeer.
	nodeStamps   nodeStamps
	suspects     suspects
	rounds       rounds
	hedges       hedgeBudget // For reads.
	readQueues   readQueues
	fetchRate    peakRate // Of fragments.
	rowReads     wait.Slots
	blobTurns    turns       // For groups of small blobs.
	decodes      [2]readPool // For clients, and for background work.
	codedReads   readPool
	counters     counters

	fragmentHolders sync.Map // From rpc.Node to *fragmentHolder.

	appendTime, confirmTime, blobTime responseTime
	diskTime                          responseTime // The part of appendTime that replicas spend waiting for their disks.

	searching         atomic.Bool // A search is under way, or has lately failed.
	managerSilent     atomic.Bool
	full, encrypted   atomic.Bool
	HardDisks         HardDisks
	informed          atomic.Bool // The manager has answered at least once.
	freeCapacityBytes atomic.Int64
	grantBytes        atomic.Int64 // As in stream.Space.

	writable, racksToSpare atomic.Bool // As in stream.Space. They are false while the manager does not answer.
	anyNodeAvoidable       atomic.Bool // As the manager last said.

	mu   sync.Mutex
	held holds
}

// New makes a client, which writes no log until Run is called.
func New(config Config) *Client {
	if config.Health == nil {
		config.Health = health.NewMonitor(health.Config{Endpoint: config.Endpoint})
	}
	if config.Window == nil {
		config.Window = window.New(config.Endpoint)
	}
	c := &Client{config: config, rowReads: wait.NewSlots(maxRowReads), blobTurns: make(turns, maxGroupsInFlight), held: holds{}}
	c.rounds.task.Init(config.Endpoint.Loops(), loop.Commit, loop.Func(c.advanceRounds))
	decodeBytes := min(cmp.Or(config.DecodeBytes, maxDecodeBytes), maxDecodeBytes)
	c.decodes = [...]readPool{newReadPool(decodeBytes, maxDecodes), newReadPool(decodeBytes/4, maxDecodes/4)}
	c.codedReads = newReadPool(cmp.Or(config.DecodeBytes, math.MaxInt64), math.MaxInt64)
	return c
}

// Run does the client's background work until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { c.rounds.runUntil(ctx) })
	group.Go(func() { c.renewHolds(ctx) })
	group.Go(func() { c.followMoves(ctx) })
	c.followSpace(ctx)
}

// followSpace keeps asking the manager whether the cluster takes writes. It asks less often while nothing is likely to change that.
func (c *Client) followSpace(ctx context.Context) {
	const ticksWhileSettled, ampleBytes = 5, 10 << 40
	for c.askSpace(ctx) != nil && wait.Sleep(ctx, retryPause) == nil {
	}
	var ticks, appends int64
	for range wait.Ticks(ctx, maintenanceInterval) {
		ticks++
		mayFill := c.Full() || appends != c.counters.logAppends.Load() && c.FreeCapacityBytes() < ampleBytes
		if c.racksToSpare.Load() && !mayFill && ticks%ticksWhileSettled != 0 {
			continue
		}
		appends = c.counters.logAppends.Load()
		_ = c.askSpace(ctx) // It has been noted.
	}
}

func (c *Client) askSpace(ctx context.Context) error {
	space, err := askManager(ctx, c, stream.CheckSpace, rpc.None{})
	c.managerSilent.Store(err != nil)
	c.writable.Store(err == nil && space.Writable)
	c.racksToSpare.Store(err == nil && space.RacksToSpare)
	if err == nil {
		c.anyNodeAvoidable.Store(space.AnyNodeAvoidable)
		c.full.Store(space.Full)
		c.HardDisks.exist.Store(space.HardDisks)
		c.HardDisks.roomBytes.Store(space.HardRoomBytes)
		c.freeCapacityBytes.Store(space.FreeCapacityBytes)
		c.grantBytes.Store(space.GrantBytes)
		c.encrypted.Store(space.Encrypted)
		c.informed.Store(true)
	}
	return err
}

// Informed reports whether Run has had an answer from the manager.
func (c *Client) Informed() bool { return c.informed.Load() }

// ManagerSilent reports whether the stream manager has lately failed to answer, as when no coordinator leads.
func (c *Client) ManagerSilent() bool { return c.managerSilent.Load() }

// Full reports whether the cluster was lately out of room for new data.
func (c *Client) Full() bool { return c.full.Load() }

// FreeCapacityBytes is how much more the cluster could lately store. It is zero if that is not known.
func (c *Client) FreeCapacityBytes() int64 { return c.freeCapacityBytes.Load() }

// Window is that of the node's background transfers.
func (c *Client) Window() *window.Window { return c.config.Window }

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	n := &c.counters
	return Stats{
		Reads: n.reads.Load(), HedgedReads: n.hedgedReads.Load(), DecodedReads: n.decodedReads.Load(),
		LogAppends: n.logAppends.Load(), LogSwitches: n.logSwitches.Load(), HedgedAppends: n.hedgedAppends.Load(),
	}
}

// uptime is the monotonic clock, as a number that fits an atomic.
func (c *Client) uptime() time.Duration { return c.config.Health.Uptime() }

func askManager[Request, Response any](
	ctx context.Context, c *Client, procedure rpc.Procedure[Request, Response], request Request,
) (Response, error) {
	return procedure.CallWithin(ctx, managerTimeout, c.config.Leader, request)
}
