package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/host"
	"strake/internal/tools/bench"
	"strake/internal/tools/chaos"
	"strake/test/must"
	"strake/test/rangelog"
)

var began = time.Unix(1000, 0)

func failover(server string, second time.Duration) rangelog.Event {
	return rangelog.Event{At: began.Add(second * time.Second), Kind: "failover", Server: server}
}

// These buckets of a histogram end at the given times.
const ms8, ms16, overMs16, ms32, overMs32, under5s, over5s = 287, 319, 320, 351, 352, 581, 582

// given is what the judge reads.
type given struct {
	records    []record
	references []*bench.Report
}

func (r *given) checker() *record                  { return &r.records[0] }
func (r *given) load(generator int) *bench.Stage   { return r.records[1+generator].Load.Stages[0] }
func (r *given) yardstick(number int) *bench.Stage { return r.references[number].Stages[0] }

var threeFaults = timetable{duration: 40 * time.Second, surgeAt: 5 * time.Second, stallAt: 10 * time.Second, loseAt: 20 * time.Second}

// measured is the report of one of three generators, all of whose requests waited alike.
func measured(waits, late int) *bench.Report {
	stage := &bench.Stage{Offered: 3000, Started: began, Duration: threeFaults.duration, Completed: 970 * 40, Seconds: make([]bench.Second, 40)}
	for i := range stage.Seconds {
		stage.Seconds[i].Rest[0], stage.Seconds[i].Vitals = bench.Histogram{waits: 1000}, bench.Vitals{Late: bench.Histogram{late: 1000}}
	}
	return must.Get(bench.Merge([]*bench.Report{{Stages: []*bench.Stage{stage}}}))
}

// barelyPassing is at every limit.
func barelyPassing() *given {
	r := &given{records: []record{{
		Host: "c", Stalled: []string{"r1n1"}, Lost: []string{"r2n1"},
		Events: []rangelog.Event{failover("r1n1", 10), failover("r2n1", 20), {At: began, Kind: "move", Server: "r3n1"}},
		Repair: &repair{HeldBytes: []int64{1}, HeldShare: 0.5},
		Checks: &chaos.Report{Passed: true}, HotChecks: &chaos.Report{Passed: true, Gaps: []chaos.Gap{{Seconds: 5}}},
	}}}
	for _, host := range []string{"g0", "g1", "g2"} {
		r.records, r.references = append(r.records, record{Host: host, Phases: fmt.Sprint(threeFaults.phases()), Load: measured(ms32, ms8)}), append(r.references, measured(ms16, 0))
	}
	r.load(0).Seconds[30].Rest[0][under5s] = 1
	steal(r.load(0), 0, 4, 0.3125) // A quarter of the first phase.
	return r
}

func steal(load *bench.Stage, from, to int, share float64) {
	for i := from; i < to; i++ {
		load.Seconds[i].Vitals.Stolen = share
	}
}

