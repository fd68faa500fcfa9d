package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/partition"
	"strake/internal/tools/bench"
)

const (
	hotKeyClients    = 4000
	overloadDuration = 30 * time.Second
	recoverySeconds  = 2

	floodPreparation = 4 * time.Second
)

var oneKey = bench.Shape{Objects: 20_000, Partitions: 1, Reads: 0.5, Scans: 0.25}

// overload finds what three nodes of one processor can carry, and offers them so many times that
// between two calm spells. Its clients open more connections as answers slow.
func overload(times int) func(*trial) error {
	return func(t *trial) error {
		t.depots = min(t.depots, fewDepots)
		t.cores = t.overloadCores
		g, err := t.prepare(t.depotsMix(bench.Surge{}), "--racks", "3", "--nodes-per-rack", "1", "--cpus", "1", "--memory", "3GiB")
		if err != nil {
			return err
		}
		length := min(t.duration, t.calmDuration)
		best := g.Measure(bench.Plan{Warmup: t.warmup, Duration: length})
		capacity := int(best.Summary.Rate)
		t.say("512 clients: %s", figures(best))

		calm := bench.Plan{Rate: capacity / 2, Duration: length}
		before := g.Measure(calm)
		t.say("half of that: %s", course(before))
		flood, upsets := t.overload(g, bench.Plan{
			Rate: times * capacity, Clients: t.crowd, Crowd: true, Duration: min(t.duration, overloadDuration), ShedAfter: pollInterval,
		})
		after := g.Measure(calm)
		t.keep(g, "", flood, best, before, after)
		t.say("%d times the best: %.0f%% of it completed; admitted p50 %.0f p99 %.0f ms; %d refused, p50 %.0f p99 %.0f ms; %d other retries, %d MiB, %s",
			times, 100*flood.Summary.Rate/best.Summary.Rate, flood.Admitted.P50, flood.Admitted.P99,
			flood.Refused.Requests, flood.Refused.P50, flood.Refused.P99, max(0, flood.Retries-flood.Refused.Requests), peakMiB(flood.ResidentBytes), upsets)
		var rates, waits string
		for _, second := range flood.AdmittedBySecond {
			rates, waits = rates+fmt.Sprintf(" %.0f", 100*float64(second.Requests)/best.Summary.Rate), waits+fmt.Sprintf(" %.0f", second.P99)
		}
		t.say("by seconds, %% of the best:%s; p99:%s", rates, waits)
		t.say("half again, %.1f s after the last request was due: %s; p99 from %d s on is %.2f times what it was",
			after.Started.Sub(flood.Started.Add(flood.Duration)).Seconds(), course(after),
			recoverySeconds, after.Between(recoverySeconds, len(after.Seconds)).All.P99/before.Summary.All.P99)
		t.say("512 clients again, now that there is more data: %s", figures(g.Measure(bench.Plan{Duration: length / 2})))
		return nil
	}
}

// overload runs a stage, and says how often the cluster took the load for a fault.
func (t *trial) overload(g *bench.Generator, plan bench.Plan) (stage *bench.Stage, upsets string) {
	before, failovers := t.count(), map[partition.Assignment]bool{}
	stage = t.measureWhile(g, plan, func(ctx context.Context) error {
		return t.watch(ctx, func(status *admin.Status) {
			for _, event := range status.Partitions.Events {
				if event.Kind == partition.EventFailover {
					failovers[event.To[0].Assignment()] = true
				}
			}
		})
	})
	n := t.count().Since(before)
	return stage, fmt.Sprintf("%d failovers, %.0f log switches, %.0f of %.0f reads hedged",
		len(failovers), n["stream_log_switches"], n["stream_hedged_reads"], n["stream_reads"])
}

func eachSecond(stage *bench.Stage, of func(bench.Summary) bench.Latency) (text string) {
	for i := range stage.Seconds {
		text += fmt.Sprintf(" %.0f", of(stage.Between(i, i+1)).P99)
	}
	return text
}

func ofAll(s bench.Summary) bench.Latency { return s.All }

