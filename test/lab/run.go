//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/wait"
	"strake/test/lab/network"
	"strake/test/lab/quota"
	"strake/test/rangelog"
)

const (
	// The limits stay for this long after the loads end, unless every request has been answered. It is longer
	// than any gap that meets a target. Lifting them then lets a cluster that has collapsed finish sooner.
	drainTime = 11 * time.Second

	// A run is void if a load began this much later than planned, or if more than this share of packets was late.
	maxLateStart   = 500 * time.Millisecond
	maxLatePackets = 0.05
)

// plan is one scenario on one shape, with one build.
type plan struct {
	binary   string
	scenario scenario
	seed     uint64
	shape    shape
	faults   []fault
	duration time.Duration // Of the trouble, in whole seconds.

	parentDir, keepIn string
}

func (p plan) seconds() int { return int(p.duration / time.Second) }

// run is a plan that is being carried out.
type run struct {
	plan
	*result
	cluster    *cluster
	generators []*generator // Those whose reports have not been collected.

	// These are as of the moment when the limits were last lifted.
	events []rangelog.Event
	owners []string
}

// carryOut leaves nothing behind, even if ctx ends first.
func (p plan) carryOut(ctx context.Context) (_ *result, err error) {
	quotas, err := quota.Find(quota.Mount)
	if err != nil && p.shape.Cores > 0 { // Links alone need no control groups.
		return nil, err
	}
	w, err := newWorkspace(p.parentDir, quotas)
	if err != nil {
		return nil, err
	}
	r := &run{plan: p, result: newResult(p), cluster: &cluster{binary: p.binary, shape: p.shape, workspace: w}}
	defer func() { err = errors.Join(err, r.cluster.close(p.keepIn)) }()
	began := time.Now()
	if err := r.cluster.start(ctx); err != nil {
		return nil, fmt.Errorf("starting the cluster: %w", err)
	}
	r.Figures[startup] = time.Since(began).Seconds()
	if p.scenario.linksFirst {
		if err := r.cluster.limit(); err != nil {
			return nil, err
		}
	}
	if err := p.scenario.play(ctx, r); err != nil {
		return nil, err
	}
	r.judge(p.scenario.targets, len(p.faults) > 0)
	return r.result, nil
}

// nextStart leaves time for generators to write their data.
func (r *run) nextStart() time.Time {
	return time.Now().Add(6*time.Second + time.Duration(r.shape.Nodes)*50*time.Millisecond).Truncate(time.Second)
}

func (r *run) generate(l load) (*generator, error) {
	g, err := r.cluster.generate(l)
	if err == nil {
		r.generators = append(r.generators, g)
	}
	return g, err
}

// prepare starts a generator for each load in turn, and waits until it has written its data.
func (r *run) prepare(ctx context.Context, loads ...load) error {
	for _, l := range loads {
		g, err := r.generate(l)
		if err != nil {
			return err
		}
		if err := g.awaitData(ctx); err != nil {
			return err
		}
	}
	return nil
}

// measure applies the nodes' limits from start until end, and then until the generators have drained. It calls
// act at once, which may add generators. It records what the cluster, the switch and the host did, and returns
// each generator's report by its load's name.
func (r *run) measure(ctx context.Context, start, end time.Time, act func(context.Context) error) (map[string]*stage, error) {
	if err := r.underLimits(ctx, start, end, act); err != nil {
		return nil, err
	}
	if err := r.drain(ctx, start, end); err != nil {
		return nil, err
	}
	return r.collect(ctx)
}

func (r *run) underLimits(ctx context.Context, start, end time.Time, act func(context.Context) error) error {
	c := r.cluster
	var before network.Counts
	var host hostLoad
	group, groupCtx := errgroup.WithContext(ctx)
	if late := time.Since(start); late > maxLateStart {
		r.Void = append(r.Void, fmt.Sprintf("preparing the run took until %.1f s after its start", late.Seconds()))
	}
	group.Go(func() error { return act(groupCtx) })
	group.Go(func() (err error) {
		if err := wait.Sleep(groupCtx, time.Until(start)-time.Second/2); err != nil {
			return err
		}
		if err := c.limit(); err != nil {
			return err
		}
		before = c.network.Counts()
		timed, cancel := context.WithDeadline(groupCtx, end)
		defer cancel()
		var links errgroup.Group
		links.Go(func() error { return c.recordUsage(timed) })
		host, err = watchHost(timed)
		return errors.Join(err, links.Wait())
	})
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	r.noteConditions(host, c.network.Counts().Since(before))
	return nil
}

// drain waits for the requests that are still in flight, notes the state of the cluster, and lifts the limits.
func (r *run) drain(ctx context.Context, start, end time.Time) error {
	c := r.cluster
	draining, cancel := context.WithDeadline(ctx, end.Add(drainTime))
	defer cancel()
	for _, g := range r.generators {
		select {
		case <-g.process.ended:
		case <-draining.Done():
			r.Undrained = r.Undrained || !g.process.hasEnded()
		}
	}
	var err error
	r.events, err = c.events(start)
	if err != nil {
		return err
	}
	for _, e := range r.events {
		r.Events[e.Kind]++
	}
	r.noteCrashes()
	if err := c.unlimit(); err != nil {
		return err
	}
	r.owners, err = c.owners(ctx)
	r.Figures[ranges] = float64(len(r.owners))
	return err
}

// noteCrashes lists the nodes that ended without being killed by a fault.
func (r *run) noteCrashes() {
	for _, n := range r.cluster.nodes {
		killed := slices.ContainsFunc(r.Injuries, func(i injury) bool {
			return (i.Kind == "kill" || i.Kind == "lose") && slices.Contains(i.Nodes, n.ID)
		})
		if n.process.hasEnded() && !killed {
			log, _ := os.ReadFile(r.cluster.logFile(n.ID)) // Only for the message.
			r.Defects = append(r.Defects, fmt.Sprintf("%s ended by itself (%v): %s", n.ID, n.process.err, log[max(0, len(log)-300):]))
		}
	}
}

// collect waits for the generators' reports, and notes their wrong answers and failures.
func (r *run) collect(ctx context.Context) (map[string]*stage, error) {
	stages := map[string]*stage{}
	for _, g := range r.generators {
		s, err := g.report(ctx)
		if err != nil {
			return nil, err
		}
		if late := s.Started.Sub(g.start.Add(g.warmup)); !g.start.IsZero() && late > maxLateStart {
			r.Void = append(r.Void, fmt.Sprintf("the %s load began %.1f s late", g.name, late.Seconds()))
		}
		if s.Wrong > 0 {
			r.Defects = append(r.Defects, fmt.Sprintf("the %s load got %d wrong answers: %q", g.name, s.Wrong, s.Examples))
		}
		r.Figures[failed] += float64(s.Failed)
		stages[g.name] = s
	}
	r.generators = nil
	return stages, nil
}

// measureRelief times how long the first fault's one victim kept any range.
func (r *run) measureRelief() {
	if len(r.Injuries) == 0 || len(r.Injuries[0].Nodes) != 1 {
		return
	}
	victim := r.Injuries[0].Nodes[0]
	if at, ok := lastDeparture(r.events, victim); ok && at.After(r.Injuries[0].At) && !slices.Contains(r.owners, victim) {
		r.Figures[relief] = at.Sub(r.Injuries[0].At).Seconds()
	}
}
