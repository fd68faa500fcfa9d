package main

import (
	"context"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"strake/internal/admin"
	"strake/internal/host"
	"strake/internal/tools/bench"
	"strake/internal/traffic"
	"strake/internal/wait"
)

const (
	traceOver  = 100 * time.Millisecond
	tracePause = 250 * time.Millisecond
	maxTraces  = 50 // For each machine and phase.

	// traceLingers is how long the front-ends are watched after the load, for its last requests.
	traceLingers = 2 * time.Second
)

// usage is what a machine has consumed so far.
type usage struct {
	bench.Usage            // By its nodes.
	Ticks       host.Ticks // By all that runs there.
	Packets     int64      // The TCP segments that it has sent.
}

func (m *machine) sampleUsage(ctx context.Context, r *record) error {
	var pidFiles []string
	for _, n := range m.nodes {
		pidFiles = append(pidFiles, m.pidFile(n))
	}
	ofNodes := bench.LocalUsage(pidFiles)
	for at := time.Duration(0); at <= m.duration && len(m.nodes) > 0; at += time.Second {
		if err := m.sleepUntil(ctx, at); err != nil {
			return err
		}
		counters, _ := os.ReadFile("/proc/net/snmp") // Without it, no packets are counted.
		r.Usage = append(r.Usage, usage{ofNodes(), host.ReadTicks(), segmentsSent(string(counters))})
	}
	return nil
}

// segmentsSent reads /proc/net/snmp, where a line of names is followed by a line of values.
func segmentsSent(counters string) (sent int64) {
	column := -1
	for line := range strings.Lines(counters) {
		switch fields := strings.Fields(line); {
		case !strings.HasPrefix(line, "Tcp:"):
		case column < 0:
			column = slices.Index(fields, "OutSegs")
		case column < len(fields):
			sent, _ = strconv.ParseInt(fields[column], 10, 64)
		}
	}
	return sent
}

// trace keeps the slowest requests of each phase at this machine's front-ends, but for the checkers', many of which have long work to do.
// One that has been stopped does not answer, which is no error.
func (m *machine) trace(ctx context.Context, r *record) error {
	frontends := where(m.nodes, func(n admin.Node) bool { return n.Has(admin.Frontend) })
	if len(frontends) == 0 {
		return nil
	}
	if err := m.sleepUntil(ctx, -time.Second); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, m.time(m.duration+traceLingers))
	defer cancel()
	poll := admin.NewFrontends(m.client.Endpoint, m.client.Cluster.Nodes, frontends).Watch(traffic.Filter{SlowerThan: traceOver})
	checker, _ := net.LookupHost(m.hosts.Checker) // Without it, theirs are kept too.
	r.Traces = map[string][]traffic.Record{}
	for range wait.Beats(ctx, tracePause) {
		records, _ := poll(ctx)
		for _, traced := range records {
			at := traced.Time.Time().Sub(m.time(0))
			i := slices.IndexFunc(m.phases(), func(p phase) bool { return p.has(at) })
			if i >= 0 && (slices.Contains(m.hosts.Generators, m.hosts.Checker) || !slices.Contains(checker, traced.Client)) {
				name := m.phases()[i].name
				r.Traces[name] = traffic.Slowest(append(r.Traces[name], traced), maxTraces)
			}
		}
	}
	return nil
}
