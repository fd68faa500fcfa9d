package main

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"strake/test/must"
)

// sampleModule has two packages of one name, and a test for each way to end.
func sampleModule(t *testing.T) options {
	root := t.TempDir()
	must.Succeed(t, os.CopyFS(root, fstest.MapFS{
		"go.mod":            {Data: []byte("module sample\ngo 1.26\n")},
		costsFile:           {Data: []byte("quick a/p TestGone 9 9 9\n")},
		"a/p/testdata/file": {},
		"a/p/p_test.go": {Data: []byte(`package p
import ("os"; "testing")
func TestPasses(t *testing.T) { if _, err := os.Stat("testdata/file"); err != nil { t.Fatal(err) } }
func TestSkips(t *testing.T) { t.Skip("not here") }
func FuzzSeeds(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
func BenchmarkIsNotRun(b *testing.B) { b.Fatal() }
`)},
		"b/p/p_test.go": {Data: []byte(`package p
import ("os"; "syscall"; "testing")
func TestFails(t *testing.T) {
	t.Run("good", func(t *testing.T) { t.Log("idle talk") })
	t.Run("bad", func(t *testing.T) { t.Error("the symptom") })
}
func TestPanics(t *testing.T) { panic("the cause") }
func TestExitsEarly(t *testing.T) { syscall.Exit(0) }
func TestHasANodeThatFindsARace(t *testing.T) {
	setting := os.Getenv("GORACE")
	if setting != "" { os.WriteFile(setting[len("log_path='"):len(setting)-len("' atexit_sleep_ms=0")]+".17", []byte("DATA RACE"), 0o600) }
}
`)},
	}))
	return options{root: root, suites: must.Get(suitesNamed([]string{"quick"})), run: regexp.MustCompile(""), count: 1, budget: resources{2, 4096}}
}

func expectPrinted(t *testing.T, printed, lastLine string, parts ...string) {
	t.Helper()
	if !strings.HasSuffix(printed, "\n"+lastLine+"\n") || slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(printed, part) }) {
		t.Errorf("want %q, and %q at the end, in:\n%s", parts, lastLine, printed)
	}
}

func TestARunGoesOnPastFailuresAndReportsEach(t *testing.T) {
	o, out := sampleModule(t), new(strings.Builder)
	o.record = true
	if err := run(t.Context(), o, out); !errors.Is(err, errTestsFailed) {
		t.Errorf("the run ended with %v", err)
	}
	expectPrinted(t, out.String(), "3 passed, 3 failed",
		"the symptom", "panic: the cause", "without a verdict", "SKIP quick a/p TestSkips\n", "FAIL quick b/p TestFails\n", "The critical path")
	logs := must.Get(filepath.Glob(filepath.Join(o.root, logsDir, "*", "quick", "b-p-TestFails.log")))
	if strings.Contains(out.String(), "idle talk") || len(logs) != 1 || !strings.Contains(string(must.Get(os.ReadFile(logs[0]))), "idle talk") {
		t.Errorf("what a subtest that passed has said belongs in the log alone: %q\n%s", logs, out)
	}
	if _, kept := must.Get(readCosts(filepath.Join(o.root, costsFile)))[testID{"quick", "a/p", "TestGone"}]; kept {
		t.Error("the cost of a test that is gone was kept")
	}
}

func TestChosenTestsAreRepeated(t *testing.T) {
	o, out := sampleModule(t), new(strings.Builder)
	o.run, o.count = regexp.MustCompile("Passes"), 50
	must.Succeed(t, run(t.Context(), o, out))
	expectPrinted(t, out.String(), "50 passed, 0 failed")
	o.run = regexp.MustCompile("Misspelt")
	if err := run(t.Context(), o, out); err == nil {
		t.Error("a run of no tests passed")
	}
}

func TestCodeThatDoesNotCompileFailsTheRun(t *testing.T) {
	o := sampleModule(t)
	must.Succeed(t, os.WriteFile(filepath.Join(o.root, "a/p/p.go"), []byte("package p\nvar _ = missing"), 0o600))
	if err := run(t.Context(), o, new(strings.Builder)); err == nil || !strings.Contains(err.Error(), "undefined: missing") {
		t.Errorf("the run ended with %v", err)
	}
}

func TestARaceInANodeAndAnInterruptionAreFailures(t *testing.T) {
	o := sampleModule(t)
	o.run = regexp.MustCompile("FindsARace")
	jobs := plan(o, must.Get(prepare(t.Context(), o)), nil)
	jobs[0].raceServer = true
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	for ctx, want := range map[context.Context]string{t.Context(): "DATA RACE", interrupted: "interrupted"} {
		out := new(strings.Builder)
		r := &report{out: out, began: time.Now(), logs: t.TempDir()}
		if failed := r.close(execute(ctx, newQueue(jobs, o.budget), r), len(jobs)); !failed {
			t.Errorf("%s: the run passed", want)
		}
		expectPrinted(t, out.String(), "0 passed, 1 failed", want)
	}
}

func TestAnEditNamesItsPackages(t *testing.T) {
	root := sampleModule(t).root
	git := func(args string) {
		must.Get(output(t.Context(), root, strings.Fields("git -c user.name=a -c user.email=a@example.com -c commit.gpgsign=false "+args)...))
	}
	expect := func(want ...string) {
		t.Helper()
		if got := must.Get(editedPackages(t.Context(), root)); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, args := range []string{"init -b main", "add .", "commit -m first", "checkout -b work"} {
		git(args)
	}
	expect()
	must.Succeed(t, os.WriteFile(filepath.Join(root, "a/p/testdata/file"), []byte("changed"), 0o600))
	expect("./a/p")
	git("commit -am second")
	must.Succeed(t, os.WriteFile(filepath.Join(root, "b/p/new.go"), []byte("package p"), 0o600))
	expect("./a/p", "./b/p")
}

// A package that is renamed must not drop out of a suite unnoticed.
func TestEverySuiteHasTestsAndEveryPackageOneSuiteWithTheRaceDetector(t *testing.T) {
	targets := must.Get(findTargets(t.Context(), options{root: "../..", suites: suites}))
	for _, s := range suites {
		if !slices.ContainsFunc(targets, func(t *target) bool { return t.suite.name == s.name && s.has(t.pkg) }) {
			t.Errorf("the suite %s has no package", s.name)
		}
	}
	want, got := map[string]int{}, map[string]int{}
	for _, p := range must.Get(listPackages(t.Context(), "../..", build{race: true}, nil)) {
		if p.hasTests() {
			want[p.path] = 1
		}
	}
	for _, target := range targets {
		if target.suite.race && !target.suite.optional {
			got[target.pkg.path]++
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnOpenBugIsNamedOnceForEachOutcome(t *testing.T) {
	const lines, want = "b showed: 2\na showed: 1\nb did not show: 3\nb showed: 1\n", "a showed: 1\nb did not show: 3\nb showed: 1\n"
	if got := oneOfEachOutcome(lines); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
