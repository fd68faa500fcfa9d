package main

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
)

// A build is one way to compile tests.
type build struct {
	race bool
	tags string
}

// A suite is some packages, and the way in which their tests are compiled and run.
type suite struct {
	name     string
	optional bool // A plain make test leaves it out.
	build
	has   func(goPackage) bool
	flags []string

	raceServer bool // Its nodes are built with the race detector, which elsewhere checks only a test's own process.
	background bool // Its tests only compute. They have no deadlines, and give way to those that have.
}

// parallel limits the subtests of one test, since each may start a dozen processes.
var parallel = fmt.Sprint("-test.parallel=", min(max(runtime.GOMAXPROCS(0)/2, 2), 4))

const (
	hour       = "-test.timeout=60m"
	tenMinutes = "-test.timeout=10m"

	// Go's race detector can crash when several threads run timers in virtual time (golang/go#78156).
	oneThread = "-test.cpu=1"
)

var suites = []suite{
	{
		name: "race", build: build{race: true}, flags: []string{hour, parallel},
		has: func(p goPackage) bool { return !p.usesVirtualTime() && p.path != "test/faults" },
	},
	{
		name: "virtual", build: build{race: true}, flags: []string{hour, oneThread},
		has: func(p goPackage) bool { return p.usesVirtualTime() && p.path != "test/simulation" },
	},
	{name: "faults", build: build{race: true}, flags: []string{hour, parallel}, has: only("test/faults")},
	{name: "simulation", build: build{race: true}, flags: []string{hour}, has: only("test/simulation"), background: true},
	{
		name: "invariants", build: build{tags: "invariants"}, flags: []string{hour}, background: true,
		has: func(p goPackage) bool {
			return only("internal/backup", "test/simulation")(p) || strings.HasPrefix(p.path+"/", "test/model/")
		},
	},
	{name: "plain", flags: []string{tenMinutes}, has: only("internal/host", "test/crowds")},
	{
		name: "race-server", flags: []string{"-test.timeout=30m", parallel}, raceServer: true,
		has: only("test/table", "test/queue", "test/datalake", "test/auth", "test/blob"),
	},

	// Recent kernels let only root put a filter on a TCP socket.
	{name: "root", optional: true, build: build{race: true, tags: "root"}, flags: []string{hour, oneThread}, has: only("internal/frontend/httpd")},
	{name: "root", optional: true, build: build{race: true, tags: "root"}, flags: []string{hour}, has: only("test/lab", "internal/backup/place")},
	{name: "slow", optional: true, build: build{tags: "slow"}, flags: []string{hour, parallel}, has: only("test/slow")},
	{name: "open-bugs", optional: true, build: build{tags: "scripts"}, flags: []string{parallel}, has: only("test/known")},
	{name: "quick", optional: true, flags: []string{tenMinutes, parallel}, has: func(goPackage) bool { return true }},
}

func only(paths ...string) func(goPackage) bool {
	return func(p goPackage) bool { return slices.Contains(paths, p.path) }
}

func (p goPackage) usesVirtualTime() bool {
	return p.path == "test/harness" || p.imports("testing/synctest") || p.imports("strake/test/harness")
}

func (p goPackage) startsClusters() bool { return p.imports("strake/test/cluster") }

// lane says where a package's tests run.
func (p goPackage) lane() lane {
	switch p.path {
	case "test/faults", "test/upgrade":
		return timed
	case "test/slow":
		return timedAlone
	}
	return shared
}

func suiteNames() (names []string) {
	for _, s := range suites {
		names = append(names, s.name)
	}
	return slices.Compact(names)
}

func suitesNamed(names []string) ([]suite, error) {
	for _, name := range names {
		if name != "default" && !slices.Contains(suiteNames(), name) {
			return nil, fmt.Errorf("there is no suite %q, only %s", name, strings.Join(suiteNames(), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(suites), func(s suite) bool {
		return !slices.Contains(names, s.name) && (s.optional || !slices.Contains(names, "default"))
	}), nil
}
