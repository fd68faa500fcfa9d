package main

import (
	"context"
	"fmt"
	"time"

	"strake/internal/tools/bench"
	"strake/internal/wait"
)

const (
	zipf = 0.99

	// With this budget the ten servers' caches hold 384 MiB together.
	coldMemory = "192MiB"
	coldRate   = 50_000

	saturationClients = 4000
	deepBacklog       = 1_000_000

	blobBytes, largeBlobBytes = 256 << 10, 16 << 20
	// Blobs fill a disk quickly, so their stages last no longer than this.
	blobDuration = 20 * time.Second
)

var throughputSections = []section{
	{"throughput", "depots", depotsAtEachRate},
	{"throughput", "steady", steadyDepots},
	{"throughput", "rows", atRates("rows", bench.Shape{Reads: 0.5, Zipf: zipf}, 0)},
	{"throughput", "one-key", atRates("rows", bench.Shape{Reads: 0.5, Zipf: zipf, Partitions: 1}, 0, 60_000)},
	{"throughput", "one-queue", atRates("queues", bench.Shape{Objects: 1}, 0, 60_000)},
	{"throughput", "queues", atRates("queues", bench.Shape{}, 0)},
	{"throughput", "blob-gets", blobs(bench.Shape{Reads: 1, Bytes: blobBytes}, 128)},
	{"throughput", "blob-puts", blobs(bench.Shape{Bytes: blobBytes}, 128)},
	{"throughput", "large-puts", blobs(bench.Shape{Bytes: largeBlobBytes, Objects: 64}, 16)},
	{"throughput", "cold-rows", coldReads(0)},
	{"throughput", "absent-rows", coldReads(1)},
	{"throughput", "neighbours", readsBesideBulk},
	{"cliffs", "ordered-inserts", atRates("rows", bench.Shape{Inserts: 1}, 0)},
	{"cliffs", "scans", atRates("rows", bench.Shape{Scans: 0.5}, 0)},
	{"cliffs", "deleted-scans", atRates("rows", bench.Shape{Scans: 0.5, Deletes: 0.47}, 0)},
	{"cliffs", "deep-queue", atRates("queues", bench.Shape{Objects: 1, Backlog: deepBacklog}, 0)},
}

func (t *trial) depotsMix(surge bench.Surge) bench.Options {
	return bench.Options{Workload: "depots", Shape: bench.Shape{Depots: t.depots}, Surge: surge}
}

// depotsAtEachRate has one depot draw 40% from a sixth of the way into each stage.
func depotsAtEachRate(t *trial) error {
	g, err := t.prepare(t.depotsMix(bench.Surge{Target: "depot", At: t.duration / 6}))
	if err != nil {
		return err
	}
	for _, rate := range t.rates {
		if err := wait.Sleep(t.ctx, t.rest); err != nil {
			return err
		}
		var before bench.Counters
		stage := t.measureWhile(g, t.plan(rate), func(context.Context) error { before = t.count(); return nil })
		t.keep(g, fmt.Sprint("-", rate), stage)
		t.say("%s", accountForBytes(stage, t.count().Since(before)))
		t.say("%s; p99 of the hot depot %.2f, of the rest %.2f", figures(stage), stage.Summary.Hot.P99, stage.Summary.Rest.P99)
	}
	return nil
}

// steadyDepots has no surge. It finds the peak that other sections' rates follow from.
func steadyDepots(t *trial) error {
	return atRates("depots", bench.Shape{Depots: t.depots}, t.rates...)(t)
}

func atRates(workload string, shape bench.Shape, rates ...int) func(*trial) error {
	return func(t *trial) error {
		g, err := t.prepare(bench.Options{Workload: workload, Shape: shape})
		if err != nil {
			return err
		}
		for _, rate := range rates {
			stage, loop := g.Measure(t.plan(rate)), "open"
			if rate == 0 {
				loop = "closed"
			}
			t.keep(g, fmt.Sprint("-", loop, "-", rate), stage)
			t.say("%s loop: %s", loop, figures(stage))
		}
		return nil
	}
}