// course describes how a stage's latency went.
func course(stage *bench.Stage) string {
	s := stage.Summary
	return fmt.Sprintf("p50 %.1f p99 %.1f ms; by seconds%s; 5 s windows over target %v; %d retries", s.All.P50, s.All.P99, eachSecond(stage, ofAll), s.RestMisses, stage.Retries)
}

// hotKey times a trickle of requests alone, and then beside half and twice what one partition key can carry.
// Each node has few processors, so that the key overloads its server and not the machine.
func hotKey(t *trial) error {
	hot, err := t.prepare(bench.Options{Workload: "rows", Shape: oneKey}, "--cpus", t.hotKeyCPUs)
	if err != nil {
		return err
	}
	rest, err := t.prepare(bench.Options{Workload: "rows", Shape: bench.Shape{Objects: 20_000, Reads: 0.5}})
	if err != nil {
		return err
	}
	length := min(t.duration, t.calmDuration)
	best := hot.Measure(bench.Plan{Warmup: t.warmup, Duration: length / 3})
	t.say("the key alone, 512 clients: %.0f/s, %d retries", best.Summary.Rate, best.Retries)
	plan := bench.Plan{Rate: int(best.Summary.Rate / 10), Warmup: changeInterval * time.Second, Duration: length}
	t.say("its neighbours alone: %s", course(rest.Measure(plan)))
	if err := t.besideOneKey(rest, plan, 0.5, best.Summary.Rate); err != nil {
		return err
	}
	return t.besideOneKey(rest, plan, 2, best.Summary.Rate)
}

// besideOneKey runs plan while a key is offered so many times its best.
func (t *trial) besideOneKey(rest *bench.Generator, plan bench.Plan, times, best float64) error {
	length := plan.Duration
	var flood *bench.Stage
	var company float64
	from := time.Now().Add(floodPreparation).Truncate(time.Second)
	var flooding errgroup.Group
	flooding.Go(func() (err error) {
		flood, err = t.floodOneKey(int(times*best), from, length)
		return err
	})
	plan.Warmup = time.Until(from)
	stage := t.measureWhile(rest, plan, func(ctx context.Context) error {
		return t.watch(ctx, func(status *admin.Status) {
			if time.Since(from) < length-time.Second {
				company = besideTheBusiest(status)
			}
		})
	})
	if err := flooding.Wait(); err != nil {
		return err
	}
	t.keep(rest, "", stage)
	t.say("another key at %v times that best: %.0f/s completed, %d refused; other ranges on its server draw %.0f/s; its neighbours: %s",
		times, flood.Summary.Rate, flood.Retries, company, course(stage))
	return nil
}

// floodOneKey runs a generator in a process of its own. In this one, its thousands of
// new connections would delay the neighbours' requests before they were even sent.
func (t *trial) floodOneKey(rate int, from time.Time, length time.Duration) (*bench.Stage, error) {
	file := filepath.Join(t.out, t.name+"-flood.json")
	flags := fmt.Sprintf("--objects %d --partition-keys 1 --reads %v --scans %v --rate %d --clients %d --ramp 0s --warmup 0s --duration %v --start-at %d",
		oneKey.Objects, oneKey.Reads, oneKey.Scans, rate, hotKeyClients, length, from.Unix())
	generator := exec.CommandContext(t.ctx, t.binary, append([]string{"bench", "rows", "--dir", t.dir, "--out", file}, strings.Fields(flags)...)...)
	if output, err := generator.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("strake bench: %w: %s", err, output)
	}
	var report bench.Report
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &report)
	}
	if err != nil {
		return nil, err
	}
	return report.Stages[0], nil
}

// besideTheBusiest is the requests a second of the ranges that share a server with the busiest.
func besideTheBusiest(status *admin.Status) (rate float64) {
	busiest := slices.MaxFunc(status.Ranges, func(a, b admin.RangeStatus) int { return cmp.Compare(a.RequestsPerSecond, b.RequestsPerSecond) })
	for _, r := range status.Ranges {
		if r.Owner == busiest.Owner && r.ID != busiest.ID {
			rate += r.RequestsPerSecond
		}
	}
	return rate
}
