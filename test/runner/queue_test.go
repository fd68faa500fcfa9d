package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func testJob(name string, lane lane, seconds, cores, mib float64) *job {
	return &job{testID: testID{test: name}, lane: lane, seconds: seconds, needs: resources{cores, mib}}
}

func names(jobs []*job) string {
	var all []string
	for _, j := range jobs {
		all = append(all, j.test)
	}
	return strings.Join(all, " ")
}

func TestWhichJobsStartFirst(t *testing.T) {
	for name, tc := range map[string]struct {
		cores float64
		jobs  []*job
		want  string
	}{
		"the longest":                     {2, []*job{testJob("a", shared, 1, 1, 1), testJob("b", shared, 3, 1, 1), testJob("c", shared, 2, 1, 1)}, "b c"},
		"none overtakes for cores":        {4, []*job{testJob("a", shared, 3, 2, 1), testJob("b", shared, 2, 3, 1), testJob("c", shared, 1, 1, 1)}, "a"},
		"one overtakes for memory":        {4, []*job{testJob("a", shared, 3, 1, 60), testJob("b", shared, 2, 1, 60), testJob("c", shared, 1, 1, 1)}, "a c"},
		"one that is too big, alone":      {2, []*job{testJob("a", shared, 3, 8, 500), testJob("b", shared, 1, 1, 1)}, "a"},
		"a short timed one at once":       {16, []*job{testJob("a", shared, 9, 10, 1), testJob("b", shared, 8, 1, 1), testJob("t", timed, 1, 1, 1)}, "t a"},
		"a small machine, timed first":    {2, []*job{testJob("a", shared, 9, 1, 1), testJob("t", timed, 1, 1, 1)}, "t"},
		"a flood beside no timed one":     {16, []*job{testJob("t", timed, 9, 1, 1), testJob("f", timedAlone, 1, 1, 1), testJob("a", shared, 1, 1, 1)}, "f a"},
		"all cores if all jobs are timed": {16, []*job{testJob("t", timed, 2, 8, 1), testJob("u", timed, 1, 8, 1)}, "t u"},
	} {
		if got := names(newQueue(tc.jobs, resources{tc.cores, 100}).next()); got != tc.want {
			t.Errorf("%s: started %q, want %q", name, got, tc.want)
		}
	}
}

func TestEveryJobRunsOnceAndWithinTheBudget(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		budget := resources{float64(1 + random.IntN(40)), 100}
		var jobs []*job
		for range 1 + random.IntN(60) {
			jobs = append(jobs, testJob("", lane(random.IntN(3)), random.Float64(), 0.5+8*random.Float64(), 120*random.Float64()*random.Float64()))
		}
		q, starts := newQueue(jobs, budget), map[*job]int{}
		for {
			for _, j := range q.next() {
				starts[j]++
			}
			if len(q.running) == 0 {
				break
			}
			var cores, count [3]float64
			var mib float64
			for _, j := range q.running {
				cores[j.lane], count[j.lane], mib = cores[j.lane]+j.needs.cores, count[j.lane]+1, mib+j.needs.mib
			}
			if len(q.running) > 1 && mib > budget.mib ||
				count[shared] > 1 && cores[shared] > budget.cores-q.reserved() || count[shared] > 0 && q.reserved() == budget.cores ||
				count[timed] > 1 && cores[timed] > q.reserved() || count[timedAlone] > 0 && count[timed]+count[timedAlone] > 1 {
				t.Fatalf("seed %d: %v jobs need %v cores and %.0f MiB of %v, with %v reserved", seed, count, cores, mib, budget, q.reserved())
			}
			q.finish(q.running[random.IntN(len(q.running))])
		}
		if slices.ContainsFunc(jobs, func(j *job) bool { return starts[j] != 1 }) {
			t.Fatalf("seed %d: not each of %d jobs started once: %v", seed, len(jobs), starts)
		}
	}
}
