//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/wait"
)

const (
	warmup = 3 * time.Second
	// calmSeconds are timed before the trouble begins, and give the latency that must come back.
	calmSeconds = 6
	recoveredAt = 1.5 // Times the calm p99.

	otherRanges    = 4
	overloadFactor = 10
	maxClients     = 4096 // As in an open loop.

	objectsPerRange = 10

	importBatchBytes = 256 << 10

	// fiveNodes is a cluster on one machine, with nothing in its way.
	fiveNodes = "nodes=5,per-machine=1,link=0,cores=0,round-trip=0s"

	// largeRows fill links long before processors.
	largeRows = "nodes=15,link=4,cores=0,workload=rows,objects=80,bytes=30000,reads=0"
)

// clientsPerNode has the closed loops that find a cluster's capacity. Few clients may not fill a cluster, and many may harm it.
var clientsPerNode = []int{8, 64}

// The names of the loads' data.
const (
	otherData = iota + 1
	hotData
	overloadData
	capacityData // And the next, for each closed loop.
)

// scenario is a kind of trouble, and the targets that it is judged by.
type scenario struct {
	name, about string
	shape       string // Settings that replace the drawn ones, and the user's.
	faults      string
	linksFirst  bool // The links are narrow from the start, so that the nodes measure no other rate.
	play        func(context.Context, *run) error
	targets     []target
}

var surgeTargets = []target{{gap, 5, 2}, {p99Back, 10, 4}, {othersP99, 2, 1.25}, {failovers, 0, 0}}
var fullLinkTargets = []target{{gap, 10, 5}}

var scenarios = []scenario{
	{name: "calm", about: "a light load and no trouble", play: troubled(nil), targets: []target{{failovers, 0, 0}}},
	{name: "surge", about: "one fresh range is suddenly offered the shape's load", play: troubled(surge), targets: surgeTargets},
	{name: "import", about: "128 clients insert batches of rows into one fresh range", shape: "workload=rows", play: troubled(bulkImport), targets: surgeTargets},
	{name: "overload", about: "the whole cluster is offered ten times its capacity", play: overload, targets: []target{{goodput, 80, 95}, {failovers, 0, 0}}},
	{name: "wander", about: "the surge moves to new keys every 3 s", play: wander, targets: []target{{rangesPerNode, 5, 4}, {failovers, 0, 0}}},
	{name: "sick", about: "an owner's link becomes twenty times slower", faults: "narrow:owner@0s", play: troubled(nil), targets: []target{{relief, 8, 3}}},
	{name: "kill", about: "an owner is killed, among five nodes", shape: fiveNodes, faults: "kill:owner@0s", play: troubled(nil), targets: []target{{gap, 0.3, 0.15}}},
	{name: "stall", about: "an owner is stopped, among five nodes", shape: fiveNodes, faults: "stall:owner@0s", play: troubled(nil), targets: []target{{gap, 1.25, 0.5}}},
	{name: "together", about: "a surge, a stalled owner and a lost rack, with strake chaos checking", faults: "stall:owner@5s,lose:r2@10s", play: checked(troubled(surge)), targets: []target{{gap, 10, 5}}},
	{name: "busy", about: "a rack is lost while a surge nearly fills all links", shape: largeRows + ",load=4", linksFirst: true, faults: "lose:r3@10s", play: troubled(surge), targets: fullLinkTargets},
	{name: "narrowed", about: "an owner's link narrows as its surge is split", shape: largeRows + ",load=2", linksFirst: true, faults: "narrow:owner@200ms", play: troubled(surge), targets: fullLinkTargets},
	{name: "throttled", about: "a busy owner's link narrows to 10 Mbit/s", shape: "nodes=10,link=25,cores=0,workload=rows,bytes=16000,reads=0.5", faults: "narrow:owner@0s", play: troubled(nil), targets: fullLinkTargets},
}

// trouble adds load to the range that steady uses, from onset.
type trouble func(ctx context.Context, r *run, steady load, onset time.Time) error

func surge(_ context.Context, r *run, steady load, onset time.Time) error {
	l := steady
	l.name, l.shard, l.rate = "surge", 0, max(1, l.shape.surgeRate()-steady.rate)
	l.start, l.warmup, l.duration = onset, 0, r.duration
	_, err := r.generate(l)
	return err
}

// bulkImport is the phase in which a generator writes its data, so it has no latencies of its own.
// It brings at least as many rows as a surge would send in half of the run.
func bulkImport(ctx context.Context, r *run, steady load, onset time.Time) error {
	l := steady
	l.name, l.shard, l.rate = "import", 0, 1
	l.rowsEach = max(importBatchBytes/l.shape.Bytes, l.shape.surgeRate()*r.seconds()/2/l.shape.Objects)
	l.start, l.warmup, l.duration = time.Time{}, 0, time.Second
	if err := wait.Sleep(ctx, time.Until(onset)); err != nil {
		return err
	}
	_, err := r.generate(l)
	return err
}

