package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/tools/bench"
	"strake/internal/wait"
)

const (
	startTimeout = time.Minute
	pollInterval = 100 * time.Millisecond
)

// trial is one run of a section, with the cluster that it has started.
type trial struct {
	settings
	ctx   context.Context
	name  string
	cores string // If set, the processors that the cluster may use.

	up         *exec.Cmd
	exited     chan struct{}
	processes  []*exec.Cmd // Those that were started one by one.
	ownsDir    bool
	admin      *admin.Client
	generators []*bench.Generator

	mu       sync.Mutex
	problems error // Of what runs beside the load, and of saving reports.
}

var tuneOnce sync.Once

// prepare writes a workload's data, after starting a cluster with those flags if there is none yet.
func (t *trial) prepare(o bench.Options, upFlags ...string) (*bench.Generator, error) {
	if t.admin == nil {
		if err := t.start(upFlags...); err != nil {
			return nil, err
		}
	}
	if err := o.AimAt(t.admin); err != nil {
		return nil, err
	}
	tuneOnce.Do(func() { o.TuneProcess(t.generatorCPUs) })
	g, err := bench.Prepare(t.ctx, o)
	if err == nil {
		t.generators = append(t.generators, g)
	}
	return g, err
}

func (t *trial) start(flags ...string) (err error) {
	if _, err := os.Stat(t.dir); err == nil {
		return fmt.Errorf("%s exists; remove it, or choose another -dir", t.dir)
	}
	if t.narrowServers > 0 && len(flags) == 0 {
		return t.startNarrow()
	}
	command := slices.Concat([]string{t.binary, "up", "--no-restart", "--dir", t.dir, "--port", strconv.Itoa(t.port)}, t.upFlags, flags)
	if t.cores != "" {
		command = append([]string{"taskset", "--cpu-list", t.cores}, command...)
	}
	var complaints bytes.Buffer
	up := exec.Command(command[0], command[1:]...)
	up.Stderr, up.SysProcAttr = &complaints, &syscall.SysProcAttr{Setsid: true}
	if err := up.Start(); err != nil {
		return err
	}
	t.up, t.exited, t.ownsDir = up, make(chan struct{}), true
	go func() {
		defer close(t.exited)
		_ = up.Wait() // It is meant to be killed.
	}()
	for deadline := time.Now().Add(startTimeout); ; {
		select {
		case <-t.exited:
			return fmt.Errorf("strake up: %s", &complaints)
		case <-time.After(pollInterval):
		}
		if t.admin, err = admin.Open(t.dir); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// finish ends the cluster and deletes its data.
func (t *trial) finish() error {
	for _, g := range t.generators {
		g.Close()
	}
	if t.admin != nil {
		for _, n := range t.admin.Cluster.Nodes {
			t.signal(syscall.SIGKILL, n)
			if t.keepLogs {
				t.save("-"+n.ID+".log", func(w io.Writer) error {
					log, err := os.ReadFile(filepath.Join(t.dir, n.ID, local.LogFile))
					_, _ = w.Write(log) // It is a buffer.
					return err
				})
			}
		}
		t.admin.Close()
	}
	if t.up != nil {
		_ = t.up.Process.Signal(syscall.SIGTERM) // It fails only if the process has gone.
		<-t.exited
	}
	for _, process := range t.processes {
		_ = process.Process.Kill() // Likewise.
		_ = process.Wait()
	}
	if t.ownsDir {
		t.note(os.RemoveAll(t.dir))
	}
	return t.problems
}

func (t *trial) signal(signal syscall.Signal, nodes ...admin.Node) {
	for _, n := range nodes {
		if pid := node.RunningPID(n.PIDFile); pid != 0 {
			_ = syscall.Kill(pid, signal) // Likewise.
		}
	}
}

func (t *trial) note(problem error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.problems = errors.Join(t.problems, problem)
}

func (t *trial) say(format string, args ...any) {
	fmt.Printf("%-16s %s\n", t.name, fmt.Sprintf(format, args...))
}

func (t *trial) save(suffix string, write func(io.Writer) error) {
	var content bytes.Buffer
	t.note(write(&content))
	t.note(os.WriteFile(filepath.Join(t.out, t.name+suffix), content.Bytes(), 0o644))
}

// keep saves the report of some stages. A wrong answer in them fails the section.
func (t *trial) keep(g *bench.Generator, suffix string, stages ...*bench.Stage) {
	report := g.Report(stages...)
	t.save(suffix+".json", func(w io.Writer) error { return json.NewEncoder(w).Encode(report) })
	t.save(suffix+".html", report.WriteHTML)
	t.save(suffix+".svg", report.WriteSVG)
	t.note(report.Err())
}

// plan is a stage of the usual length. A rate of zero is a closed loop.
func (t *trial) plan(rate int) bench.Plan {
	return bench.Plan{Rate: rate, Warmup: t.warmup, Duration: t.duration}
}

// measureWhile runs a stage, and beside its timed part an action, whose context ends with the stage.
func (t *trial) measureWhile(g *bench.Generator, plan bench.Plan, action func(context.Context) error) *bench.Stage {
	ctx, cancel := context.WithCancel(t.ctx)
	var acting sync.WaitGroup
	plan.Timed = func(time.Time) {
		acting.Go(func() {
			if err := action(ctx); ctx.Err() == nil {
				t.note(err)
			}
		})
	}
	defer acting.Wait()
	defer cancel()
	return g.Measure(plan)
}

// watch shows the status to look every second, until ctx ends.
func (t *trial) watch(ctx context.Context, look func(*admin.Status)) error {
	for wait.Sleep(ctx, time.Second) == nil {
		if status, err := t.admin.Status(ctx); err == nil {
			look(status)
		}
	}
	return nil
}

// count reads the metrics of the storage nodes but those given.
func (t *trial) count(except ...admin.Node) bench.Counters {
	nodes := slices.DeleteFunc(t.admin.Cluster.With(admin.Partition), func(n admin.Node) bool {
		return slices.ContainsFunc(except, func(other admin.Node) bool { return other.ID == n.ID })
	})
	sums, err := bench.ReadCounters(context.Background(), t.admin.Cluster, nodes)
	t.note(err)
	return sums
}

// figures describes a stage in a few words.
func figures(stage *bench.Stage) string {
	s := stage.Summary
	return fmt.Sprintf("%.0f/s, p50 %.2f p99 %.2f p99.9 %.1f worst second %.1f gap %.0f ms, %.0f µs CPU, %.0f MB/s written, %d MiB, %d retries, %d failed%s",
		s.Rate, s.All.P50, s.All.P99, s.All.P999, s.WorstSecond, s.Gap, s.ServerMicros, float64(stage.BytesWritten)/1e6/stage.Duration.Seconds(),
		peakMiB(stage.ResidentBytes), stage.Retries, stage.Failed, misses(s))
}

func peakMiB(residentBytes []int64) int64 {
	return slices.Max(append([]int64{0}, residentBytes...)) >> 20
}

func misses(s bench.Summary) (text string) {
	for _, class := range s.Classes {
		if class.P99 > class.Target {
			text += fmt.Sprintf("; MISSED %s (%.1f)", class.Name, class.P99)
		}
	}
	return text
}

func seconds(d time.Duration) int { return int(d / time.Second) }