func TestVerdicts(t *testing.T) {
	slowSecond := func(load *bench.Stage, second, bucket int) {
		load.Seconds[second].Rest[0] = bench.Histogram{bucket: 1000}
	}
	for name, tc := range map[string]struct {
		spoil          func(*given)
		failure, doubt string
	}{
		"within every limit":   {func(*given) {}, "", ""},
		"a nearly empty rack":  {func(r *given) { r.checker().Repair.HeldShare = 0.49 }, "", "only 49% of its share"},
		"a rack with no range": {func(r *given) { r.checker().Events = r.checker().Events[:1] }, "", "had no range"},
		"a wrong answer":       {func(r *given) { r.load(1).Wrong++ }, "1 answers were wrong", ""},
		"a failed request":     {func(r *given) { r.load(1).Failed++ }, "1 requests failed", ""},
		"too few":              {func(r *given) { r.load(1).Completed -= 40 }, "only 2909", ""},
		"a generator's gap":    {func(r *given) { r.load(1).Seconds[3].Rest[0][over5s] = 1 }, "waited for 5112 ms", ""},
		"a checker's gap":      {func(r *given) { r.checker().HotChecks.Gaps[0].Seconds++ }, "a gap of 6.0 s", ""},
		"a failed check":       {func(r *given) { r.checker().Checks.Passed = false }, "did not pass", ""},
		"no check":             {func(r *given) { r.checker().HotChecks = nil }, "a checker did not", ""},
		"a needless failover":  {func(r *given) { r.checker().Events[0] = failover("r3n1", 25) }, "failover r3n1", ""},
		"before the loss":      {func(r *given) { r.checker().Events[0] = failover("r2n1", 19) }, "failover r2n1", ""},
		"in the warm-up":       {func(r *given) { r.checker().Events[0] = failover("r1n1", -1) }, "failover r1n1", ""},
		"no stall":             {func(r *given) { r.checker().Stalled, r.checker().Events = nil, r.checker().Events[1:] }, "no owner was stalled", ""},
		"no loss":              {func(r *given) { r.checker().Lost, r.checker().Events = nil, nil }, "no node was lost", ""},
		"a silent machine": {func(r *given) {
			r.records = append(r.records, record{Host: "a", Errors: []string{"it left no record"}})
		}, "a: it left no record", ""},
		"a silent generator": {func(r *given) { r.records = r.records[:3] }, "only 1940", ""},

		"slow in one short phase": {func(r *given) { slowSecond(r.load(1), 9, overMs32) }, `"hot depot" p99 was 33.8 ms`, ""},
		"slow in the last second": {func(r *given) { slowSecond(r.load(1), 39, overMs32) }, `"lost rack" p99`, ""},
		"held by the cluster": {func(r *given) {
			r.load(1).Seconds[12].Vitals.Held = 1000
			slowSecond(r.load(1), 12, overMs32)
		}, `"stalled owner" p99`, ""},

		"stolen processors": {func(r *given) { steal(r.load(0), 4, 5, 0.01) }, "", `g0 was sick: in the phase "calm"`},
		"late for a second": {func(r *given) { r.load(2).Seconds[25].Vitals.Late = bench.Histogram{ms8 + 1: 1000} }, "", `g2 was sick: in the phase "lost rack"`},
		"made late by a stall": {func(r *given) {
			r.load(2).Seconds[25].Vitals.Late = bench.Histogram{ms8 + 1: 1000}
			r.load(2).Seconds[25].Rest[0][over5s] = 1
		}, "waited for 5112 ms", "g2 was sick"},
		"a sick generator's delays": {func(r *given) {
			steal(r.load(0), 0, 40, 0.57)
			slowSecond(r.load(0), 3, over5s)
			r.load(0).Failed, r.load(0).Completed = 100, 0
		}, "", "g0 was sick"},
		"the others are judged": {func(r *given) { steal(r.load(0), 0, 40, 0.57); slowSecond(r.load(1), 3, overMs32) }, `"calm" p99`, "g0 was sick"},
		"sick, and wrong":       {func(r *given) { steal(r.load(0), 0, 40, 0.57); r.load(0).Wrong++ }, "1 answers were wrong", "g0 was sick"},
		"the only one is sick":  {func(r *given) { r.records = r.records[:2]; steal(r.load(0), 0, 40, 0.57) }, "", "g0 was sick"},

		"no reference":      {func(r *given) { clear(r.references) }, "", "reference program was not measured"},
		"half a reference":  {func(r *given) { r.references = []*bench.Report{r.references[0], nil} }, "", "reference program was not measured"},
		"a sick reference":  {func(r *given) { r.references[0] = measured(ms32, overMs16); steal(r.yardstick(1), 0, 40, 0.3) }, "", "reference program was not measured"},
		"a wrong reference": {func(r *given) { r.yardstick(0).Wrong, r.yardstick(1).Failed = 1, 1 }, "", "reference program was not measured"},
		"one slow reference excuses nothing": {func(r *given) {
			r.references[1] = measured(over5s, 0)
			slowSecond(r.load(1), 3, overMs32)
		}, "reference program's 16.4", ""},
	} {
		r := barelyPassing()
		tc.spoil(r)
		o := must.Get(combine(threeFaults, r.records, r.references))
		o.print(io.Discard)
		is := func(got []string, want string) bool {
			return want == "" && len(got) == 0 || want != "" && len(got) == 1 && strings.Contains(got[0], want)
		}
		if v := o.verdict(); !is(v.failures, tc.failure) || !is(v.doubts, tc.doubt) || (v.err() == nil) != (tc.failure+tc.doubt == "") {
			t.Errorf("%s: got %v, want the failure %q and the doubt %q", name, v.err(), tc.failure, tc.doubt)
		}
	}
}

func TestTheJudgeRefusesAnotherTimetable(t *testing.T) {
	r, calmer := barelyPassing(), threeFaults
	calmer.surgeAt = 0
	if _, err := combine(calmer, r.records, r.references); err == nil {
		t.Error("two phases would have been judged as one")
	}
}

func TestTheLeastFitGeneratorsAreSpare(t *testing.T) {
	hosts, r := []string{"a", "b", "c", "absent", "d"}, roll{Present: map[string]float64{"a": 0.3, "b": 2, "c": 0.1, "d": 0.3, "storage": 0}}
	for count, want := range map[int]string{1: "c", 2: "a c", 3: "a c d", 4: "a b c d", 5: ""} {
		if got, err := r.fittest(hosts, count); strings.Join(got, " ") != want || (err != nil) != (want == "") {
			t.Errorf("%d of them: got %v, %v", count, got, err)
		}
	}
}

