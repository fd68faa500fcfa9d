package main

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/test/must"
)

func TestCostsAreLearntFromLongTestsThatPass(t *testing.T) {
	id := func(suite, test string) testID { return testID{suite, "p", test} }
	old := cost{50, 50, 50}
	known := costs{id("race", "Failed"): old, id("race", "NowSmall"): old, id("race", "Gone"): old, id("slow", "NotRun"): old}
	results := []*result{
		{job: &job{testID: id("race", "Failed")}, cost: cost{9, 9, 9}, err: errors.New("no")},
		{job: &job{testID: id("race", "NowSmall")}, cost: cost{1, 1, 1}},
		{job: &job{testID: id("race", "New")}, cost: cost{20, 60, 900}},
	}
	known.learn(results)
	known.forgetAllBut([]*job{results[0].job, results[1].job, results[2].job})
	path := filepath.Join(t.TempDir(), "costs.txt")
	must.Succeed(t, known.write(path))
	want := costs{id("race", "Failed"): old, id("race", "New"): {20, 60, 900}, id("slow", "NotRun"): old}
	if got := must.Get(readCosts(path)); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if seconds, needs := known.estimate(id("quick", "New"), false, false); seconds != 20 || needs != (resources{3, 900}) {
		t.Errorf("the test is expected to take %v s and %v", seconds, needs)
	}
}

func TestTheFileOfCostsIsReadAsItIsSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "costs.txt")
	must.Succeed(t, os.WriteFile(path, []byte("\ufeff# A comment.\r\nrace p TestA 4 2 100\r\n"), 0o600))
	if got := must.Get(readCosts(path)); !maps.Equal(got, costs{{"race", "p", "TestA"}: {4, 2, 100}}) {
		t.Errorf("got %v", got)
	}
	for _, line := range []string{"<<<<<<< HEAD", "race p TestA 0 2 100", "race p TestA NaN 2 100", "race p TestA 4 2"} {
		must.Succeed(t, os.WriteFile(path, []byte("\n"+line), 0o600))
		if _, err := readCosts(path); err == nil || !strings.Contains(err.Error(), "costs.txt:2") {
			t.Errorf("%q: %v", line, err)
		}
	}
	must.Get(readCosts("costs.txt"))
}

func TestAJobIsChargedForOrphansAndNotForOtherProcesses(t *testing.T) {
	m := newMeter()
	stop := m.watch(10)
	m.add([]process{{5, 11, 1, 100}, {10, 2, 1, 10}, {11, 10, 1, 20}, {12, 2, 50, 5000}})
	m.add([]process{{5, 1, 7, 110}, {10, 2, 2, 10}})
	if got, want := stop(), (cost{cpuSeconds: 10, mib: 130}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
