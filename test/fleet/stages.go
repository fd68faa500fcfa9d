package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"strake/internal/trace"
)

const bandsPerDoubling = 8

// stageProfile divides requests by how long they took, into bands that are 9% wide.
type stageProfile map[int]band

// band is some requests, and the milliseconds that they spent in each stage together.
type band struct {
	Requests float64
	Millis   map[string]float64
}

func bandOf(millis float64) int { return int(bandsPerDoubling * math.Log2(max(1, 1000*millis))) }

func (b band) plus(other band, weight float64) band {
	if b.Millis == nil {
		b.Millis = map[string]float64{}
	}
	for stage, ms := range other.Millis {
		b.Millis[stage] += weight * ms
	}
	return band{b.Requests + weight*other.Requests, b.Millis}
}

func (p stageProfile) add(number int, b band) { p[number] = p[number].plus(b, 1) }

// mean is the mean of the requests between two quantiles.
func (p stageProfile) mean(from, to float64) (mean band) {
	var all, below float64
	for _, b := range p {
		all += b.Requests
	}
	for _, number := range slices.Sorted(maps.Keys(p)) {
		b := p[number]
		if within := min(below+b.Requests, to*all) - max(below, from*all); within > 0 {
			mean = mean.plus(b, within/b.Requests/((to-from)*all))
		}
		below += b.Requests
	}
	return mean
}

// printStages shows the requests around the median, and the slowest hundredth, as their front-ends timed them.
func (o outcome) printStages(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nMS AT THE FRONT-END")
	for _, stage := range trace.InOrder {
		fmt.Fprint(table, "\t", stage)
	}
	fmt.Fprint(table, "\tall")
	for _, p := range o.phases() {
		for i, mean := range []band{o.stages[p.name].mean(0.45, 0.55), o.stages[p.name].mean(0.99, 1)} {
			fmt.Fprintf(table, "\n%s, %s", p.name, []string{"typical", "slowest 1%"}[i])
			all := 0.0
			for _, stage := range trace.InOrder {
				all += mean.Millis[stage.String()]
				fmt.Fprintf(table, "\t%.1f", mean.Millis[stage.String()])
			}
			fmt.Fprintf(table, "\t%.1f", all)
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}
