package server

import (
	"log/slog"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/conflict"
	"strake/internal/partition/server/guards"
	"strake/internal/partition/server/load"
	"strake/internal/partition/server/maintenance"
	"strake/internal/partition/server/outbox"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

// Range is this server's ownership of one range at one epoch. It opens (open.go), serves, and closes (close.go).
//
// A Range only connects its parts. Each part owns its fields and its locks, and none refers back to the Range or the Server.
type Range struct {
	server     *Server
	assignment partition.Assignment
	bounds     keys.Interval
	logger     *slog.Logger
	skipGap    bool // An operator has given up whatever follows a gap in the log.

	maintenance.Storage

	life        *lifecycle                   // Says whether the range is opening, serving or closing.
	queue       *requestQueue                // Keeps requests while the range changes hands.
	writes      *maintenance.WriteController // Decides whether a write starts or is rejected.
	clock       *rangetime.Clock             // Issues timestamps that never go back.
	timeStore   *timeStore                   // Records the clock where the next owner will find it.
	versions    *guards.MinVersions          // Rejects requests that rest on an outdated catalog.
	commits     *commitPipeline              // Orders writes, and tracks which are durable.
	active      *conflict.Writes             // Keeps an overdue write from following a later request.
	outbox      *outbox.Outbox               // Knows where the entries lie that are yet to be delivered.
	maintenance *maintenance.Workers         // Runs flushes, compactions and garbage collection.

	accounts *credit.Accounts // Guarded by the server's creditor.
	latches  conflict.Latches
	load     load.Meter
	surges   load.SurgeWatch

	replaying       atomic.Pointer[client.Set] // For heartbeats, which report the progress of a replay.
	inheritedExpiry rangetime.Ticks            // No row that the range inherited expires earlier. Only the opening uses it.
	inheritedBase   uint64                     // The least version of the checkpoints that it inherited. Likewise.
	watchingLog     atomic.Bool                // abandonLogIfStuck is running.
	logProbedAt     atomic.Int64               // The uptime at which probeLog last logged a record.
}

func newRange(s *Server, assigned partition.Range) *Range {
	r := &Range{
		server: s, assignment: assigned.Assignment(), bounds: assigned.Bounds,
		logger:  s.config.Log.With("range", assigned.ID, "epoch", assigned.Epoch),
		Storage: maintenance.Storage{Tables: maintenance.NewTableStore(s.config.Streams)},
	}
	r.life = newLifecycle(s.ctx, r.assignment)
	r.queue = &requestQueue{life: r.life}
	r.writes = new(maintenance.WriteController)
	r.clock = rangetime.NewClock(s.clock)
	r.active = new(conflict.Writes)
	r.versions = guards.New(assigned.Epoch)
	r.outbox = outbox.New(s.config.Application.Consumers, r.bounds, s.largeLanes)
	r.commits = newCommitPipeline(commitConfig{
		life: r.life, clock: r.clock, versions: r.versions, outbox: r.outbox, shared: &s.shared,
		readClock: s.readClock, uptime: s.clock.Uptime, onReadBlocked: r.watchLog,
	})
	r.maintenance = maintenance.New(maintenance.Config{
		ID: assigned.ID, Storage: &r.Storage, Commits: r.commits, Writes: r.writes, Shared: &s.shared, Bounds: r.bounds, Logger: r.logger, FlushWanted: r.commits.flushWanted,
		Lifetime: r.life.ctx, State: r.life.state, IsChangingHands: r.life.isChangingHands, NotOwner: r.life.notOwner,
	})
	r.timeStore = newTimeStore(r.clock, r.maintenance.Checkpoints.CommitMirrored, r.commits.appendTime)
	r.accounts = s.credit.NewAccounts()
	r.load.OnLoad = s.pacer.Wake
	r.load.Start(s.clock.Uptime())
	r.surges.Start(s.clock.Uptime())
	return r
}

func (r *Range) owner() stream.Owner {
	return stream.Owner{Set: stream.SetID(r.assignment.Range), Epoch: r.assignment.Epoch}
}

// run is the range's whole life on this server. It may have been a standby before, and the manager may have admitted it to its set.
func (r *Range) run(prepared *standby, order partition.OpenRequest) {
	queueTimer := time.AfterFunc(maxQueuedWhileOpening, func() { failAll(r.queue.timeOut(), r.queue.stillOpening()) })
	err := r.open(prepared, order)
	queueTimer.Stop()
	if err != nil {
		r.life.end(err)
	} else {
		r.serve()
		r.startPumps()
		r.maintenance.Run()
	}
	r.close()
	r.outbox.Close()
}

// startPumps has the range's outbox deliver its entries.
func (r *Range) startPumps() {
	m := r.maintenance
	r.outbox.Serve(&outbox.Host{
		Ctx: m.Ctx, Tree: r.Tree, Collector: r.Collector, ParseRow: records.ParseRow, RunInternal: r.runInternal, Retry: m.Retry, IsPaused: r.holdsUpDeliveries,
		AwaitDurable: func() error { return maintenance.AwaitDurable(m.Ctx, r.commits.whenDurable()) },
	})
}
