package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"strake/internal/tools/bench"
	"strake/internal/tools/chaos"
	"strake/test/rangelog"
)

const (
	maxGap       = 5 * time.Second
	minCompleted = 0.97 // Of the rate.
	minHeldShare = 0.5  // As in repair.HeldShare.
	maxSlowdown  = 2    // Of a phase's p99, over the reference program's.

	// A generator is sick if it loses more of its processors' time than maxStolen, or if its lateness at p99 is over
	// maxLateShare of the reference program's p99. It would then be much of what is measured.
	maxStolen    = 0.25
	maxLateShare = 0.5
)

// verdict passes a run only if both lists are empty.
type verdict struct {
	failures []string // What the cluster did wrong, whatever the state of the generators.
	doubts   []string // Why the run is void.
}

func (v *verdict) require(ok bool, format string, args ...any) {
	if !ok {
		v.failures = append(v.failures, fmt.Sprintf(format, args...))
	}
}

func (v verdict) err() (err error) {
	if len(v.failures) > 0 {
		err = errors.New("the run FAILED:\n  " + strings.Join(v.failures, "\n  "))
	}
	if len(v.doubts) > 0 {
		err = errors.Join(err, errors.New("the run is VOID:\n  "+strings.Join(v.doubts, "\n  ")))
	}
	return err
}

func isSick(v bench.Vitals, referenceP99 float64) bool {
	return v.Stolen > maxStolen || referenceP99 > 0 && v.LateMs() > maxLateShare*referenceP99
}

// referenceP99 is the median of what sound generators measured. It is zero unless they were the majority.
func referenceP99(reports []*bench.Report) float64 {
	var figures []float64
	for _, report := range reports {
		if report == nil {
			continue
		}
		stage := report.Stages[0]
		p99 := stage.Summary.All.P99
		if stage.Wrong+stage.Failed == 0 && !isSick(stage.Vitals(0, len(stage.Seconds)), p99) {
			figures = append(figures, p99)
		}
	}
	if 2*len(figures) <= len(reports) {
		return 0
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/2]
}

// sickness says in which phase a generator was first sick, and how. It is empty for a sound one.
func (t timetable) sickness(load *bench.Stage, referenceP99 float64) string {
	for _, p := range t.phases() {
		if v := load.Vitals(p.seconds()); isSick(v, referenceP99) {
			return fmt.Sprintf("in the phase %q it had %v", p.name, v)
		}
	}
	return ""
}

// wasRobbed is the only excuse for what a generator measured. One that was merely late may have been made so by a stall of the cluster.
func (t timetable) wasRobbed(load *bench.Stage) bool {
	return slices.ContainsFunc(t.phases(), func(p phase) bool { return load.Vitals(p.seconds()).Stolen > maxStolen })
}

func (o outcome) verdict() verdict {
	v := verdict{slices.Clone(o.errors), slices.Clone(o.sick)}
	if o.referenceP99 == 0 {
		v.doubts = append(v.doubts, "the reference program was not measured by a majority of sound generators")
	}
	// The cluster keeps ranges and replicas off machines that are strained, and losing only those proves little.
	if len(o.lost) > 0 && !slices.ContainsFunc(o.events, func(e rangelog.Event) bool { return e.Kind == "failover" && slices.Contains(o.lost, e.Server) }) {
		v.doubts = append(v.doubts, "the lost rack had no range")
	}
	if o.repair != nil && o.repair.HeldShare < minHeldShare {
		v.doubts = append(v.doubts, fmt.Sprintf("the lost rack held only %.0f%% of its share of the data", 100*o.repair.HeldShare))
	}
	all := o.all.Stages[0]
	v.require(all.Wrong == 0, "%d answers were wrong: %q", all.Wrong, all.Examples)
	if o.sound != nil {
		o.judgeLoad(&v, o.sound.Stages[0])
	}
	for _, report := range []*chaos.Report{o.checks, o.hotChecks} {
		v.require(report != nil && report.Passed, "a checker did not pass")
		if report != nil && len(report.Gaps) > 0 {
			v.require(report.Gaps[0].Seconds <= maxGap.Seconds(), "a checker saw a gap of %.1f s", report.Gaps[0].Seconds)
		}
	}
	needless := o.needlessFailovers()
	v.require(len(needless) == 0, "%d ranges failed over with no fault, such as %v", len(needless), needless[:min(3, len(needless))])
	v.require(o.stallAt == 0 || len(o.stalled) > 0, "no owner was stalled")
	v.require(o.loseAt == 0 || len(o.lost) > 0, "no node was lost")
	return v
}

// judgeLoad takes what the sound generators measured.
func (o outcome) judgeLoad(v *verdict, stage *bench.Stage) {
	offered := float64(stage.Offered) * float64(o.generators-o.robbed) / float64(o.generators)
	v.require(stage.Failed == 0, "%d requests failed: %q", stage.Failed, stage.Examples)
	v.require(stage.Summary.Rate >= minCompleted*offered, "only %.0f requests a second were completed, of %.0f", stage.Summary.Rate, offered)
	v.require(stage.Summary.Gap <= float64(maxGap.Milliseconds()), "a generator's small request waited for %.0f ms", stage.Summary.Gap)
	for _, p := range o.phases() {
		p99 := stage.Between(p.seconds()).All.P99
		v.require(o.referenceP99 == 0 || p99 <= maxSlowdown*o.referenceP99,
			"in the phase %q p99 was %.1f ms, over %d times the reference program's %.1f", p.name, p99, maxSlowdown, o.referenceP99)
	}
}

func (o outcome) needlessFailovers() []rangelog.Event {
	return slices.DeleteFunc(slices.Clone(o.events), func(e rangelog.Event) bool {
		at := e.At.Sub(o.began())
		return e.Kind != "failover" || slices.Contains(o.stalled, e.Server) && at >= o.stallAt || slices.Contains(o.lost, e.Server) && at >= o.loseAt
	})
}
