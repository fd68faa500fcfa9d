package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"strake/internal/admin"
	"strake/internal/tools/bench"
	"strake/internal/tools/chaos"
	"strake/internal/traffic"
	"strake/test/rangelog"
)

// record is what one machine did and saw in a run.
type record struct {
	Host   string
	Phases string // As they were played.
	Errors []string

	Load          *bench.Report
	Usage         []usage                     // At each second of the timed part, if the machine has nodes.
	Metrics       map[string]series           // By node.
	Traces        map[string][]traffic.Record // By the name of the phase.
	Stages        map[string]stageProfile     // The same.
	Stalled, Lost []string
	Events        []rangelog.Event

	Checks, HotChecks *chaos.Report
	Repair            *repair
}

func (s *settings) recordSuffix() string { return fmt.Sprintf("-%d.record.json", s.seed) }

// part is one thing that a machine does from the start on. Each fills in fields of its own.
type part func(context.Context, *record) error

// play runs this machine's parts at once.
func (m *machine) play(ctx context.Context) error {
	if err := m.timetable.check(); err != nil {
		return err
	}
	var generate, check part
	unready := m.agreeOnStart(ctx, m.unfitness(), func(present roll) error {
		var errs [2]error
		generate, errs[0] = m.prepareLoad(ctx, present)
		check, errs[1] = m.prepareChecks(ctx)
		return errors.Join(errs[:]...)
	})
	if m.start.IsZero() {
		return unready
	}
	r := &record{Host: m.host, Phases: fmt.Sprint(m.phases())}
	parts := []part{generate, check, m.watchRepair, m.stall, m.lose, m.sampleUsage, m.sampleMetrics, m.trace, m.sampleStages, m.profile}
	errs := make([]error, len(parts))
	var playing sync.WaitGroup
	for i, part := range parts {
		if part != nil {
			playing.Go(func() { errs[i] = part(ctx, r) })
		}
	}
	playing.Wait()
	survivors := where(m.nodes, func(n admin.Node) bool { return !slices.Contains(r.Lost, n.ID) })
	errs = append(errs, unready, m.readEvents(r), m.signal(survivors, syscall.Signal(0)))
	for _, err := range errs {
		if err != nil {
			r.Errors = append(r.Errors, err.Error())
		}
	}
	return errors.Join(append(errs, writeJSON(filepath.Join(m.outDir, m.host+m.recordSuffix()), r))...)
}

// readEvents takes the changes to the range map since the load began, the warm-up included.
func (m *machine) readEvents(r *record) error {
	for _, n := range where(m.nodes, func(n admin.Node) bool { return n.Has(admin.Coordinator) }) {
		log, err := os.ReadFile(m.logFile(n))
		if err != nil {
			return err
		}
		events, err := rangelog.Parse(log)
		if err != nil {
			return err
		}
		r.Events = append(r.Events, slices.DeleteFunc(events, func(e rangelog.Event) bool { return e.At.Before(m.start) })...)
	}
	return nil
}
