package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"strake/internal/tools/bench"
)

// suspects are what may go with a slow second, as changes of counters and the units to show them in.
var suspects = []struct {
	name, counter string
	unit          float64
}{
	{"flushed MB", writtenFor("flush"), 1e6},
	{"compacted MB", writtenFor("compaction"), 1e6},
	{"spilt MB", "extent_spilled_bytes", 1e6},
	{"heap collections", "go_gc_duration_seconds_count", 1},
	{"new ranges", "partition_ranges", 1},
}

// compareSlowSeconds sets what happened in the slowest twentieth of the seconds beside the rest.
// Samples has the counters at the start of each second.
func compareSlowSeconds(stage *bench.Stage, probe *syncProbe, samples []bench.Counters) string {
	var p99 []float64
	var order []int
	for second := range min(len(stage.Seconds), len(samples)-1) {
		p99, order = append(p99, stage.Between(second, second+1).All.P99), append(order, second)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(p99[b], p99[a]) })
	slow := (len(order) + 19) / 20
	both := func(name string, of func(second int) float64) string {
		mean := func(seconds []int) (sum float64) {
			for _, second := range seconds {
				sum += of(second) / float64(len(seconds))
			}
			return sum
		}
		return fmt.Sprintf("%s %.1f:%.1f", name, mean(order[:slow]), mean(order[slow:]))
	}
	parts := []string{
		both("p99", func(second int) float64 { return p99[second] }),
		both("probe's worst", func(second int) float64 { return probe.worstMs(second, second+1) }),
	}
	for _, s := range suspects {
		parts = append(parts, both(s.name, func(second int) float64 { return (samples[second+1][s.counter] - samples[second][s.counter]) / s.unit }))
	}
	return "means in the slowest 5% of seconds:the rest: " + strings.Join(parts, ", ")
}
