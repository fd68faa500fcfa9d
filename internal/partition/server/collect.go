package server

import (
	"context"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/load"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

// collectionRunner runs a range's garbage collector, in its turn among the server's ranges.
type collectionRunner struct {
	*maintenanceConfig
	wanted wait.Signal

	mu sync.Mutex
	// counting is nil unless recount is under way. It is closed once that is no longer worth waiting for.
	counting <-chan struct{}
}

func newCollectionRunner(config *maintenanceConfig) *collectionRunner {
	return &collectionRunner{maintenanceConfig: config, wanted: wait.NewSignal()}
}

func (c *collectionRunner) run() {
	_ = wait.Sleep(c.ctx, c.settleTime())
	for wait.For(c.ctx, c.wanted) {
		err := withSlot(c.ctx, c.shared.collecting, func() error { return c.collect(c.ctx, false) })
		c.troubles.note("collecting garbage", err)
		c.troubles.noteRead(err)
		if err != nil && c.ctx.Err() == nil {
			c.logger.Warn("could not collect garbage", "error", err)
		}
		c.wanted.Clear() // The maintenance ticks during the collection saw it as still due.
	}
}

// settleTime is short for a range that has inherited many blobs. Their garbage grows
// with every write, and none of it goes until each range that shares their extents has had a look.
func (c *collectionRunner) settleTime() time.Duration {
	const manyBlobBytes = 32 << 20
	var inherited int64
	for _, extent := range c.set.Extents(stream.Blobs) {
		inherited += extent.Length
	}
	if inherited >= manyBlobBytes {
		return tickInterval
	}
	return settleAfterOpen
}

func (c *collectionRunner) collect(ctx context.Context, thorough bool) error {
	c.shared.counters.collections.Add(1)
	return c.collector.Collect(ctx, thorough)
}

// recount counts the blobs, unless that has begun. The next collection would too, but that waits for the range
// to settle and for those of other ranges. The channel is closed when the count has ended or proved long.
func (c *collectionRunner) recount() <-chan struct{} {
	const timeout = time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counting == nil {
		brief, end := context.WithTimeout(c.ctx, timeout)
		c.counting = brief.Done()
		go func() {
			defer end()
			// After a failure, whoever asks next begins another.
			_ = withSlot(c.ctx, c.shared.counting, func() error { return c.collector.Count(c.ctx) })
			c.mu.Lock()
			defer c.mu.Unlock()
			c.counting = nil
		}()
	}
	return c.counting
}

func (r *Range) newCollector() *collector.Collector {
	s := r.server
	return collector.New(collector.Config{
		Rows: collectorRows{r}, Streams: s.config.Streams, Set: r.set, Blobs: r.blobs,
		Expire: s.config.Application.Expire, Cool: s.config.Application.Cool, Now: func() time.Time { return r.clock.Now().Time() },
		Copied: &s.counters.collectedBytes, Memory: s.collectorMemory,
	})
}

// collectNow reclaims all that can be reclaimed.
func (r *Range) collectNow(context.Context) (rpc.None, error) {
	m := r.maintenance
	r.blobs.Roll()
	err := m.collections.collect(m.ctx, true)
	if err == nil {
		err = m.collections.collect(m.ctx, true) // Drops the extents that the first one emptied.
	}
	if err == nil {
		err = m.checkpoints.checkpointOnce()
	}
	if err == nil {
		err = m.compactions.compactEverything()
	}
	return rpc.None{}, err
}

// collectorRows implements collector.Rows.
type collectorRows struct{ r *Range }

func (c collectorRows) Run(name string, key []byte, command func(partition.Tx) error) error {
	return c.r.runInternal(name, key, command)
}

func (c collectorRows) Sweep(ctx context.Context, visit func(key []byte, row partition.Row) error, again func() bool) error {
	ctx = client.WithClass(ctx, func() admission.Class { return admission.Bulk }) // So that its reads keep to the node's window.
	var snapshot lsm.Snapshot
	c.r.commits.atLogEnd(func(uint64) { snapshot = c.r.tree.Latest(ctx) }) // It has every write that the collector has admitted.
	defer snapshot.Release()
	for {
		if err := c.pass(&snapshot, visit); err != nil || !again() {
			return err
		}
	}
}

func (c collectorRows) pass(snapshot *lsm.Snapshot, visit func(key []byte, row partition.Row) error) error {
	rows := snapshot.SweepInline(c.r.bounds)
	for rows.Next() {
		row, err := parseRow(rows.Value())
		if err == nil {
			row.ExpiresAt = c.r.versions.skews.Load().inClusterTime(rows.Key(), row.ExpiresAt)
			err = visit(rows.Key(), row)
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}

// runInternal runs one of the collector's commands and waits until it is durable. One
// that is about the row at key writes nothing if that has been discarded meanwhile.
func (r *Range) runInternal(name string, key []byte, run func(partition.Tx) error) error {
	j, outcome := newInternalJob()
	j.r, j.request.Key = r, key
	j.command = &partition.Command{
		Name: name, Effect: partition.Deletes,
		Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) { return nil, run(tx) },
	}
	if name != collector.ExpireCommand { // The others change only where things are stored.
		j.command.Replication = partition.Local
	}
	// If the range has closed meanwhile, the job finds that out for itself.
	_ = r.server.admission.Admit(r.life.ctx, admission.Work{Class: admission.Compaction, Cost: int64(load.RequestCost)})
	j.Run()
	return <-outcome
}
