package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/tools/bench"
	"strake/internal/tools/chaos"
	"strake/internal/tools/chaos/history"
	"strake/internal/tools/chaos/load"
)

const (
	checkerRate   = 300
	checkerRanges = 40
	forGood       = 24 * time.Hour
)

// prepareChecks starts two checkers, if this is the checker's machine. One has ranges of its own, probes every
// other range, and verifies every replica at the end. The other's keys lie among the hot depot's.
func (m *machine) prepareChecks(ctx context.Context) (part, error) {
	if !m.isChecker() {
		return nil, nil
	}
	own, hot := m.checkerOptions("own"), m.checkerOptions("hot")
	own.Admin, own.Ranges = m.client, checkerRanges
	if err := m.aimAtHotDepot(&hot); err != nil {
		return nil, err
	}
	ownRun, err := chaos.Begin(ctx, own)
	if err != nil {
		return nil, err
	}
	hotRun, err := chaos.Begin(ctx, hot)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, r *record) error {
		err := errors.Join(m.noteFaults(ctx, ownRun.Recorder, hotRun.Recorder), m.sleepUntil(ctx, m.duration))
		var finishing errgroup.Group
		finishing.Go(func() (err error) { r.Checks, err = ownRun.Finish(ctx); return err })
		finishing.Go(func() (err error) { r.HotChecks, err = hotRun.Finish(ctx); return err })
		return errors.Join(err, finishing.Wait())
	}, nil
}

func (m *machine) checkerOptions(name string) chaos.Options {
	return chaos.Options{
		Seed: m.seed, Rate: min(checkerRate, m.rate), OwnFaults: true, Log: slog.With("checker", name),
		HistoryFile: filepath.Join(m.dataDir, fmt.Sprintf("%s-%d.jsonl", name, m.seed)),
	}
}

func (m *machine) aimAtHotDepot(o *chaos.Options) (err error) {
	cluster := m.client.Cluster
	for _, n := range cluster.With(admin.Frontend) {
		o.Frontends = append(o.Frontends, load.Frontend{Name: n.ID, ConnectionString: cluster.ConnectionStringVia(n)})
	}
	for shard := range m.generators() {
		d := bench.SurgingDepot(m.depotsLoad(shard))
		o.Among = load.Neighbours{
			Table: d.Table, Container: d.Container, PartitionKeys: d.PartitionKeys, Queues: append(o.Among.Queues, d.Queues...),
			Blobs: append(o.Among.Blobs, strings.TrimSuffix(d.Folder, "/")), // Just outside the folder, whose listings the generator checks.
		}
	}
	o.TLS, err = cluster.ClientTLS()
	return err
}

// noteFaults tells the checkers which front-ends owed no answers, and when.
func (m *machine) noteFaults(ctx context.Context, recorders ...*history.Recorder) error {
	note := func(kind string, nodes []string, at time.Time, lasts time.Duration) {
		const slack = time.Second // For the machines' clocks, and their answers about the owner.
		for _, recorder := range recorders {
			begin := recorder.Now() + time.Until(at)
			recorder.Fault(history.Fault{Kind: kind, Nodes: nodes, Begin: begin - slack, End: begin + lasts + slack, Frozen: true})
		}
	}
	if m.loseAt > 0 {
		note("lose-rack", names(m.doomed(m.client.Cluster.Nodes)), m.time(m.loseAt), forGood)
	}
	if m.stallAt == 0 {
		return nil
	}
	owner, err := m.awaitStall(ctx)
	note("pause", []string{owner}, time.Now(), m.stallFor)
	return err
}
