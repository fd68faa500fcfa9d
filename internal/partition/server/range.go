package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

const (
	// holdWhileOpening is how long requests may wait here for a range to open.
	// After that they go back to the router, which can see whether it has moved on.
	holdWhileOpening = time.Second
	// releaseTimeout bounds a release. The next owner can always take over without one.
	releaseTimeout = 2 * time.Second
	retryPause     = 200 * time.Millisecond
)

// Range is one claim to a range, from its opening to its end.
type Range struct {
	server *Server
	claim  partition.Claim
	bounds keys.Interval
	logger *slog.Logger
	ctx    context.Context
	end    context.CancelCauseFunc
	phase  atomic.Uint32 // A partition.RangeState; changes under mu.
	opened chan struct{} // Closed when it starts to serve.

	// Set while opening, and constant afterwards.
	set    *client.Set
	log    *client.Log
	blobs  *client.BlobWriter
	tables *tableStore
	tree   *lsm.Tree

	latches   latches
	load      loadMeter
	clock     atomic.Uint64 // Ticks. No write so far has a later time.
	floors    atomic.Pointer[floors]
	blobBytes atomic.Int64
	upkeep    upkeep

	// mu orders writes: the log and the memtable get them in the same order.
	mu        sync.Mutex
	early     []*job // Arrived while opening or being released.
	overdue   bool   // Opening has taken too long to hold any more.
	applied   uint64
	durable   uint64
	answers   []answer // Waiting for records to become durable, in their order.
	unflushed backlog
	garbage   garbageWatch
}

func newRange(s *Server, assigned partition.Range) *Range {
	r := &Range{
		server: s, claim: assigned.Claim(), bounds: assigned.Bounds, opened: make(chan struct{}),
		logger: s.config.Log.With("range", assigned.ID, "epoch", assigned.Epoch),
	}
	r.ctx, r.end = context.WithCancelCause(s.ctx)
	r.phase.Store(uint32(partition.Opening))
	now := s.clock.uptime()
	r.upkeep.init(r.ctx)
	r.upkeep.began, r.unflushed.last = now, now
	r.load.start(now)
	return r
}

func (r *Range) state() partition.RangeState { return partition.RangeState(r.phase.Load()) }

func (r *Range) isOpen() bool { return wait.Closed(r.opened) }

