package bench

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

const shownSlowest = 5

// WriteText writes the report for people.
func (r *Report) WriteText(w io.Writer) {
	for _, stage := range r.Stages {
		s := stage.Summary
		fmt.Fprintf(w, "\n%s, %s, %v\n", r.Workload, stage.loop(), stage.Duration)
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintln(table, "ms\trequests\tp50\tp99\tp99.9\tworst\ttarget\t")
		for _, l := range s.rows() {
			fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\t%.1f\t%s\t\n", l.Name, l.Requests, l.P50, l.P99, l.P999, l.Worst, l.Verdict())
		}
		table.Flush()
		stage.writeSlowestSeconds(w, shownSlowest)
		stage.WriteSlowest(w, 0, len(stage.Seconds), shownSlowest)
		for _, line := range slices.Concat(stage.Examples, stage.Findings()) {
			fmt.Fprintln(w, line)
		}
		if stage.Trial != nil {
			stage.Trial.writeText(w)
		}
	}
}

func (s *Stage) loop() string {
	if s.Offered == 0 {
		return "closed loop"
	}
	return fmt.Sprintf("open loop at %d requests/s", s.Offered)
}

func (s Summary) rows() []Latency {
	if s.Hot.Requests == 0 {
		return append(slices.Clone(s.Classes), s.All)
	}
	return append(slices.Clone(s.Classes), s.Hot, s.Rest, s.All)
}

// Verdict compares the 99th percentile with its target, if it has one.
func (l Latency) Verdict() string {
	switch {
	case l.Target == 0:
		return ""
	case l.P99 > l.Target:
		return fmt.Sprintf("%.0f MISSED", l.Target)
	}
	return fmt.Sprintf("%.0f met", l.Target)
}

// Findings are the stage's figures as sentences.
func (s *Stage) Findings() []string {
	sum := s.Summary
	lines := []string{fmt.Sprintf("%d s windows over target, by first second: hot %v, rest %v", WindowSeconds, sum.HotMisses, sum.RestMisses)}
	if v := s.Vitals(0, len(s.Seconds)); v.InFlight > 0 {
		lines = append(lines, "the generator: "+v.String())
	}
	if s.ServerCPU > 0 {
		lines = append(lines, fmt.Sprintf("servers: %.1f µs of CPU a request, %.0f MB/s written, at most %.0f MiB resident; generator: %.1f µs",
			sum.ServerMicros, float64(s.BytesWritten)/1e6/s.Duration.Seconds(), float64(slices.Max(s.ResidentBytes)>>20), sum.GeneratorMicros))
	}
	return append(lines, fmt.Sprintf("%.0f requests/s, p99 %.2f ms, worst second's p99 %.2f ms, gap %.0f ms; %d retries, %d failed, %d wrong; within targets: %t",
		sum.Rate, sum.All.P99, sum.WorstSecond, sum.Gap, s.Retries, s.Failed, s.Wrong, sum.WithinTargets))
}
