package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// testID names a top-level test in one suite.
type testID struct{ suite, pkg, test string }

var lintID = testID{"lint", "all", "Lint"}

// A job is one process.
type job struct {
	testID
	repeat int // Which run of the test it is, if there are several.

	dir                    string
	command, env           []string
	background, raceServer bool // As in suite.

	lane    lane
	seconds float64 // How long it is expected to take.
	needs   resources
}

func (j *job) String() string {
	name := fmt.Sprint(j.suite, " ", j.pkg, " ", j.test)
	if j.repeat > 0 {
		name += fmt.Sprint(" #", j.repeat)
	}
	return name
}

type resources struct{ cores, mib float64 }

type lane int

const (
	shared     lane = iota
	timed           // It times its requests, so it runs on the reserved cores.
	timedAlone      // It also floods the machine, so no other timed test runs beside it.
)

// A queue decides which jobs start.
//
// Invariants:
//  1. While a timed job waits or runs, some cores are reserved, and the shared lane is given none of them.
//  2. The running jobs' needs fit their lane's cores, and the memory. One that needs more is given all there is.
//  3. Within a lane the longest job starts first. Only one that waits for memory is overtaken.
type queue struct {
	budget           resources
	waiting, running []*job
}

func newQueue(jobs []*job, budget resources) *queue {
	waiting := slices.Clone(jobs)
	slices.SortStableFunc(waiting, func(a, b *job) int {
		return cmp.Or(cmp.Compare(b.lane, a.lane), cmp.Compare(b.seconds, a.seconds))
	})
	return &queue{budget: budget, waiting: waiting}
}

// reserved is how many cores are kept for timed jobs. A small machine has none to spare, and runs those first.
func (q *queue) reserved() float64 {
	isTimed := func(j *job) bool { return j.lane != shared }
	switch {
	case !slices.ContainsFunc(q.waiting, isTimed) && !slices.ContainsFunc(q.running, isTimed):
		return 0
	case q.budget.cores < 12 || !slices.ContainsFunc(q.waiting, not(isTimed)) && !slices.ContainsFunc(q.running, not(isTimed)):
		return q.budget.cores
	}
	return math.Round(q.budget.cores * 3 / 8)
}

func not(is func(*job) bool) func(*job) bool { return func(j *job) bool { return !is(j) } }

// next returns the jobs that start now.
func (q *queue) next() (started []*job) {
	reserved := q.reserved()
	size := map[bool]float64{true: reserved, false: q.budget.cores - reserved}
	share := func(j *job) resources {
		if j.lane == timedAlone {
			return resources{reserved, min(j.needs.mib, q.budget.mib)}
		}
		return resources{min(j.needs.cores, size[j.lane != shared]), min(j.needs.mib, q.budget.mib)}
	}
	cores, mib, full := map[bool]float64{}, 0.0, map[bool]bool{}
	take := func(j *job) {
		cores[j.lane != shared] += share(j).cores
		mib += share(j).mib
	}
	for _, j := range q.running {
		take(j)
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(j *job) bool {
		isTimed := j.lane != shared
		full[isTimed] = full[isTimed] || size[isTimed] == 0 || cores[isTimed]+share(j).cores > size[isTimed]
		if full[isTimed] || mib+share(j).mib > q.budget.mib {
			return false
		}
		take(j)
		started = append(started, j)
		return true
	})
	q.running = append(q.running, started...)
	return started
}

func (q *queue) finish(j *job) {
	q.running = slices.DeleteFunc(q.running, func(other *job) bool { return other == j })
}
