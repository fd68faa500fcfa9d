package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"strake/internal/host"
	"strake/internal/tools/bench"
	"strake/internal/wait"
)

const tick = 10 * time.Millisecond

// usage is what a machine has consumed so far. Whatever the system does not count is zero.
type usage struct {
	bench.Usage               // By its nodes.
	NodesKernel time.Duration // The part of their CPU that was in the kernel.
	Own         time.Duration // The CPU of this program.
	Ticks       host.Ticks    // By all that runs there.
	Switches    int64         // Of context.

	// For so long some thread has waited for a processor, some thread has waited for a disk, and the busiest disk has had work.
	AwaitedCPU, AwaitedDisk, DiskBusy time.Duration

	Links map[string][2]int64 // The bytes and the packets that each interface has sent.
}

func readProc(name string) string {
	text, _ := os.ReadFile("/proc/" + name) // See usage.
	return string(text)
}

// numberAfter returns the field that comes so many after a mark.
func numberAfter(text, mark string, skipped int) (number int64) {
	_, rest, _ := strings.Cut(text, mark)
	line, _, _ := strings.Cut(rest, "\n")
	if fields := strings.Fields(line); skipped < len(fields) {
		number, _ = strconv.ParseInt(fields[skipped], 10, 64)
	}
	return number
}

// meter returns a function that reads the machine's usage. It keeps the totals of a node that has gone.
func (m *machine) meter() func() usage {
	const systemTicks, sentBytes, sentPackets, busyMillis = 12, 8, 9, 12 // Columns, as in proc(5).
	var pidFiles []string
	for _, n := range m.nodes {
		pidFiles = append(pidFiles, m.pidFile(n))
	}
	ofNodes, kernel := bench.LocalUsage(pidFiles), make([]int64, len(pidFiles))
	return func() usage {
		u := usage{
			Usage: ofNodes(), Own: host.ProcessCPU(), Ticks: host.ReadTicks(), Switches: numberAfter(readProc("stat"), "\nctxt ", 0),
			AwaitedCPU:  time.Duration(numberAfter(readProc("pressure/cpu"), "total=", 0)) * time.Microsecond,
			AwaitedDisk: time.Duration(numberAfter(readProc("pressure/io"), "total=", 0)) * time.Microsecond,
			Links:       map[string][2]int64{},
		}
		for i, file := range pidFiles {
			pid, _ := os.ReadFile(file) // A node may not have been started.
			if len(pid) > 0 {
				kernel[i] = max(kernel[i], numberAfter(readProc(strings.TrimSpace(string(pid))+"/stat"), ") ", systemTicks))
			}
			u.NodesKernel += time.Duration(kernel[i]) * tick
		}
		for line := range strings.Lines(readProc("diskstats")) {
			u.DiskBusy = max(u.DiskBusy, time.Duration(numberAfter(line, "", busyMillis))*time.Millisecond)
		}
		for line := range strings.Lines(readProc("net/dev")) {
			if name, _, _ := strings.Cut(line, ":"); numberAfter(line, ":", sentBytes) > 0 {
				u.Links[strings.TrimSpace(name)] = [2]int64{numberAfter(line, ":", sentBytes), numberAfter(line, ":", sentPackets)}
			}
		}
		return u
	}
}

// sampleSeconds reads the usage at each second from a time on, until it has so many readings or ctx ends.
func (m *machine) sampleSeconds(ctx context.Context, from time.Time, most int) (samples []usage) {
	read := m.meter()
	for len(samples) < most && wait.Sleep(ctx, time.Until(from.Add(time.Duration(len(samples))*time.Second))) == nil {
		samples = append(samples, read())
	}
	return samples
}

func (m *machine) sampleUsage(ctx context.Context, r *record) error {
	if len(m.nodes) > 0 {
		r.Usage = m.sampleSeconds(ctx, m.time(0), int(m.duration/time.Second)+1)
	}
	return ctx.Err()
}

// stepRecord is what one machine did in a step other than play.
type stepRecord struct {
	Host    string
	Took    time.Duration // Its own part, from the common start.
	Error   string
	Usage   []usage           // At each second, until the last machine had finished.
	Metrics map[string]series // By node, at the start and at the end.

	SentMBps, WrittenMBps float64 // In the step hardware.
}

func stepSuffix(step string) string { return "." + step + ".step.json" }

func (m *machine) writeStep(r stepRecord) error {
	return writeJSON(filepath.Join(m.outDir, m.host+stepSuffix(m.step)), r)
}

// measureTogether begins work on all machines at once, and records each one's usage until the last has finished.
func (m *machine) measureTogether(ctx context.Context, work func(*stepRecord) error) error {
	r, sampled := stepRecord{Host: m.host, Metrics: map[string]series{}}, make(chan []usage, 1)
	sampling, stop := context.WithCancel(ctx)
	defer stop()
	began := false
	m.scrape(0, r.Metrics)
	err := m.agreeOnStart(ctx, 0, func(arrived roll) error {
		began = true
		go func() { sampled <- m.sampleSeconds(sampling, arrived.Start, int(readyPatience/time.Second)) }()
		defer func() { r.Took = time.Since(arrived.Start) }()
		return errors.Join(wait.Sleep(ctx, time.Until(arrived.Start)), work(&r))
	})
	if stop(); began {
		r.Usage = <-sampled
	}
	if m.scrape(1, r.Metrics); err != nil {
		r.Error = err.Error()
	}
	return errors.Join(err, m.writeStep(r), wait.Sleep(ctx, time.Until(m.start))) // Until then the checker answers the others.
}
