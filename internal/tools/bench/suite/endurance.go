package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"strake/internal/disk"
	"strake/internal/tools/bench"
	"strake/internal/wait"
)

const (
	smallDocumentBytes = 4 << 10

	// A second is a bad one if its p99 is above badSecondMs.
	badSecondMs = 100

	beyondMemoryNodes  = 3
	beyondMemoryFactor = 10
	beyondRowBytes     = 1 << 10
	cachedRows         = 20_000
	shareOfRandomReads = 0.8 // The most that is asked of the disk.
	evictionInterval   = 200 * time.Millisecond

	overwrittenBlobs = 64
)

var enduranceSections = []section{
	{"endurance", "depots-churn", depotsChurn},
	{"endurance", "small-documents", smallDocuments},
	{"endurance", "beyond-memory", beyondMemory},
	{"endurance", "large-overwrites", largeOverwrites},
	{"endurance", "churn", churn},
	{"endurance", "saturation", saturation},
}

// depotsChurn deletes old rows and documents as new ones come, so that the data levels off.
func depotsChurn(t *trial) error {
	return t.endure(bench.Shape{Retention: t.retention}, t.sustainedRate, t.depotsChurnDuration)
}

// smallDocuments leaves the disk to the rows and the queues.
func smallDocuments(t *trial) error {
	return t.endure(bench.Shape{Retention: t.retention, DocumentBytes: smallDocumentBytes}, t.peak, t.smallDocumentsDuration)
}

func (t *trial) endure(shape bench.Shape, rate int, duration time.Duration) error {
	shape.Depots = t.depots
	g, err := t.prepare(bench.Options{Workload: "depots", Shape: shape})
	if err == nil {
		t.measureAtLength(g, bench.Plan{Rate: rate, Warmup: t.warmup, Duration: duration})
	}
	return err
}

// measureAtLength reports a stage period by period, beside the disk's own stalls and the
// figures that should stay level.
func (t *trial) measureAtLength(g *bench.Generator, plan bench.Plan) *bench.Stage {
	var probe syncProbe
	var levels []bench.Counters // At the start of each second.
	stage := t.measureWhile(g, plan, func(ctx context.Context) error {
		var probing sync.WaitGroup
		defer probing.Wait()
		probing.Go(func() { t.note(probe.run(ctx, filepath.Join(t.dir, "probe"))) })
		for began, more := time.Now(), true; more; {
			levels = append(levels, t.count())
			more = wait.Sleep(ctx, time.Until(began.Add(time.Duration(len(levels))*time.Second))) == nil
		}
		levels = append(levels, t.count())
		return nil
	})
	t.keep(g, "", stage)
	for from := 0; from < min(len(stage.Seconds), len(levels)-1); from += max(1, seconds(t.period)) {
		to := min(from+max(1, seconds(t.period)), len(levels)-1)
		t.say("from %4d s: %s", from, describePeriod(stage, &probe, from, to, levels[from], levels[to]))
	}
	var bad []string
	for second := range stage.Seconds {
		if p99 := stage.Between(second, second+1).All.P99; p99 > badSecondMs {
			bad = append(bad, fmt.Sprintf("%d:%.0f:%.0f", second, p99, probe.worstMs(second, second+2)))
		}
	}
	t.say("%d seconds over %d ms; the first (second:p99:the probe's worst sync) %v", len(bad), badSecondMs, bad[:min(len(bad), 20)])
	if len(levels) > 0 {
		t.say("%s", compareSlowSeconds(stage, &probe, levels))
		t.say("%s", accountForBytes(stage, levels[len(levels)-1].Since(levels[0])))
	}
	t.say("%s", figures(stage))
	return stage
}

func describePeriod(stage *bench.Stage, probe *syncProbe, from, to int, before, after bench.Counters) string {
	s, done, resident := stage.Between(from, to), after.Since(before), stage.ResidentBytes
	return fmt.Sprintf("p99 %.1f, worst second %.1f, probe's worst %.1f ms; %.1f runs, debt %.0f MB, %.2f reads a request, compacted %.0f MB, disk %.0f MB, %d MiB, %.0f stalled%s",
		s.All.P99, s.WorstSecond, probe.worstMs(from, to), after["partition_runs"]/max(1, after["partition_ranges"]),
		after["partition_compaction_debt_bytes"]/1e6, done["stream_reads"]/float64(max(1, s.All.Requests)), done[writtenFor("compaction")]/1e6,
		after["extent_used_bytes"]/1e6, peakMiB(resident[min(from, len(resident)):min(to, len(resident))]), done["partition_stalled_writes"], misses(s))
}

// beyondMemory runs one mix on rows that take ten times the nodes' memory, and then at the same rate
// on rows that fit in the caches. The machine has more, so the extents are kept out of its page cache.
func beyondMemory(t *trial) error {
	flags := []string{"--racks", fmt.Sprint(beyondMemoryNodes), "--nodes-per-rack", "1", "--memory", fmt.Sprint(t.beyondMemoryMiB, "MiB")}
	var micros []float64
	rate := t.peak * 2 / 3
	for _, rows := range []int{beyondMemoryFactor * beyondMemoryNodes * t.beyondMemoryMiB << 20 / beyondRowBytes, cachedRows} {
		shape := bench.Shape{Objects: rows, Partitions: rows / 100, Bytes: beyondRowBytes, Reads: 0.85, Misses: 0.1, Scans: 0.05}
		g, err := t.prepare(bench.Options{Workload: "rows", Shape: shape}, flags...)
		if err != nil {
			return err
		}
		if err := wait.Sleep(t.ctx, t.rest); err != nil {
			return err
		}
		if rows != cachedRows {
			reads, err := measureRandomReads(t.ctx, t.dir, disk.PageBytes)
			if err != nil {
				return err
			}
			t.say("the disk gives %.0f random reads of a page a second", reads)
			rate = min(rate, int(reads*shareOfRandomReads))
		}
		t.say("%d rows:", rows)
		ctx, stop := context.WithCancel(t.ctx)
		var evicting sync.WaitGroup
		evicting.Go(func() { keepOutOfPageCache(ctx, t.dir) })
		micros = append(micros, t.measureAtLength(g, t.plan(rate)).Summary.ServerMicros)
		stop()
		evicting.Wait()
	}
	t.say("%.2f times the CPU of cached rows", micros[0]/micros[1])
	return nil
}

// keepOutOfPageCache ignores errors, since files come and go as it walks.
func keepOutOfPageCache(ctx context.Context, dir string) {
	for more := true; more; more = wait.Sleep(ctx, evictionInterval) == nil {
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return nil
			}
			if file, err := os.Open(path); err == nil {
				evictPages(file)
				file.Close()
			}
			return nil
		})
	}
}

// largeOverwrites writes the same few large blobs again and again, in random order.
func largeOverwrites(t *trial) error {
	g, err := t.prepare(bench.Options{Workload: "blobs", Shape: bench.Shape{Bytes: largeBlobBytes, Objects: overwrittenBlobs}})
	if err == nil {
		t.measureAtLength(g, t.plan(t.overwriteRate))
	}
	return err
}