// troubled keeps a steady load on one fresh range, and another on some other ranges. After calmSeconds
// it adds the trouble, if there is any, and the run's faults.
func troubled(add trouble) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		c := r.cluster
		start := r.nextStart()
		onset := start.Add(warmup + calmSeconds*time.Second)
		steady := load{
			name: "steady", data: hotData, shard: 1, shards: 2, shape: c.shape, rate: c.shape.steadyRate(),
			start: start, warmup: warmup, duration: calmSeconds*time.Second + r.duration,
		}
		others := steady
		others.name, others.data, others.shard, others.shards, others.ranges = "others", otherData, 0, 1, otherRanges
		others.shape.Workload, others.shape.Bytes, others.shape.Reads = "rows", 1024, 0.5
		others.rate = max(1, min(maxRate/8, otherRanges*others.shape.steadyRate()/2))

		// The balancer waits, so that it undoes none of this, and added load meets one range.
		resume := start
		if add != nil {
			resume = onset.Add(-time.Second / 2)
		}
		if err := c.operate(ctx, nil, "balancer", "off"); err != nil {
			return err
		}
		if err := r.prepare(ctx, others, steady); err != nil {
			return err
		}
		if err := c.isolate(ctx, steady); err != nil {
			return err
		}
		stages, err := r.measure(ctx, start, onset.Add(r.duration), func(ctx context.Context) (err error) {
			var acts errgroup.Group
			if add != nil {
				acts.Go(func() error { return add(ctx, r, steady, onset) })
			}
			_ = wait.Sleep(ctx, time.Until(resume)) // The next command fails too if ctx has ended.
			if err := errors.Join(c.operate(ctx, nil, "balancer", "on"), acts.Wait()); err != nil {
				return err
			}
			r.Injuries, err = c.inject(ctx, r.faults, onset, steady.middleKey())
			return err
		})
		if err != nil {
			return err
		}
		hot, rest := stages["steady"].waits(), stages["others"].waits()
		during := hot[calmSeconds:]
		if s := stages["surge"]; s != nil {
			during = during.plus(s.waits())
		}
		if s := stages["import"]; s != nil {
			r.Figures[importTime] = s.Started.Sub(onset).Seconds()
		}
		r.measureLatency(hot[:calmSeconds], during, rest[:calmSeconds], rest[calmSeconds:])
		r.measureRelief()
		return nil
	}
}

// isolate gives a load's keys a range that holds nothing else, on a node that serves no other if there is one.
func (c *cluster) isolate(ctx context.Context, l load) error {
	for _, key := range [][]string{l.key("0"), l.key("z")} {
		edge, err := c.locate(ctx, key...)
		if err != nil {
			return err
		}
		if err := c.operate(ctx, nil, "range", "split", edge.Range.String(), "--at", edge.Key); err != nil {
			return err
		}
	}
	hot, err := c.locate(ctx, l.middleKey()...)
	if err != nil {
		return err
	}
	owners, err := c.owners(ctx)
	if err != nil {
		return err
	}
	idle := slices.IndexFunc(c.nodes, func(n *node) bool { return !n.isCoordinator() && !slices.Contains(owners, n.ID) })
	if idle < 0 {
		return nil
	}
	return c.operate(ctx, nil, "range", "move", hot.Range.String(), "--to", c.nodes[idle].ID)
}

// overload finds the cluster's capacity with closed loops, and then offers a multiple of it. Each load
// has a range on every node.
func overload(ctx context.Context, r *run) error {
	c := r.cluster
	offer := func(l load, faults []fault) (served float64, err error) {
		l.shape, l.ranges, l.start = c.shape, c.shape.Nodes, r.nextStart()
		l.shape.Objects = max(c.shape.Objects, objectsPerRange*l.ranges)
		if err := r.prepare(ctx, l); err != nil {
			return 0, err
		}
		stages, err := r.measure(ctx, l.start, l.start.Add(l.warmup+l.duration), func(ctx context.Context) (err error) {
			r.Injuries, err = c.inject(ctx, faults, l.start, l.middleKey())
			return err
		})
		if err != nil {
			return 0, err
		}
		return stages[l.name].Summary.Rate, nil
	}
	var full float64
	for i, clients := range clientsPerNode {
		served, err := offer(load{
			name: fmt.Sprint("capacity", clients), data: capacityData + uint32(i),
			clients: min(maxClients, clients*c.shape.Nodes), warmup: warmup, duration: calmSeconds * time.Second,
		}, nil)
		if err != nil {
			return err
		}
		full = max(full, served)
	}
	if full < 1 {
		return errors.New("the cluster served next to nothing while its capacity was being measured")
	}
	served, err := offer(load{name: "overload", data: overloadData, rate: int(overloadFactor * full), duration: r.duration}, r.faults)
	full = max(full, served)
	r.Figures[capacity], r.Figures[goodput] = full, 100*served/full
	return err
}

func findScenario(name string) (scenario, error) {
	all := slices.Concat(scenarios, storageScenarios)
	i := slices.IndexFunc(all, func(s scenario) bool { return s.name == name })
	if i < 0 {
		return scenario{}, fmt.Errorf("there is no scenario %q; -list names them", name)
	}
	return all[i], nil
}