func TestAMachineIsRankedByItsWorstSpell(t *testing.T) {
	calm, robbed := []int64{0}, []int64{50} // Of each second's 100 ticks.
	for name, tc := range map[string]struct {
		stolen []int64
		want   float64
	}{
		"no readings":        {nil, 0},
		"less than a spell":  {[]int64{10, 30}, 0.2},
		"a spell at the end": {slices.Concat(slices.Repeat(calm, 60), slices.Repeat(robbed, spellSeconds)), 0.5},
		"a fifth of a spell": {slices.Concat(slices.Repeat(calm, 30), slices.Repeat(robbed, spellSeconds/5), slices.Repeat(calm, 30)), 0.1},
	} {
		seconds := []usage{{}}
		for i, stolen := range tc.stolen {
			seconds = append(seconds, usage{Ticks: seconds[i].Ticks.Add(host.Ticks{Busy: 100 - stolen, Stolen: stolen})})
		}
		if got := worstSpell(seconds); got != tc.want {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

func TestARollCallGivesAllOneAnswer(t *testing.T) {
	for name, tc := range map[string]struct {
		expected []string
		lasts    time.Duration
	}{"all come": {[]string{"a", "b"}, 2 * time.Second}, "one is lost": {[]string{"a", "b", "lost"}, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			call, answers, began := newRollCall(), make(chan roll), time.Now()
			for host, after := range map[string]time.Duration{"a": time.Second, "b": 2 * time.Second, "late": time.Hour} {
				time.AfterFunc(after, func() { answers <- call.attend(presence{Host: host}) })
			}
			call.hold(t.Context(), tc.expected, time.Minute)
			for range 3 {
				if r := <-answers; len(r.Present) != 2 || r.Start.Sub(began) != tc.lasts+notice {
					t.Errorf("%s: got %v", name, r)
				}
			}
		})
	}
}

func TestAStepEndsWithItsSlowestMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const load, overrun = 10 * time.Minute, time.Minute
		calls, ends, began := newRollCalls(), make(chan time.Time), time.Now()
		for host, works := range map[string]time.Duration{"quick": load, "slow": load + overrun} {
			go func() {
				calls[begun].attend(presence{Host: host})
				calls[prepared].attend(presence{Host: host})
				time.Sleep(works)
				ends <- calls[finished].attend(presence{Host: host}).Start
			}()
		}
		calls.hold(t.Context(), []string{"quick", "slow"}, load)
		for range 2 {
			if lasted := (<-ends).Sub(began); lasted != load+overrun+notice {
				t.Errorf("a machine left after %v", lasted)
			}
		}
	})
}

func TestARollCallIsForOneStepOfOneRun(t *testing.T) {
	for p, want := range map[presence]bool{{Step: "play", Seed: 1}: true, {Step: "play", Seed: 2}: false, {Step: "fill", Seed: 1}: false} {
		if got := p.isAt(&settings{step: "play", seed: 1}); got != want {
			t.Errorf("%+v: got %t", p, got)
		}
	}
}

func TestAMissedScrapeKeepsTheValues(t *testing.T) {
	s := series{}
	for i, text := range []string{"# a 1\na 10\n", "", "a 18\nb{x=\"y z\"} 4e+00\nc_bucket{le=\"1\"} 1\n"} {
		s.add(i, text)
	}
	if got := fmt.Sprint(s, s.rate("a", phase{to: time.Hour})); got != `map[a:[10 10 18] b{x="y z"}:[0 0 4]] 2` {
		t.Errorf("got %s", got)
	}
}

func TestTheSlowestHundredthIsCutOutOfItsBands(t *testing.T) {
	p := stageProfile{}
	p.add(bandOf(2), band{995, map[string]float64{"log": 995 * 2}})
	p.add(bandOf(100), band{5, map[string]float64{"credit": 5 * 100}})
	if got := fmt.Sprintf("%.1f %.1f", p.mean(0.45, 0.55).Millis["log"], p.mean(0.99, 1).Millis["credit"]); got != "2.0 50.0" {
		t.Errorf("got %s", got)
	}
}

func TestARepairersTimeCountsFromTheRepairsStart(t *testing.T) {
	r := repairers([]record{
		{Host: "slow", Metrics: map[string]series{"a": {repairedBytes: {0, 9e6, 9e6, 10e6, 11e6, 11e6}}, "b": {repairedBytes: {0, 0, 1e6, 1e6}}}},
		{Host: "earlier", Metrics: map[string]series{"c": {repairedBytes: {0, 5e6, 5e6}}}},
		{Host: "quick", Metrics: map[string]series{"d": {repairedBytes: {0, 0, 7e6, 7e6}}}},
	}, scrapeInterval)
	if want := (race{{host: "quick", ended: scrapeInterval, megabytes: 7}, {host: "slow", ended: 3 * scrapeInterval, megabytes: 3}}); !slices.Equal(r, want) {
		t.Errorf("got %v", r)
	}
}

func TestClientsAreTakenOutOfAFileOfHosts(t *testing.T) {
	servers, clients, err := divideHosts("a r1\r\ng - generator # fast\r\n# x - checker\nh\t-\tgenerator\ng - checker\nb r2 coordinator")
	must.Succeed(t, err)
	if servers != "a r1\r\n\n# x - checker\n\n\nb r2 coordinator" || !slices.Equal(clients.Generators, []string{"g", "h"}) || clients.Checker != "g" {
		t.Errorf("got the servers %q and the clients %v", servers, clients)
	}
	for _, text := range []string{"g - generator", "g - checker", "g - generator\ng - generator\ng - checker", "g - generator\ng - checker\nh - checker"} {
		if _, _, err := divideHosts(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