func (r *Range) awaitOpen(ctx context.Context) error {
	select {
	case <-r.opened:
		return nil
	case <-r.ctx.Done():
		return r.notOwner()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Range) notOwner() error {
	if cause := context.Cause(r.ctx); cause != nil {
		return rpc.Errorf(rpc.NotOwner, "range %d at epoch %d has closed: %v", r.claim.Range, r.claim.Epoch, cause)
	}
	return rpc.Errorf(rpc.NotOwner, "range %d is being handed over", r.claim.Range)
}

// live is the range's whole life on this server.
func (r *Range) live() {
	impatience := time.AfterFunc(holdWhileOpening, r.stopHolding)
	err := r.open()
	impatience.Stop()
	if err != nil {
		r.end(err)
	} else {
		r.serve()
		go r.runCompactions()
		go r.runCollections()
		r.runCheckpoints()
	}
	r.close()
}

// open takes the range over from whoever had it, dead or alive.
func (r *Range) open() error {
	began := time.Now()
	if !wait.For(r.ctx, r.server.clock.checked) {
		return context.Cause(r.ctx)
	}
	set, roots, err := r.server.config.Streams.Acquire(r.ctx, stream.Owner{Set: stream.SetID(r.claim.Range), Epoch: r.claim.Epoch})
	if err != nil {
		return err
	}
	acquired := time.Now()
	context.AfterFunc(set.Context(), func() { r.end(context.Cause(set.Context())) })
	r.set, r.tables = set, newTableStore(r.server.config.Streams, set, r.hurried)
	if err := r.restore(roots); err != nil {
		return err
	}
	go r.warm()
	replay, err := r.replayLog()
	if err != nil {
		return err
	}
	replayed, replayedBytes := time.Now(), r.unflushed.bytes
	r.log, r.blobs = set.OpenLog(r.applied, r.madeDurable), set.OpenBlobs()
	if replay.Doubtful && len(replay.Records) > 0 {
		// A record that was never acknowledged may have one copy, and is about to
		// become visible. A checkpoint puts it on three racks first.
		err = r.persevere(r.ctx, "securing the log's tail", func() error { return r.checkpoint(r.ctx) })
	}
	if err == nil {
		r.logger.Info("serving a range", "bounds", r.bounds, "log_bytes", replayedBytes,
			"acquiring", acquired.Sub(began), "replaying", replayed.Sub(acquired), "securing", time.Since(replayed))
	}
	return err
}

func (r *Range) restore(roots [][]byte) error {
	inherited, manifests, err := mergeRoots(roots)
	if err != nil {
		return err
	}
	config := lsm.Config{Store: r.tables, Cache: r.server.cache, Bounds: r.bounds, TableBytes: r.server.budget.tableBytes}
	if r.tree, err = lsm.Open(config, manifests...); err != nil {
		return err
	}
	r.applied, r.durable, r.upkeep.flushed = inherited.Logged, inherited.Logged, inherited.Logged
	r.clock.Store(uint64(inherited.Clock))
	r.floors.Store((*floors)(&inherited.Floors))
	r.garbage = garbageWatch{nextExpiry: inherited.NextExpiry, blobsTouched: true}
	return nil
}

func (r *Range) replayLog() (replay client.Replay, err error) {
	err = r.persevere(r.ctx, "reading the log", func() (err error) {
		replay, err = r.set.ReadLog(r.applied)
		return err
	})
	if err != nil {
		return replay, err
	}
	for _, encoded := range replay.Records {
		record, err := parseRecord(encoded)
		if err == nil {
			err = r.apply(r.applied+1, &record, r.server.clock.uptime())
		}
		if err != nil {
			return replay, rpc.Errorf(rpc.Corrupt, "log record %d: %v", r.applied+1, err)
		}
		r.clock.Store(max(r.clock.Load(), uint64(record.at)))
	}
	r.durable = r.applied
	r.tree.SetDurable(r.durable)
	return replay, nil
}

// persevere repeats step until it succeeds or ctx ends.
func (r *Range) persevere(ctx context.Context, what string, step func() error) error {
	const complainEvery = 50
	for failures := 0; ; failures++ {
		err := step()
		if err == nil {
			return nil
		}
		if wait.Sleep(ctx, retryPause) != nil {
			return rpc.Errorf(rpc.Unavailable, "%s: %v", what, err)
		}
		if failures%complainEvery == 0 {
			r.logger.Warn("still "+what, "error", err)
		}
	}
}

// hold keeps a request for a range that is opening or being released, and reports
// whether it did. Refused at once, it would be back within milliseconds, and the
// refusals to hundreds of routers would leave no time for the handover.
func (r *Range) hold(j *job) (held bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch state := r.state(); {
	case state == partition.Serving:
		return false, nil
	case r.ctx.Err() != nil:
		return false, r.notOwner()
	case state == partition.Opening && r.overdue:
		return false, r.stillOpening()
	}
	r.early = append(r.early, j)
	return true, nil
}

func (r *Range) stillOpening() error {
	return rpc.Errorf(rpc.Unavailable, "range %d is still opening", r.claim.Range)
}

func (r *Range) stopHolding() {
	r.mu.Lock()
	early := r.early
	r.early, r.overdue = nil, true
	r.mu.Unlock()
	for _, j := range early {
		j.fail(r.stillOpening())
	}
}

func (r *Range) serve() {
	r.mu.Lock()
	early := r.early
	r.early = nil
	close(r.opened)
	r.phase.Store(uint32(partition.Serving))
	r.mu.Unlock()
	for _, j := range early {
		j.arrived = r.server.clock.uptime() // This wait says nothing about congestion.
		r.server.workers.start(j)
	}
	r.server.surveyNow.Notify()
}

// release hands the range back with everything in its tables, so that the next
// owner has nothing to fence and nothing to replay.
func (r *Range) release(context.Context) (rpc.None, error) {
	r.mu.Lock()
	wasServing := r.state() == partition.Serving
	r.phase.Store(uint32(partition.Closing))
	r.mu.Unlock()
	if !wasServing {
		return rpc.None{}, rpc.Errorf(rpc.Unknown, "range %d is already closing", r.claim.Range)
	}
	giveUp := time.AfterFunc(releaseTimeout, func() { r.end(rpc.Errorf(rpc.Unavailable, "its release took too long")) })
	defer giveUp.Stop()
	defer r.end(rpc.Errorf(rpc.NotOwner, "it was released"))

	r.upkeep.stop()
	err := inTurn(r.ctx, r.upkeep.flushTurn, func() error {
		if err := r.flush(r.ctx); err != nil {
			return err
		}
		r.log.Close()
		r.blobs.Close()
		return r.commitRoot(r.ctx, r.set.Release)
	})
	if err != nil {
		err = rpc.Errorf(rpc.Unknown, "releasing range %d: %v", r.claim.Range, err)
	}
	return rpc.None{}, err
}

// close fails everything that is still waiting.
func (r *Range) close() {
	r.mu.Lock()
	r.phase.Store(uint32(partition.Closing))
	early, answers := r.early, r.answers
	r.early, r.answers = nil, nil
	r.mu.Unlock()

	if r.log != nil {
		r.log.Close()
	}
	r.server.forget(r)
	r.logger.Info("closed a range", "reason", context.Cause(r.ctx), "unacknowledged", len(answers))
	for _, j := range early {
		j.fail(r.notOwner())
	}
	for _, a := range answers {
		if a.wrote {
			// The next owner may replay the record.
			a.job.fail(rpc.Errorf(rpc.Unknown, "%v", r.notOwner()))
		} else {
			a.job.fail(r.notOwner())
		}
	}
}

func (r *Range) middle(ctx context.Context) ([]byte, error) {
	boundary, err := r.tree.Middle(ctx)
	if err == nil && boundary == nil {
		err = rpc.Errorf(rpc.Invalid, "range %d has no partition key at which to split", r.claim.Range)
	}
	return boundary, err
}

func (r *Range) describe(ctx context.Context) (partition.Description, error) {
	const patience, pause = time.Second, 10 * time.Millisecond
	replicas := r.log.Replicas()
	for waited := time.Duration(0); replicas == nil && waited < patience && wait.Sleep(ctx, pause) == nil; waited += pause {
		replicas = r.log.Replicas()
	}
	return partition.Description{LogReplicas: replicas}, nil
}
