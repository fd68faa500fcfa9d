// Runner compiles the tests once, and runs them as one queue: each in a process of its own, the longest
// first, within a budget of cores and memory. It retries nothing. See docs/testing.md.
//
//	go run ./test/runner [flags] [packages]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	costsFile = "test/runner/costs.txt"
	logsDir   = "bin/logs"
	runsKept  = 10
)

type options struct {
	root     string // The module's directory.
	suites   []suite
	packages []string // Patterns of the go command.
	run      *regexp.Regexp
	count    int
	budget   resources
	edited   bool
	lint     bool
	list     bool
	record   bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	o, err := parseFlags(os.Args[1:])
	if err == nil {
		err = run(ctx, o, os.Stdout)
	}
	if err != nil {
		if !errors.Is(err, errTestsFailed) {
			fmt.Fprintln(os.Stderr, "runner:", err)
		}
		os.Exit(1)
	}
}

func parseFlags(args []string) (o options, err error) {
	flags := flag.NewFlagSet("runner", flag.ExitOnError)
	names := flags.String("suites", "default", "the suites to run, with spaces between: "+strings.Join(suiteNames(), ", ")+"; default stands for those of make test")
	pattern := flags.String("run", "", "run only the top-level tests whose names match this regular expression")
	memory := flags.Float64("memory", float64(machineMiB())*0.75/1024, "the budget of memory, in GiB")
	flags.Float64Var(&o.budget.cores, "cores", float64(runtime.GOMAXPROCS(0)), "the budget of cores")
	flags.IntVar(&o.count, "count", 1, "run each test this many times, side by side")
	flags.BoolVar(&o.edited, "edited", false, "add the packages whose files differ from those of the branch main")
	flags.BoolVar(&o.lint, "lint", false, "run make lint beside the tests")
	flags.BoolVar(&o.list, "list", false, "print the tests and how each would be run, and run none")
	flags.BoolVar(&o.record, "record", false, "write what the tests that pass have cost to "+costsFile)
	_ = flags.Parse(args) // It exits on an error.
	o.packages, o.budget.mib = flags.Args(), *memory*1024
	if o.count < 1 || !(o.budget.cores >= 1) || !(o.budget.mib > 0) {
		return o, errors.New("-count and -cores must be at least 1, and -memory above 0")
	}
	if o.run, err = regexp.Compile(*pattern); err != nil {
		return o, fmt.Errorf("-run: %w", err)
	}
	if o.suites, err = suitesNamed(strings.Fields(*names)); err != nil {
		return o, err
	}
	module, err := output(context.Background(), ".", "go", "env", "GOMOD")
	o.root = filepath.Dir(strings.TrimSpace(module))
	return o, err
}

var errTestsFailed = errors.New("tests failed")

func run(ctx context.Context, o options, out io.Writer) error {
	report := &report{out: out, began: time.Now()}
	known, err := readCosts(filepath.Join(o.root, costsFile))
	if err != nil {
		return err
	}
	if o.edited {
		edited, err := editedPackages(ctx, o.root)
		if err != nil {
			return err
		}
		o.packages = append(o.packages, edited...)
	}
	report.printf("compiling")
	targets, err := prepare(ctx, o)
	if err != nil {
		return err
	}
	jobs := plan(o, targets, known)
	if len(jobs) == 0 {
		return errors.New("no test matches")
	}
	if o.list {
		for _, j := range jobs {
			fmt.Fprintln(out, j, strings.Join(j.command[1:], " "))
		}
		return nil
	}
	if report.logs, err = newLogDir(filepath.Join(o.root, logsDir)); err != nil {
		return err
	}
	syscall.Sync() // Or the disk would be writing the programs out under the first timed tests.
	results := execute(ctx, newQueue(jobs, o.budget), report)
	if o.record {
		known.learn(results)
		if ctx.Err() == nil && len(o.packages) == 0 && o.run.String() == "" {
			known.forgetAllBut(jobs)
		}
		err = known.write(filepath.Join(o.root, costsFile))
	}
	if failed := report.close(results, len(jobs)); failed && err == nil {
		return errTestsFailed
	}
	return err
}

// newLogDir makes a directory for this run's logs, and removes the oldest runs'.
func newLogDir(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return "", err
	}
	earlier, err := os.ReadDir(parent)
	if err != nil {
		return "", err
	}
	earlier = slices.DeleteFunc(earlier, func(run os.DirEntry) bool { // It may still be running.
		info, err := run.Info()
		return err != nil || time.Since(info.ModTime()) < 2*time.Hour
	})
	for _, old := range earlier[:max(0, len(earlier)-runsKept)] {
		if err := os.RemoveAll(filepath.Join(parent, old.Name())); err != nil {
			return "", err
		}
	}
	return os.MkdirTemp(parent, time.Now().Format("20060102-150405-"))
}
