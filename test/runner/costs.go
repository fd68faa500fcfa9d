package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
)

// A cost is what one run of a test took, with all the processes that it started.
type cost struct{ seconds, cpuSeconds, mib float64 }

// costs only order and pack the queue. A missing or stale one costs time, and never leaves a test out.
type costs map[testID]cost

const costsHeader = "# Suite, package, test, seconds, CPU seconds and peak MiB. make test FLAGS=-record writes this file. A test needs no line.\n"

// These stand for a test that has no line: one that is small, or new.
var (
	smallTest   = cost{seconds: 3, cpuSeconds: 1.5, mib: 400}
	clusterTest = cost{seconds: 40, cpuSeconds: 60, mib: 1500}
)

// estimate returns how long a test will take, and what to set aside for it.
func (c costs) estimate(id testID, startsClusters, onlyComputes bool) (seconds float64, needs resources) {
	known, ok := c[id]
	for _, like := range []string{"race", "virtual", "faults", "invariants"} {
		if !ok && id.suite == "quick" {
			known, ok = c[testID{like, id.pkg, id.test}]
		}
	}
	if !ok && startsClusters {
		known = clusterTest
	} else if !ok {
		known = smallTest
	}
	// A test that mostly waits still works in bursts. But a small one spends most of its time in the race detector's last sleep.
	least := 1.0
	if known == smallTest && id.suite != "quick" && !onlyComputes {
		least = 0.5
	}
	return known.seconds, resources{cores: max(least, known.cpuSeconds/known.seconds), mib: known.mib}
}

// learn notes the costs of the tests that passed, unless they are small.
func (c costs) learn(results []*result) {
	for _, r := range results {
		switch {
		case r.err != nil || r.testID == lintID:
		case r.cost.seconds <= smallTest.seconds && r.cost.mib <= smallTest.mib:
			delete(c, r.testID)
		default:
			c[r.testID] = r.cost
		}
	}
}

// forgetAllBut drops the tests that have left the suites of these jobs.
func (c costs) forgetAllBut(jobs []*job) {
	suiteRan, testRan := map[string]bool{}, map[testID]bool{}
	for _, j := range jobs {
		suiteRan[j.suite], testRan[j.testID] = true, true
	}
	maps.DeleteFunc(c, func(id testID, _ cost) bool { return suiteRan[id.suite] && !testRan[id] })
}

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := costs{}
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var id testID
		var c cost
		_, err := fmt.Sscan(line, &id.suite, &id.pkg, &id.test, &c.seconds, &c.cpuSeconds, &c.mib)
		if err != nil || !(c.seconds > 0 && c.cpuSeconds >= 0 && c.mib >= 0) {
			return nil, fmt.Errorf("%s:%d: %q is not a suite, a package, a test and three positive numbers", path, i+1, line)
		}
		all[id] = c
	}
	return all, nil
}

func (c costs) write(path string) error {
	text := []byte(costsHeader)
	for _, id := range slices.SortedFunc(maps.Keys(c), func(a, b testID) int {
		return cmp.Or(cmp.Compare(a.suite, b.suite), cmp.Compare(a.pkg, b.pkg), cmp.Compare(a.test, b.test))
	}) {
		text = fmt.Appendf(text, "%s %s %s %.0f %.0f %.0f\n", id.suite, id.pkg, id.test, max(1, c[id].seconds), c[id].cpuSeconds, c[id].mib)
	}
	return os.WriteFile(path, text, 0o644)
}