func blobs(shape bench.Shape, clients int) func(*trial) error {
	return func(t *trial) error {
		g, err := t.prepare(bench.Options{Workload: "blobs", Shape: shape})
		if err != nil {
			return err
		}
		stage := g.Measure(bench.Plan{Clients: clients, Warmup: min(t.warmup, blobDuration/4), Duration: min(t.duration, blobDuration)})
		t.keep(g, "", stage)
		s, moved := stage.Summary, float64(stage.Completed)*float64(shape.Bytes)
		t.say("%.0f/s, %.0f MB/s, p50 %.1f p99 %.1f ms, %.2f bytes written a byte, %.0f µs CPU, %d MiB, %d retries",
			s.Rate, moved/1e6/stage.Duration.Seconds(), s.All.P50, s.All.P99, float64(stage.BytesWritten)/moved, s.ServerMicros, peakMiB(stage.ResidentBytes), stage.Retries)
		return nil
	}
}

func coldReads(misses float64) func(*trial) error {
	return func(t *trial) error {
		shape := bench.Shape{Objects: t.coldRows, Reads: 1, Misses: misses}
		g, err := t.prepare(bench.Options{Workload: "rows", Shape: shape}, "--memory", coldMemory)
		if err != nil {
			return err
		}
		var before bench.Counters
		stage := t.measureWhile(g, t.plan(coldRate), func(context.Context) error { before = t.count(); return nil })
		t.keep(g, "", stage)
		t.say("%s; %.2f extent reads a get", figures(stage), t.count().Since(before)["extent_reads"]/float64(stage.Completed))
		return nil
	}
}

// readsBesideBulk times row reads alone, beside large uploads, and beside scans.
func readsBesideBulk(t *trial) error {
	reads, err := t.prepare(bench.Options{Workload: "rows", Shape: bench.Shape{Reads: 1, Zipf: zipf}})
	if err != nil {
		return err
	}
	plan := bench.Plan{Rate: t.peak / 3, Warmup: t.warmup, Duration: min(t.duration, blobDuration)}
	t.say("row reads alone: %s", figures(reads.Measure(plan)))
	for _, bulk := range []struct {
		name    string
		options bench.Options
		clients int
	}{
		{"uploads", bench.Options{Workload: "blobs", Shape: bench.Shape{Bytes: largeBlobBytes, Objects: 16}}, 4},
		{"scans", bench.Options{Workload: "rows", Shape: bench.Shape{Scans: 1}}, 64},
	} {
		g, err := t.prepare(bulk.options)
		if err != nil {
			return err
		}
		var beside *bench.Stage
		stage := t.measureWhile(reads, plan, func(context.Context) error {
			beside = g.Measure(bench.Plan{Clients: bulk.clients, Duration: plan.Duration})
			return g.Report(beside).Err()
		})
		t.keep(reads, "-"+bulk.name, stage)
		t.say("row reads beside %.0f %s/s, of which the longest took %.0f ms: %s", beside.Summary.Rate, bulk.name, beside.Summary.All.Worst, figures(stage))
	}
	return nil
}

// churn upserts, deletes and reads rows at random. A tenth of the rows are absent at
// any time, so that an upsert is an insert as often as a delete finds its row.
func churn(t *trial) error {
	g, err := t.prepare(bench.Options{Workload: "rows", Shape: bench.Shape{Objects: t.churnRows, Reads: 0.2, Deletes: 0.08}})
	if err != nil {
		return err
	}
	before, length := t.count(), seconds(t.churnDuration)
	stage := g.Measure(bench.Plan{Rate: t.peak / 5, Duration: t.churnDuration})
	t.keep(g, "", stage)
	t.say("%s; %.0f writes stalled", figures(stage), t.count().Since(before)["partition_stalled_writes"])
	span := min(60, length/3)
	for _, from := range []int{span, length - span} {
		part, resident := stage.Between(from, from+span), stage.ResidentBytes
		t.say("from %d s: %d/s, p99 %.2f ms, %d MiB", from, part.All.Requests/int64(max(1, span)), part.All.P99, peakMiB(resident[min(from, len(resident)):min(from+span, len(resident))]))
	}
	return nil
}

// saturation overwrites a fixed set of rows, so that it cannot fill the disk.
func saturation(t *trial) error {
	g, err := t.prepare(bench.Options{Workload: "rows", Shape: bench.Shape{Reads: 0.5, Zipf: zipf}})
	if err != nil {
		return err
	}
	stage, upsets := t.overload(g, bench.Plan{Clients: saturationClients, Duration: t.saturationDuration})
	t.keep(g, "", stage)
	t.say("%s; %s", upsets, figures(stage))
	return nil
}
