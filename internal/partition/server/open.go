package server

import (
	"context"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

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
	r.blobs = set.OpenBlobs()
	r.collector = r.newCollector()
	if err := r.restore(roots); err != nil {
		return err
	}
	go r.warm()
	replay, err := r.replayLog()
	if err != nil {
		return err
	}
	replayed, replayedBytes := time.Now(), r.unflushed.bytes
	r.log = set.OpenLog(r.applied, r.madeDurable)
	if replay.Doubtful && len(replay.Records) > 0 {
		// A record that was never acknowledged may have one copy, and is about to
		// become visible. A checkpoint puts it on three racks first.
		err = r.retry(r.ctx, "securing the log's tail", func() error { return r.checkpoint(r.ctx) })
	}
	if err == nil {
		r.logger.Info("serving a range", "bounds", r.bounds, "log_bytes", replayedBytes,
			"acquiring", acquired.Sub(began), "replaying", replayed.Sub(acquired), "securing", time.Since(replayed))
	}
	return err
}

// restore takes up the checkpoint: the tables, the floors, the time, and where in the log they stand.
func (r *Range) restore(roots [][]byte) error {
	inherited, manifests, err := mergeRoots(roots)
	if err != nil {
		return err
	}
	config := lsm.Config{
		Store: r.tables, Cache: r.server.cache, Bounds: r.bounds, TableBytes: r.server.budget.tableBytes,
		FlushPace: r.flushPace, CompactionPace: r.compactionPace,
	}
	if r.tree, err = lsm.Open(config, manifests...); err != nil {
		return err
	}
	r.applied, r.durable, r.upkeep.flushed = inherited.Logged, inherited.Logged, inherited.Logged
	r.clock.Store(uint64(inherited.Clock))
	r.floors.Store((*floors)(&inherited.Floors))
	r.collector.Expect(inherited.NextExpiry.time())
	return nil
}

// replayLog applies the records that the checkpoint does not cover.
func (r *Range) replayLog() (replay client.Replay, err error) {
	err = r.retry(r.ctx, "reading the log", func() (err error) {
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

// serve ends the opening, and starts the requests that were held meanwhile.
func (r *Range) serve() {
	r.mu.Lock()
	held := r.held
	r.held = nil
	close(r.opened)
	r.phase.Store(uint32(partition.Serving))
	r.mu.Unlock()
	for _, j := range held {
		r.start(j)
	}
	r.raiseRamp(0)
	r.server.surveyNow.Notify()
}
