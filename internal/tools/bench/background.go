package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"strake/internal/traffic"
)

// Background is what all servers did in one second, besides serving requests.
type Background struct {
	Collections, Flushes, Compactions int // The first are Go's. Each counts in the second in which it ended.
	NewRanges                         int
	WrittenMB                         float64
	Removals                          int // Steps in which files were freed.
	Hedges, StalledWrites             int
	SlowestSync                       time.Duration // Of a journal, rounded up to a bound of its histogram.
}

func backgroundOf(change Counters) *Background {
	b := &Background{
		Collections: int(change["go_gc_duration_seconds_count"]), Flushes: int(change["partition_checkpoints"]), Compactions: int(change["partition_compactions"]),
		NewRanges: int(change["partition_ranges"]), Removals: int(change["extent_removal_steps"]),
		WrittenMB: (change["extent_journal_written_bytes"] + change["extent_journal_zeroed_bytes"] + change["extent_file_written_bytes"]) / 1e6,
		Hedges:    int(change["stream_hedged_appends"]), StalledWrites: int(change["partition_stalled_writes"]),
	}
	for bucket, quicker := 0, 0.0; bucket < traffic.LatencyBuckets && quicker < change["extent_journal_sync_seconds_count"]; bucket++ {
		b.SlowestSync = traffic.LatencyBound(bucket)
		quicker = change[fmt.Sprintf(`extent_journal_sync_seconds_bucket{le="%g"}`, b.SlowestSync.Seconds())]
	}
	return b
}

// watchServers reads their counters after each second of a stage. A second gets nothing if a server did not answer at either end of it.
func (r *runner) watchServers(record *recorder) {
	var before Counters
	for ended := 0; ended <= len(record.seconds) && r.ctx.Err() == nil; ended++ {
		due := record.timed.Add(min(time.Duration(ended)*time.Second, record.duration))
		r.sleepUntil(due)
		now, err := r.options.ServerCounters(r.ctx)
		if err != nil || time.Since(due) > time.Second {
			now = nil
		}
		if before != nil && now != nil {
			record.seconds[ended-1].background = backgroundOf(now.Since(before))
		}
		before = now
	}
}

// writeSlowestSeconds shows what went on in the seconds with the highest p99, and in the median one. It shows nothing unless the servers were watched.
func (s *Stage) writeSlowestSeconds(w io.Writer, most int) {
	if !slices.ContainsFunc(s.Seconds, func(second Second) bool { return second.Background != nil }) {
		return
	}
	p99, ranked := make([]float64, len(s.Seconds)), make([]int, len(s.Seconds))
	for i := range s.Seconds {
		p99[i], ranked[i] = gather(s.Seconds[i:i+1], anyRequest).quantile(0.99), i
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(p99[b], p99[a]) })
	median := len(ranked) / 2
	fmt.Fprintln(w, "The slowest seconds, and last the median one:")
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tp99, ms\tstolen\tin flight\tGCs\tflushes\tcompactions\tnew ranges\tMB written\tremovals\thedges\tstalled writes\tsyncs under\t  slowest request")
	for _, i := range append(ranked[:min(most, median)], ranked[median]) {
		second := s.Seconds[i]
		fmt.Fprintf(table, "%d\t%.1f\t%.0f%%\t%d\t", i, p99[i], 100*second.Vitals.Stolen, second.Vitals.InFlight)
		if b := second.Background; b != nil {
			fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%.0f\t%d\t%d\t%d\t%v\t", b.Collections, b.Flushes, b.Compactions, b.NewRanges, b.WrittenMB, b.Removals, b.Hedges, b.StalledWrites, b.SlowestSync)
		} else {
			fmt.Fprint(table, "?\t?\t?\t?\t?\t?\t?\t?\t?\t")
		}
		if len(second.Slowest) > 0 {
			fmt.Fprint(table, "  ", second.Slowest[0])
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}
