//go:build linux

// Command lab measures a cluster on one machine as if each node were a small machine of its own, with a network
// namespace, a link and a CPU quota. It knows a build only by its commands and its logs, so it can compare builds.
// docs/testing.md says how to use it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

type options struct {
	binaries, scenarios string
	seed                uint64
	shapes              int
	shape, faults       string
	duration            time.Duration
	dir, keep, out      string
}

func main() {
	var o options
	flag.StringVar(&o.binaries, "binary", "bin/strake", "the builds to run, in turn, separated by commas")
	flag.StringVar(&o.scenarios, "scenarios", "", "the scenarios to run, separated by commas (default all but those of erasure coding)")
	flag.Uint64Var(&o.seed, "seed", 1, "the first shape's seed")
	flag.IntVar(&o.shapes, "shapes", 1, "how many shapes to draw, from consecutive seeds")
	flag.StringVar(&o.shape, "shape", "", "settings that replace drawn ones, with link in MB/s; any of\n"+drawShape(1).String())
	flag.StringVar(&o.faults, "faults", "", "more faults, timed from the trouble's onset, such as stall:owner@2s+5s,lose:r3@10s")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "how long the trouble lasts")
	flag.StringVar(&o.dir, "dir", "/dev/shm", "where the nodes keep their data")
	flag.StringVar(&o.keep, "keep", "", "copy each run's logs to a new folder in this one")
	flag.StringVar(&o.out, "out", "", "append each run's result to this file, as a line of JSON")
	list := flag.Bool("list", false, "name the scenarios")
	flag.Parse()
	if *list {
		for _, s := range slices.Concat(scenarios, storageScenarios) {
			fmt.Printf("%-11s%s\n", s.name, s.about)
		}
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	err := fmt.Errorf("unexpected argument %q", flag.Arg(0))
	if flag.NArg() == 0 {
		err = o.run(ctx, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "lab:", err)
		os.Exit(1)
	}
}

func (o options) run(ctx context.Context, w io.Writer) error {
	plans, err := o.plans()
	if err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		return errors.New("the lab needs root, to make network namespaces and control groups; run it with sudo")
	}
	var results []*result
	outcomes := map[string]int{}
	for _, p := range plans {
		fmt.Fprintf(w, "%s, seed %d, %s\n  %s\n", p.scenario.name, p.seed, p.binary, p.shape)
		r, err := p.carryOut(ctx)
		if ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if err != nil {
			r = newResult(p)
			r.Defects = []string{err.Error()}
			fmt.Fprintln(w, "  FAILED:", err)
		} else {
			r.print(w)
		}
		fmt.Fprintln(w)
		results = append(results, r)
		outcomes[r.outcome()]++
		if err := o.save(r); err != nil {
			return err
		}
	}
	printSummary(w, results)
	if outcomes["passed"] < len(plans) {
		return fmt.Errorf("of %d runs, %d missed a target, %d failed and %d were void", len(plans), outcomes["MISSED"], outcomes["FAILED"], outcomes["VOID"])
	}
	return nil
}

// plans checks the options, and lists the runs. Builds take turns, so that they meet the same conditions.
func (o options) plans() (plans []plan, err error) {
	if o.duration < judgedSeconds*time.Second || o.duration%time.Second != 0 {
		return nil, fmt.Errorf("-duration %v: want whole seconds, and at least %d", o.duration, judgedSeconds)
	}
	binaries := splitList(o.binaries)
	if o.shapes < 1 || len(binaries) == 0 {
		return nil, errors.New("there must be at least one shape and one build")
	}
	for _, binary := range binaries {
		if _, err := exec.LookPath(binary); err != nil {
			return nil, err
		}
	}
	var chosen []scenario
	for _, name := range splitList(o.scenarios) {
		s, err := findScenario(name)
		if err != nil {
			return nil, err
		}
		chosen = append(chosen, s)
	}
	if chosen == nil {
		chosen = scenarios
	}
	stamp := time.Now().Format("20060102-150405")
	for i := range uint64(o.shapes) {
		for _, s := range chosen {
			p, err := o.plan(s, o.seed+i)
			if err != nil {
				return nil, err
			}
			for _, p.binary = range binaries {
				if o.keep != "" {
					p.keepIn = filepath.Join(o.keep, fmt.Sprintf("%s-%d-%s", stamp, len(plans)+1, s.name))
				}
				plans = append(plans, p)
			}
		}
	}
	return plans, nil
}

func (o options) plan(s scenario, seed uint64) (p plan, err error) {
	p = plan{scenario: s, seed: seed, duration: o.duration, parentDir: o.dir}
	p.shape, err = drawShape(seed).with(o.shape + "," + s.shape)
	if err != nil {
		return p, err
	}
	p.faults, err = parseFaults(s.faults + "," + o.faults)
	for _, f := range p.faults {
		if f.at+f.lasts >= o.duration {
			return p, fmt.Errorf("the scenario %s has a fault at %v, so -duration must be longer", s.name, f.at+f.lasts)
		}
	}
	return p, err
}

func (o options) save(r *result) error {
	if o.out == "" {
		return nil
	}
	file, err := os.OpenFile(o.out, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Close())
}
