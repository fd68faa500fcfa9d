package main

import (
	"context"
	"net"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/traffic"
	"strake/internal/wait"
)

const (
	traceOver  = 100 * time.Millisecond
	tracePause = 250 * time.Millisecond
	maxTraces  = 50 // For each machine and phase.

	// traceLingers is how long the front-ends are watched after the load, for its last requests.
	traceLingers = 2 * time.Second

	// One front-end in so many has all its requests traced, which shows the stages of the typical one too.
	sampledFrontends = 5
	samplePause      = 100 * time.Millisecond
)

// watch gives this machine's front-ends' requests, with their phases, but for the checkers', many of which have long work to do.
// A front-end that has been stopped does not answer, which is no error.
func (m *machine) watch(ctx context.Context, frontends []admin.Node, slowerThan, pause time.Duration, note func(phase string, traced traffic.Record)) error {
	if len(frontends) == 0 {
		return nil
	}
	if err := m.sleepUntil(ctx, -time.Second); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, m.time(m.duration+traceLingers))
	defer cancel()
	poll := admin.NewFrontends(m.client.Endpoint, m.client.Cluster.Nodes, frontends).Watch(traffic.Filter{SlowerThan: slowerThan})
	checker, _ := net.LookupHost(m.hosts.Checker) // Without it, theirs are kept too.
	phases := m.phases()
	for range wait.Beats(ctx, pause) {
		records, _ := poll(ctx)
		for _, traced := range records {
			at := traced.Time.Time().Sub(m.time(0))
			i := slices.IndexFunc(phases, func(p phase) bool { return p.has(at) })
			if i >= 0 && (slices.Contains(m.hosts.Generators, m.hosts.Checker) || !slices.Contains(checker, traced.Client)) {
				note(phases[i].name, traced)
			}
		}
	}
	return nil
}

// trace keeps the slowest requests of each phase.
func (m *machine) trace(ctx context.Context, r *record) error {
	r.Traces = map[string][]traffic.Record{}
	return m.watch(ctx, where(m.nodes, func(n admin.Node) bool { return n.Has(admin.Frontend) }), traceOver, tracePause, func(phase string, traced traffic.Record) {
		r.Traces[phase] = traffic.Slowest(append(r.Traces[phase], traced), maxTraces)
	})
}

// sampleStages adds up the stages of all requests at some of the front-ends.
func (m *machine) sampleStages(ctx context.Context, r *record) error {
	var sampled []admin.Node
	for i, n := range m.client.Cluster.With(admin.Frontend) {
		if i%sampledFrontends == 0 && hostOf(n) == m.host {
			sampled = append(sampled, n)
		}
	}
	r.Stages = map[string]stageProfile{}
	for _, p := range m.phases() {
		r.Stages[p.name] = stageProfile{}
	}
	return m.watch(ctx, sampled, 0, samplePause, func(phase string, traced traffic.Record) {
		r.Stages[phase].add(bandOf(traced.Millis), band{1, traced.StageMillis})
	})
}
