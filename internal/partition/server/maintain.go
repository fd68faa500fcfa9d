package server

import (
	"context"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/load"
	"strake/internal/partition/server/maintenance"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
	"strake/internal/stream/client"
)

// This file joins a range to package maintenance.

func (s *Server) maintained() maintenance.Holdings {
	ranges := s.allRanges()
	held := maintenance.Holdings{Ranges: len(ranges), StandbyBytes: s.standbyBytes()}
	for _, r := range ranges {
		if r.life.isOpen() {
			held.Open = append(held.Open, r.maintenance)
		}
	}
	return held
}

// CedeMemory has the cache give up so many bytes, as far as it can, or take them back if they are negative.
// The shares of a budget add up to more than all of it, since they are seldom all in use.
func (s *Server) CedeMemory(bytes int64) { s.shared.Cache.Cede(bytes) }

// troubles returns the gravest of those of the server's ranges.
func (s *Server) troubles() (all []partition.Trouble) {
	const maxReported = 16
	for id, r := range s.allRanges() {
		if r.life.isServing() {
			all = r.maintenance.Troubles.AppendTo(all, id)
		}
	}
	slices.SortFunc(all, partition.Trouble.Compare)
	return all[:min(len(all), maxReported)]
}

func (r *Range) newCollector() *collector.Collector {
	s := r.server
	return collector.New(collector.Config{
		Rows: collectorRows{r}, Streams: s.config.Streams, Set: r.Set, Blobs: r.Blobs,
		Expire: s.config.Application.Expire, Cool: s.config.Application.Cool, Now: func() time.Time { return r.clock.Now().Time() },
		Copied: &s.shared.Counters.CollectedBytes, Memory: s.shared.CollectorMemory,
	})
}

// collectorRows implements collector.Rows.
type collectorRows struct{ r *Range }

func (c collectorRows) Run(name string, key []byte, command func(partition.Tx) error) error {
	return c.r.runInternal(name, key, command)
}

func (c collectorRows) Sweep(ctx context.Context, visit func(key []byte, row partition.Row) error, again func() bool) error {
	ctx = client.WithClass(ctx, func() admission.Class { return admission.Bulk }) // So that its reads keep to the node's window.
	var snapshot lsm.Snapshot
	c.r.commits.atLogEnd(func(uint64) { snapshot = c.r.Tree.Latest(ctx) }) // It has every write that the collector has admitted.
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
		row, err := records.ParseRow(rows.Value())
		if err == nil {
			row.ExpiresAt = c.r.versions.Skews.Load().InClusterTime(rows.Key(), row.ExpiresAt)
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
	_ = r.server.config.Admission.Admit(r.life.ctx, admission.Work{Class: admission.Compaction, Cost: int64(load.RequestCost)})
	j.Run()
	return <-outcome
}

func (r *Range) collectNow(context.Context) (rpc.None, error) {
	return rpc.None{}, r.maintenance.CollectNow()
}
func (r *Range) rewriteNow(context.Context) (rpc.None, error) {
	return rpc.None{}, r.maintenance.RewriteNow()
}

func (s *Server) rekey(ctx context.Context, request partition.RekeyRequest) (rpc.None, error) {
	return onRange(s, func(r *Range, ctx context.Context) (rpc.None, error) {
		return rpc.None{}, r.maintenance.Rekey(ctx, request)
	})(ctx, request.Assignment)
}
