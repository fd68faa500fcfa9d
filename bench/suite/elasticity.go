package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"strake/bench"
	"strake/internal/admin"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// A cold start has few depots, so that writing them does not do the balancer's work.
	coldStartDepots = 1000
	evenEnough      = 1.5

	changeInterval = 2 // Seconds.
	changeRounds   = 4

	overloadClients = 8000
	overloadSeconds = 30
	recoverySeconds = 15
)

var elasticitySections = []section{
	{"surges", "surge-depot", surge("depot", true)},
	{"surges", "surge-blobs", surge("blobs", false)},
	{"surges", "surge-key", surge("key", false)},
	{"balancing", "cold-start", coldStart},
	{"balancing", "planned", plannedChanges},
	{"throttling", "overload", overload},
	{"throttling", "hot-key", hotKey},
}

func (t *trial) surgeRate() int { return t.peak * 7 / 10 }

// surge begins a sixth of the way in, and may jump to another depot half way.
func surge(target string, jumps bool) func(*trial) error {
	return func(t *trial) error {
		s := bench.Surge{Target: target, At: t.duration / 6}
		if jumps {
			s.JumpAt = t.duration / 2
		}
		g, err := t.prepare(t.depotsMix(s))
		if err != nil {
			return err
		}
		stage := g.Measure(t.plan(t.surgeRate()))
		t.keep(g, "", stage)
		t.say("at %v, jump at %v: %s; 5 s windows over target: hot %v, rest %v", s.At, s.JumpAt, figures(stage), stage.Summary.HotMisses, stage.Summary.RestMisses)
		return nil
	}
}

func coldStart(t *trial) error {
	t.depots = min(t.depots, coldStartDepots)
	if err := t.start(); err != nil {
		return err
	}
	began := time.Now()
	g, err := t.prepare(t.depotsMix(bench.Surge{}))
	if err != nil {
		return err
	}
	var lastUneven, lastChange time.Duration
	var last admin.Status
	stage := t.measureWhile(g, bench.Plan{Rate: t.surgeRate(), Duration: t.duration}, func(ctx context.Context) error {
		return t.watch(ctx, func(status *admin.Status) {
			if unevenness(status) > evenEnough {
				lastUneven = time.Since(began)
			}
			if changedRanges(&last, status) > 0 {
				lastChange = time.Since(began)
			}
			last = *status
		})
	})
	t.keep(g, "", stage)
	t.say("busiest server within %.1f times the mean from %.0f s on, last change at %.0f s; after %.0f s %.2f times, %d ranges; %s",
		evenEnough, lastUneven.Seconds(), lastChange.Seconds(), time.Since(began).Seconds(), unevenness(&last), len(last.Ranges), figures(stage))
	return nil
}

// unevenness is the busiest server's load over the mean.
func unevenness(status *admin.Status) float64 {
	var most, sum float64
	for _, server := range status.Partitions.Servers {
		most, sum = max(most, server.Load), sum+server.Load
	}
	return most * float64(len(status.Partitions.Servers)) / sum
}

// changedRanges counts the ranges that are new or have been assigned again.
func changedRanges(before, after *admin.Status) (n int) {
	for _, r := range after.Ranges {
		if !slices.ContainsFunc(before.Ranges, func(old admin.RangeStatus) bool { return old.ID == r.ID && old.Epoch == r.Epoch }) {
			n++
		}
	}
	return n
}

// plannedChanges splits, merges and moves the largest of the busy ranges, in turn.
func plannedChanges(t *trial) error {
	g, err := t.prepare(t.depotsMix(bench.Surge{}))
	if err != nil {
		return err
	}
	g.Measure(bench.Plan{Rate: t.surgeRate(), Duration: t.warmup})
	if _, err := partition.SetBalancing.Call(t.ctx, t.admin.Leader, false); err != nil {
		return err
	}
	kinds := []string{"nothing", "split", "merge", "move"}
	changes := changeRounds * len(kinds)
	var largest int64
	plan := bench.Plan{Rate: t.surgeRate(), Warmup: changeInterval * time.Second, Duration: time.Duration(changes*changeInterval) * time.Second}
	stage := t.measureWhile(g, plan, func(ctx context.Context) (err error) {
		var subject partition.RangeStatus
		for i, began := 0, time.Now(); i < changes && err == nil; i++ {
			if err = wait.Sleep(ctx, time.Until(began.Add(time.Duration(2*i+1)*changeInterval*time.Second/2))); err == nil {
				subject, err = t.change(ctx, kinds[i%len(kinds)], subject)
				largest = max(largest, subject.RowBytes+subject.BlobBytes)
			}
		}
		return err
	})
	t.keep(g, "", stage)
	gaps := make([]string, len(kinds))
	for i := range changes {
		gaps[i%len(kinds)] += fmt.Sprintf(" %.0f", stage.Between(i*changeInterval, (i+1)*changeInterval).Gap)
	}
	for i, kind := range kinds {
		gaps[i] = kind + gaps[i]
	}
	t.say("gaps in ms: %s; ranges of up to %d MiB; %d retries", strings.Join(gaps, "; "), largest>>20, stage.Retries)
	return nil
}

