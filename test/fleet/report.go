package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"strake/internal/tools/bench"
	"strake/internal/tools/chaos"
	"strake/internal/traffic"
	"strake/test/rangelog"
)

const shownSlowest = 5 // In each phase.

// shown is the load of the sound generators, if there were any.
func (o outcome) shown() *bench.Report { return cmp.Or(o.sound, o.all) }

func (o outcome) print(w io.Writer) {
	fmt.Fprintf(w, "The reference program's p99 was %.1f ms. Of %d generators, %d were sick.\n", o.referenceP99, o.generators, len(o.sick))
	if o.sound != nil && o.robbed > 0 {
		o.printLatencies(w, o.all)
		fmt.Fprintf(w, "\nThat is of all generators. The latencies below leave out the %d whose processors were stolen.\n", o.robbed)
	}
	o.shown().WriteText(w)
	o.printLatencies(w, o.shown())
	o.printStages(w)
	o.printCosts(w)
	o.printCounts(w)
	o.printAims(w)
	for _, p := range o.phases() {
		o.printSlowest(w, p)
	}
	fmt.Fprintf(w, "\nIn the warm-up: %s. Stalled: %v.\n", o.tallyEvents(phase{from: -o.ramp - o.warmup}), o.stalled)
	if o.repair != nil {
		fmt.Fprintln(w, o.repair)
		o.printRepairPace(w)
	}
	printChecks(w, "on keys of its own and on every range", o.checks)
	printChecks(w, "among the hot depot's keys", o.hotChecks)
}

func (o outcome) printLatencies(w io.Writer, load *bench.Report) {
	table, stage := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), load.Stages[0]
	fmt.Fprintln(table, "\nFROM\tPHASE\tP50 MS\tP99\tP99.9\tWORST SECOND\tHOT P99\tREST P99\tGAP\tBEGUN LATE\tIN FLIGHT\tHELD\tRANGE MAP")
	for _, p := range o.phases() {
		s, v := stage.Between(p.seconds()), stage.Vitals(p.seconds())
		fmt.Fprintf(table, "%v\t%s\t%.1f\t%.1f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.1f\t%d\t%d\t%s\n", p.from, p.name,
			s.All.P50, s.All.P99, s.All.P999, s.WorstSecond, s.Hot.P99, s.Rest.P99, s.Gap, v.LateMs(), v.InFlight, v.Held, o.tallyEvents(p))
	}
	table.Flush()
}

// printCosts divides by the requests of all generators, since the cluster served the sick ones too.
func (o outcome) printCosts(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nPHASE\tNODES' US A REQUEST\tMACHINES' US\tPACKETS\tRESIDENT GIB\tMACHINES OVER %.0f%% STOLEN\n", 100*maxStolen)
	for _, p := range o.phases() {
		var nodes, machines time.Duration
		var packets, resident, stolen int64
		from, to := p.seconds()
		for _, u := range o.usage {
			ticks := u[to].Ticks.Since(u[from].Ticks)
			nodes, machines = nodes+u[to].CPU-u[from].CPU, machines+time.Duration(ticks.Busy)*tick
			packets, resident = packets+u[to].sent()[1]-u[from].sent()[1], resident+u[to].ResidentBytes
			if ticks.StolenShare() > maxStolen {
				stolen++
			}
		}
		requests := max(1, o.all.Stages[0].Between(from, to).All.Requests)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%d\t%d\n", p.name, nodes.Microseconds()/requests, machines.Microseconds()/requests, float64(packets)/float64(requests), resident>>30, stolen)
	}
	table.Flush()
}

