package main

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A target is a package's tests in one suite.
type target struct {
	suite   suite
	pkg     goPackage
	program string
	tests   []string
}

func serverPath(root string, race bool) string {
	if race {
		return filepath.Join(root, "bin", "strake-race")
	}
	return filepath.Join(root, "bin", "strake")
}

// prepare builds all that the tests need, so that no compiler runs beside those that have deadlines.
func prepare(ctx context.Context, o options) ([]*target, error) {
	targets, err := findTargets(ctx, o)
	if err != nil {
		return nil, err
	}
	// Builds that share most of their objects take turns, or each would compile them.
	steps := map[bool][][]string{}
	for _, command := range compileCommands(o.root, targets) {
		race := slices.Contains(command, "-race=true")
		steps[race] = append(steps[race], command)
	}
	if slices.ContainsFunc(targets, func(t *target) bool { return t.suite.raceServer }) {
		steps[true] = append(steps[true], []string{"go", "build", "-race", "-o", serverPath(o.root, true), "./cmd/strake"})
	}
	var servers [][]string
	if slices.ContainsFunc(targets, func(t *target) bool { return t.pkg.startsClusters() }) {
		servers = append(servers, []string{"env", "CGO_ENABLED=0", "go", "build", "-o", serverPath(o.root, false), "./cmd/strake"})
	}
	if slices.ContainsFunc(targets, func(t *target) bool { return t.pkg.path == "test/upgrade" }) {
		servers = append(servers, []string{"go", "test", "-count=1", "-timeout=60m", "-run=^TestEarlierReleasesCanBeBuilt$", "./test/upgrade"})
	}
	building, buildCtx := errgroup.WithContext(ctx)
	for _, commands := range [][][]string{steps[true], steps[false], servers} {
		building.Go(func() error {
			for _, command := range commands {
				if _, err := output(buildCtx, o.root, command...); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := building.Wait(); err != nil {
		return nil, err
	}
	return targets, listTests(ctx, o.root, targets)
}

func findTargets(ctx context.Context, o options) (targets []*target, err error) {
	listed := map[build][]goPackage{}
	for _, s := range o.suites {
		if listed[s.build] == nil {
			if listed[s.build], err = listPackages(ctx, o.root, s.build, o.packages); err != nil {
				return nil, err
			}
		}
		for _, p := range listed[s.build] {
			if p.hasTests() && s.has(p) {
				targets = append(targets, &target{suite: s, pkg: p})
			}
		}
	}
	return targets, nil
}

// compileCommands gives each target its program, and returns the commands that build them. One command
// builds many, but it names each after the last part of its path, so packages of one name need several.
func compileCommands(root string, targets []*target) (commands [][]string) {
	namesakes, commandOf := map[string]int{}, map[string]int{}
	for _, t := range targets {
		b, name := t.suite.build, path.Base(t.pkg.path)+".test"
		kind := fmt.Sprintf("race-%t-tags-%s", b.race, b.tags)
		dir := filepath.Join(root, "bin", "test", kind, fmt.Sprint(namesakes[kind+name]))
		namesakes[kind+name]++
		if _, ok := commandOf[dir]; !ok {
			commandOf[dir] = len(commands)
			commands = append(commands, append([]string{"go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", dir + "/"}, b.flags()...))
		}
		commands[commandOf[dir]] = append(commands[commandOf[dir]], t.pkg.ImportPath)
		t.program = filepath.Join(dir, name)
	}
	return commands
}

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

func listTests(ctx context.Context, root string, targets []*target) error {
	var listing errgroup.Group
	listing.SetLimit(4 * runtime.GOMAXPROCS(0)) // A program with the race detector sleeps for a second as it exits.
	for _, t := range targets {
		listing.Go(func() error {
			names, err := output(ctx, filepath.Join(root, t.pkg.path), t.program, "-test.list=.")
			t.tests = testName.FindAllString(names, -1)
			return err
		})
	}
	return listing.Wait()
}

// timedCores is the least that a timed test is given, since a failover needs more than its average.
const timedCores = 2

// plan makes a job of each run of each chosen test.
func plan(o options, targets []*target, known costs) (jobs []*job) {
	for _, t := range targets {
		for _, test := range t.tests {
			if !o.run.MatchString(test) {
				continue
			}
			id := testID{t.suite.name, t.pkg.path, test}
			j := job{
				testID: id, lane: t.pkg.lane(), background: t.suite.background, raceServer: t.suite.raceServer,
				dir:     filepath.Join(o.root, t.pkg.path),
				command: slices.Concat([]string{t.program, "-test.run=^" + test + "$"}, t.suite.flags),
			}
			if t.pkg.startsClusters() {
				j.env = []string{"STRAKE_BINARY=" + serverPath(o.root, t.suite.raceServer)}
			}
			j.seconds, j.needs = known.estimate(id, t.pkg.startsClusters(), t.suite.background)
			if j.lane != shared {
				j.needs.cores = max(j.needs.cores, timedCores)
			}
			for i := range o.count {
				repeat := j
				if o.count > 1 {
					repeat.repeat = i + 1
				}
				jobs = append(jobs, &repeat)
			}
		}
	}
	if o.lint && len(jobs) > 0 {
		j := &job{testID: lintID, dir: o.root, command: strings.Fields("make --no-print-directory lint"), background: true}
		j.seconds, j.needs = 600, resources{cores: 4, mib: 6 << 10} // What it costs depends on Go's cache, so it starts early.
		jobs = append(jobs, j)
	}
	return jobs
}
