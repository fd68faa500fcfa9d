//go:build linux

package main

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/host"
	"strake/test/lab/network"
	"strake/test/lab/quota"
	"strake/test/must"
	"strake/test/rangelog"
)

func TestDrawnShapesAreValidVariedAndCanBeWrittenDown(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(200) {
		s := drawShape(seed)
		drawn[s.Workload] = true
		// Starting from another shape shows that the text has every field.
		if again, err := drawShape(seed + 1).with(s.String()); err != nil || again != s || drawShape(seed) != s {
			t.Fatalf("seed %d: %v came back as %v, %v", seed, s, again, err)
		}
		if s.Load < 1 || s.Load > 10 || s.surgeRate() <= s.steadyRate() || s.surgeRate() > maxRate {
			t.Errorf("seed %d: %v surges from %d to %d requests/s", seed, s, s.steadyRate(), s.surgeRate())
		}
	}
	if len(drawn) != len(workloads) {
		t.Errorf("only %v were drawn", drawn)
	}
}

func TestBadOptionsAreRefusedBeforeAnythingStarts(t *testing.T) {
	for want, spoil := range map[string]func(*options){
		"nodes=201":      func(o *options) { o.shape = "nodes=201" },
		"per-machine=3":  func(o *options) { o.shape = "nodes=20,per-machine=3" },
		"4 machines":     func(o *options) { o.shape = "nodes=9,per-machine=3" },
		"per-machine=0":  func(o *options) { o.shape = "per-machine=0" },
		"colour":         func(o *options) { o.shape = "colour=red" },
		"cores=0.01":     func(o *options) { o.shape = "cores=0.01" },
		"reads=NaN":      func(o *options) { o.shape = "reads=NaN" },
		"negative":       func(o *options) { o.shape = "link=-1" },
		"no scenario":    func(o *options) { o.scenarios = "flood" },
		"KIND is kill":   func(o *options) { o.faults = "burn:owner@1s" },
		"missing unit":   func(o *options) { o.faults = "kill:owner@1" },
		"must be longer": func(o *options) { o.faults = "stall:owner@15s+5s" },
		"whole seconds":  func(o *options) { o.duration = 3500 * time.Millisecond },
		"no such file":   func(o *options) { o.binaries = filepath.Join(t.TempDir(), "strake") },
		"one shape":      func(o *options) { o.shapes = 0 },
	} {
		o := options{binaries: os.Args[0], shapes: 2, duration: 20 * time.Second}
		if plans, err := o.plans(); err != nil || len(plans) != 2*len(scenarios) {
			t.Fatalf("good options gave %d plans and %v", len(plans), err)
		}
		spoil(&o)
		if _, err := o.plans(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a mention of %q", err, want)
		}
	}
}