// printAims shows the figures that are to be lower than a pass needs.
func (o outcome) printAims(w io.Writer) {
	const gapMs, changes, cpuMicros = 2000, 300, 500
	var cpu time.Duration
	for _, u := range o.usage {
		cpu += u[len(u)-1].CPU - u[0].CPU
	}
	changed := slices.DeleteFunc(slices.Clone(o.events), func(e rangelog.Event) bool {
		return !phase{to: o.duration}.has(e.At.Sub(o.began())) || !slices.Contains([]string{"split", "merge", "move"}, e.Kind)
	})
	fmt.Fprintf(w, "\nThe gap was %.0f ms, and the aim is %d. There were %d splits, merges and moves, and the aim is %d. A request took %d us, and the aim is %d.\n",
		o.shown().Stages[0].Summary.Gap, gapMs, len(changed), changes, cpu.Microseconds()/max(1, o.all.Stages[0].Summary.All.Requests), cpuMicros)
}

// shownCounters are without the prefix strake_ and the suffix _total.
var shownCounters = []string{
	"partition_commands", "extent_appends", "extent_journal_syncs", "extent_reads", "router_resent_commands", "router_owner_confirmed_reads",
	"stream_hedged_appends", "stream_hedged_reads", "stream_log_switches", "partition_stalled_writes",
}

func (o outcome) printCounts(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nFOR 1,000 REQUESTS")
	for _, p := range o.phases() {
		fmt.Fprint(table, "\t", p.name)
	}
	for _, name := range shownCounters {
		fmt.Fprint(table, "\n", name)
		for _, p := range o.phases() {
			var perSecond float64
			for _, s := range o.metrics {
				perSecond += s.rate("strake_"+name+"_total", p)
			}
			requests := max(1, o.all.Stages[0].Between(p.seconds()).All.Requests)
			fmt.Fprintf(table, "\t%.1f", 1000*perSecond*(p.to-p.from).Seconds()/float64(requests))
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

func (o outcome) printSlowest(w io.Writer, p phase) {
	from, to := p.seconds()
	fmt.Fprintf(w, "\nThe phase %q:\n", p.name)
	o.shown().Stages[0].WriteSlowest(w, from, to, shownSlowest)
	fmt.Fprintf(w, "The front-ends kept %d traces of over %v. The commonest owners and longest stages were %s.\n", len(o.traces[p.name]), traceOver, commonest(o.traces[p.name]))
	for _, r := range traffic.Slowest(o.traces[p.name], shownSlowest) {
		fmt.Fprintf(w, "  at %.2f s, %.0f ms, %s %q, %d, from %s to %s, range %d: %s\n", r.Time.Time().Sub(o.began()).Seconds(), r.Millis,
			r.Operation, r.Path, r.Status, r.Frontend, cmp.Or(r.Owner, "no owner"), r.Range, longStages(r))
	}
}

func commonest(traces []traffic.Record) string {
	counts := map[string]int{}
	for _, r := range traces {
		longest := ""
		for stage, ms := range r.StageMillis {
			if ms > r.StageMillis[longest] {
				longest = stage
			}
		}
		counts[cmp.Or(r.Owner, "no owner")+" "+longest]++
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	names = names[:min(len(names), 2*shownSlowest)]
	for i, name := range names {
		names[i] = fmt.Sprintf("%s (%d)", name, counts[name])
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

// longStages names those that took at least a tenth of the time.
func longStages(r traffic.Record) string {
	var named []string
	for _, stage := range slices.Sorted(maps.Keys(r.StageMillis)) {
		if ms := r.StageMillis[stage]; ms >= r.Millis/10 {
			named = append(named, fmt.Sprintf("%s %.0f", stage, ms))
		}
	}
	return strings.Join(named, ", ")
}

func printChecks(w io.Writer, where string, report *chaos.Report) {
	if report != nil {
		fmt.Fprintf(w, "\nThe checker, %s:\n", where)
		report.Print(w)
	}
}

func (o outcome) tallyEvents(p phase) string {
	counts := map[string]int{}
	for _, e := range o.events {
		if p.has(e.At.Sub(o.began())) {
			counts[e.Kind]++
		}
	}
	return strings.TrimPrefix(fmt.Sprint(counts), "map")
}

// draw writes a chart of the rate and the latency.
func (o outcome) draw(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(o.shown().WriteSVG(file), file.Close())
}