// change does one thing to a range, and returns the range to change next.
func (t *trial) change(ctx context.Context, kind string, subject partition.RangeStatus) (partition.RangeStatus, error) {
	status, err := partition.Status.Call(ctx, t.admin.Leader, rpc.None{})
	if err != nil {
		return subject, err
	}
	var changed []partition.RangeStatus
	switch kind {
	case "split":
		changed, err = partition.Split.Call(ctx, t.admin.Leader, partition.SplitRequest{Range: subject.ID})
	case "merge":
		changed, err = partition.Merge.Call(ctx, t.admin.Leader, subject.ID)
	case "move":
		others := slices.DeleteFunc(status.Servers, func(s partition.ServerStatus) bool { return s.Node.ID == subject.Owner.ID })
		idlest := slices.MinFunc(others, func(a, b partition.ServerStatus) int { return cmp.Compare(a.Load, b.Load) })
		changed, err = partition.Move.Call(ctx, t.admin.Leader, partition.MoveRequest{Range: subject.ID, To: idlest.Node.ID})
	default:
		return slices.MaxFunc(status.Ranges, func(a, b partition.RangeStatus) int {
			return cmp.Compare(a.RequestsPerSecond*float64(a.RowBytes), b.RequestsPerSecond*float64(b.RowBytes))
		}), nil
	}
	if err != nil {
		return subject, fmt.Errorf("%s of range %d: %w", kind, subject.ID, err)
	}
	return changed[0], nil
}

// overload finds what a cluster can carry, offers it twice that, and then half.
// The cluster is so small that the generator can swamp it.
func overload(t *trial) error {
	t.depots = min(t.depots, coldStartDepots)
	t.cores = t.overloadCores
	g, err := t.prepare(t.depotsMix(bench.Surge{}), "--racks", "4", "--nodes-per-rack", "1", "--memory", "1GiB")
	if err != nil {
		return err
	}
	best := g.Measure(bench.Plan{Clients: 1000, Warmup: t.warmup, Duration: recoverySeconds * time.Second})
	capacity := int(best.Summary.Rate)
	t.say("1,000 clients: %s; %.0f shed", figures(best), t.count()["partition_shed_commands"])

	flood, upsets := t.swamp(g, bench.Plan{
		Rate: 2 * capacity, Clients: overloadClients, Duration: min(t.duration, overloadSeconds*time.Second), ShedAfter: pollInterval,
	})
	calm := g.Measure(bench.Plan{Rate: capacity / 2, Duration: recoverySeconds * time.Second})
	t.keep(g, "", flood, best, calm)
	t.say("twice that: %.0f%% of the best completed, %d MiB, %d retries, %s",
		100*flood.Summary.Rate/best.Summary.Rate, peakMiB(flood.ResidentBytes), flood.Retries, upsets)
	t.say("then half, %.1f s after the end: p99 in ms, second by second:%s", calm.Started.Sub(flood.Started.Add(flood.Duration)).Seconds(), eachSecond(calm))
	return nil
}

// swamp runs a stage, and says how often the cluster took the load for a fault.
func (t *trial) swamp(g *bench.Generator, plan bench.Plan) (stage *bench.Stage, upsets string) {
	before, failovers := t.count(), map[partition.Claim]bool{}
	stage = t.measureWhile(g, plan, func(ctx context.Context) error {
		return t.watch(ctx, func(status *admin.Status) {
			for _, event := range status.Partitions.Events {
				if event.Kind == partition.EventFailover {
					failovers[event.To[0].Claim()] = true
				}
			}
		})
	})
	n := t.count().since(before)
	return stage, fmt.Sprintf("%d failovers, %.0f shed, %.0f log switches, %.0f of %.0f reads hedged",
		len(failovers), n["partition_shed_commands"], n["stream_log_switches"], n["stream_hedged_reads"], n["stream_reads"])
}

func eachSecond(stage *bench.Stage) (text string) {
	for i := range stage.Seconds {
		text += fmt.Sprintf(" %.0f", stage.Between(i, i+1).All.P99)
	}
	return text
}

// hotKey times a trickle of requests alone, and then beside twice what one partition key can carry.
// Each node has one processor, so that the key swamps its server and not the machine.
func hotKey(t *trial) error {
	hot, err := t.prepare(bench.Options{Workload: "rows", Shape: bench.Shape{Objects: 20_000, Partitions: 1, Reads: 0.5, Scans: 0.25}}, "--cpus", "1")
	if err != nil {
		return err
	}
	rest, err := t.prepare(bench.Options{Workload: "rows", Shape: bench.Shape{Objects: 20_000, Reads: 0.5}})
	if err != nil {
		return err
	}
	best := hot.Measure(bench.Plan{Warmup: t.warmup, Duration: recoverySeconds * time.Second})
	t.say("the key alone, 512 clients: %s", figures(best))
	plan := bench.Plan{Rate: int(best.Summary.Rate / 10), Warmup: changeInterval * time.Second, Duration: recoverySeconds * time.Second}
	t.say("its neighbours alone: %s", figures(rest.Measure(plan)))
	var flood *bench.Stage
	stage := t.measureWhile(rest, plan, func(context.Context) error {
		flood = hot.Measure(bench.Plan{Rate: int(2 * best.Summary.Rate), Clients: overloadClients / 2, Duration: plan.Duration, ShedAfter: pollInterval})
		return hot.Report(flood).Err()
	})
	t.keep(rest, "", stage)
	t.say("the key at twice its best: %.0f/s completed, %d retries; its neighbours: %d retries, p50 %.1f, p99 in ms, second by second:%s",
		flood.Summary.Rate, flood.Retries, stage.Retries, stage.Summary.All.P50, eachSecond(stage))
	return nil
}