func TestFaultsAreParsed(t *testing.T) {
	got, err := parseFaults("stall:owner@1.5s+2s,,lose:r3@1m")
	want := []fault{{"stall", "owner", 1500 * time.Millisecond, 2 * time.Second}, {"lose", "r3", time.Minute, 0}}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

// waited makes a timeline with 100 requests in each second, all of which waited that many milliseconds.
func waited(milliseconds ...int) (t timeline) {
	for _, wait := range milliseconds {
		bucket := 0
		for bucketLimit(bucket) < time.Duration(wait)*time.Millisecond {
			bucket++
		}
		t = append(t, histogram{bucket: 100})
	}
	return t
}

func TestRecoveryIsWhenLatencyStaysDown(t *testing.T) {
	for name, tc := range map[string]struct {
		waits timeline
		after time.Duration
		ok    bool
	}{
		"never disturbed":   {waited(9, 9, 9, 9), 0, true},
		"two bad seconds":   {waited(900, 90, 9, 9, 9), 2 * time.Second, true},
		"a relapse":         {waited(900, 9, 9, 9, 90, 9, 9, 9), 5 * time.Second, true},
		"good too briefly":  {waited(900, 900, 900, 9, 9), 0, false},
		"bad until the end": {waited(900, 900, 900), 0, false},
	} {
		if after, ok := tc.waits.recovery(15 * time.Millisecond); ok != tc.ok || ok && after != tc.after {
			t.Errorf("%s: got %v, %t; want %v, %t", name, after, ok, tc.after, tc.ok)
		}
	}
}

func TestARunIsJudgedByItsTargets(t *testing.T) {
	calm := waited(10, 10, 10)
	for name, tc := range map[string]struct {
		hot, others timeline
		failovers   int
		hadFaults   bool
		host        hostLoad
		packets     network.Counts
		want        string // The outcome, and what the gap, the recovery, the others' p99 and the failovers meet.
	}{
		"unharmed":          {hot: waited(10, 10, 10), others: calm, want: "passed aim aim aim aim"},
		"a short outage":    {hot: waited(3000, 10, 10, 10), others: waited(18), want: "passed must aim must aim"},
		"a collapse":        {hot: waited(9000, 9000, 9000), others: waited(500), failovers: 6, want: "MISSED neither neither neither neither"},
		"a fair failover":   {hot: calm, others: calm, failovers: 1, hadFaults: true, want: "passed aim aim aim"},
		"a busy host":       {hot: calm, others: calm, host: hostLoad{Mean: 0.5, Peak: 0.71}, want: "VOID aim aim aim aim"},
		"a lagging network": {hot: calm, others: calm, packets: network.Counts{Delivered: 100, Late: 6}, want: "VOID aim aim aim aim"},
	} {
		r := newResult(plan{})
		r.Events["failover"] = tc.failovers
		r.noteConditions(tc.host, tc.packets)
		r.measureLatency(calm, tc.hot, calm, tc.others)
		r.judge(surgeTargets, tc.hadFaults)
		got := r.outcome()
		for _, v := range r.Verdicts {
			got += " " + v.Met
		}
		if got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestTheSummaryHasTheWorstRunThatWasNotVoid(t *testing.T) {
	var results []*result
	for i, figures := range []map[figure]float64{{goodput: 90, relief: 2}, {goodput: 60}, {goodput: 99, relief: 4}, {goodput: 1, relief: 1}} {
		r := &result{Binary: "new", Scenario: "s", Figures: figures}
		if i == 3 {
			r.Void = []string{"the host was busy"}
		}
		r.judge([]target{{goodput, 80, 95}, {relief, 8, 3}}, false)
		results = append(results, r)
	}
	var text strings.Builder
	printSummary(&text, results)
	want := "s goodput_percent 60 80 95 2 of 3 new s relief_s never 8 3 2 of 3 new"
	if got := strings.Join(strings.Fields(text.String()), " "); !strings.HasSuffix(got, want) {
		t.Errorf("got %q, want it to end with %q", got, want)
	}
}

func TestAReportWhoseHistogramsDisagreeWithItsSummaryIsRefused(t *testing.T) {
	const report = `{"stages":[{"wrong":2,"summary":{"all":{"p99_ms":4.224}},"seconds":[{"Rest":[{"10":97},{"256":2}],"Hot":[{"400":1}]}]}]}`
	s, err := parseReport([]byte(report))
	must.Succeed(t, err)
	if want := (timeline{{10: 97, 256: 2, 400: 1}}); s.Wrong != 2 || !reflect.DeepEqual(s.waits(), want) {
		t.Errorf("got %d wrong and %v, want 2 and %v", s.Wrong, s.waits(), want)
	}
	if _, err := parseReport([]byte(strings.Replace(report, "4.224", "5", 1))); err == nil {
		t.Error("a report with other buckets was accepted")
	}
}

func TestEventsAreReadFromALog(t *testing.T) {
	events, err := rangelog.Parse([]byte(`time=2027-01-08T12:00:01.000Z level=INFO msg="range map: move" node=c2 server=r1n1 reason="it is slow" owner=r2n1
time=2027-01-08T12:00:02.000Z level=INFO msg="elected" node=c2 server=r1n1
time=2027-01-08T12:00:03.500Z level=INFO msg="range map: failover" node=c2 server=r1n1 reason="not server=r9n9" owner=r4n1
time=2027-01-08T12:00:04.000Z level=INFO msg="range map: server-up" node=c2 server=r1n1 reason=""
`))
	must.Succeed(t, err)
	at, ok := lastDeparture(events, "r1n1")
	if len(events) != 3 || events[1].Kind != "failover" || !ok || at.Sub(events[0].At) != 2500*time.Millisecond {
		t.Errorf("got %v, with the last departure at %v", events, at)
	}
	if _, ok := lastDeparture(events, "r2n1"); ok {
		t.Error("a range that arrived was taken to have left")
	}
}

func TestHostLoadCountsStolenTimeAndFindsThePeak(t *testing.T) {
	samples := []host.Ticks{{}}
	for _, used := range []int64{0, 0, 0, 80, 80, 80, 80, 80, 0, 0} {
		samples = append(samples, samples[len(samples)-1].Add(host.Ticks{Busy: used / 2, Stolen: used / 2, Idle: 100 - used}))
	}
	if got, want := summarizeLoad(samples), (hostLoad{Mean: 0.4, Peak: 0.8}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOnlyAnAbandonedWorkspaceIsSwept(t *testing.T) {
	parent, mount := t.TempDir(), t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(mount, "cgroup.subtree_control"), []byte("cpu"), 0o644))
	quotas, err := quota.Find(mount)
	must.Succeed(t, err)
	open := func() *workspace {
		w, err := newWorkspace(parent, quotas)
		must.Succeed(t, err)
		_, err = quotas.NewGroup(w.groupName("r1n1"))
		must.Succeed(t, err)
		return w
	}
	live, killed := open(), open()
	killed.lock.Close()
	must.Succeed(t, open().remove())
	for dir, want := range map[string]string{parent: live.dir, mount: filepath.Join(mount, live.groupName("r1n1"))} {
		if left, _ := filepath.Glob(filepath.Join(dir, workspacePrefix+"*")); !slices.Equal(left, []string{want}) {
			t.Errorf("%v are left, want only %s", left, want)
		}
	}
	must.Succeed(t, live.remove())
}
