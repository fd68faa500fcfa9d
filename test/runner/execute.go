package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	sampleInterval   = time.Second
	progressInterval = time.Minute
	knownBugsFile    = "known-bugs.txt"
)

// A result is what became of a job.
type result struct {
	*job
	after        *result // The job whose end let this one start, if it had to wait.
	began, ended time.Time
	cost         cost
	log          string
	skipped      bool
	err          error
}

// execute runs the queue to its end, or until ctx ends, and returns the results in the order of their ends.
func execute(ctx context.Context, q *queue, report *report) (results []*result) {
	report.printf("running %d tests on %.0f cores, %.0f of them reserved for timed tests, in %.0f GiB; the logs are in %s",
		len(q.waiting), q.budget.cores, q.reserved(), q.budget.mib/1024, report.logs)
	meter, done := newMeter(), make(chan *result)
	sample, progress := time.NewTicker(sampleInterval), time.NewTicker(progressInterval)
	defer sample.Stop()
	defer progress.Stop()
	var last *result
	for {
		if ctx.Err() == nil {
			for _, j := range q.next() {
				// A timed test still sees every core, since its workload and its nodes' sizes follow from their number.
				r, barred := &result{job: j, after: last}, 0
				if j.lane == shared {
					barred = int(q.reserved())
				}
				go func() {
					r.run(ctx, report.logs, barred, meter)
					done <- r
				}()
			}
		}
		if len(q.running) == 0 {
			return results
		}
		select {
		case last = <-done:
			q.finish(last.job)
			if last.err == nil || ctx.Err() == nil {
				results = append(results, last)
				report.ended(last)
			}
		case <-sample.C:
			meter.sample()
		case <-progress.C:
			report.progress(results, q)
		}
	}
}

// run runs the job's process on all the cores but the last few, which are barred.
func (r *result) run(ctx context.Context, logs string, barred int, meter *meter) {
	r.log = filepath.Join(logs, r.suite, strings.ReplaceAll(r.pkg, "/", "-")+"-"+r.test)
	if r.repeat > 0 {
		r.log += fmt.Sprint("-", r.repeat)
	}
	races := r.log + ".race"
	r.log += ".log"
	command := exec.CommandContext(ctx, r.command[0], r.command[1:]...)
	command.Dir = r.dir
	command.Env = slices.Concat(command.Environ(), r.env, []string{"STRAKE_KNOWN_BUGS_REPORT=" + filepath.Join(logs, knownBugsFile)})
	if r.testID != lintID {
		command.Args = append(command.Args, "-test.v", "-test.paniconexit0", "-test.artifacts", "-test.outputdir="+logs)
	}
	if r.raceServer {
		command.Env = append(command.Env, fmt.Sprintf("GORACE=log_path='%s' atexit_sleep_ms=0", races))
	}
	r.began = time.Now()
	r.err = r.runLogged(command, barred, meter)
	r.ended = time.Now()
	r.cost.seconds = r.ended.Sub(r.began).Seconds()
	r.err = errors.Join(r.err, racesReported(races))
	if r.err == nil && r.testID != lintID {
		r.skipped, r.err = verdict(r.log, r.test)
	}
}

func (r *result) runLogged(command *exec.Cmd, barred int, meter *meter) error {
	if err := os.MkdirAll(filepath.Dir(r.log), 0o755); err != nil {
		return err
	}
	log, err := os.Create(r.log)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if err := start(command, barred, r.background); err != nil {
		return err
	}
	stop := meter.watch(command.Process.Pid)
	err = command.Wait()
	r.cost = stop()
	if state := command.ProcessState; state != nil {
		r.cost.cpuSeconds = max(r.cost.cpuSeconds, (state.UserTime() + state.SystemTime()).Seconds())
	}
	return err
}

// verdict makes sure that a process which exited well has run its test.
func verdict(log, test string) (skipped bool, err error) {
	text, err := os.ReadFile(log)
	switch {
	case err != nil:
		return false, err
	case strings.Contains(string(text), "--- PASS: "+test+" ("):
		return false, nil
	case strings.Contains(string(text), "--- SKIP: "+test+" ("):
		return true, nil
	}
	return false, errors.New("the process ended without a verdict on the test")
}

// racesReported returns what nodes with the race detector wrote, each to a file whose name starts with prefix.
func racesReported(prefix string) (races error) {
	files, err := os.ReadDir(filepath.Dir(prefix))
	for _, file := range files {
		if strings.HasPrefix(file.Name(), filepath.Base(prefix)) {
			text, err := os.ReadFile(filepath.Join(filepath.Dir(prefix), file.Name()))
			races = errors.Join(races, fmt.Errorf("a node found a race:\n%s", text), err)
		}
	}
	return errors.Join(races, err)
}
