package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/internal/tools/bench"
	"strake/internal/wait"
)

const (
	maxLateStart      = time.Second
	readinessInterval = 2 * time.Second

	// A generator may have this many seconds of its requests in flight, so that a stuck range delays no other.
	secondsInFlight = 10

	// The depots begin as the balancer would leave a cluster that had long had this load. A run is too short for it to get there.
	requestsPerOwner, rangesPerOwner, leastOwners = 2000, 4, 4
)

// load is when one of several generators sends its requests.
func (m *machine) load(shard, shards int) bench.Options {
	clients := secondsInFlight * m.rate / shards
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil { // Each client has a connection, and others are idle.
		clients = int(min(uint64(clients), uint64(files.Cur)/2))
	}
	return bench.Options{
		Seed: m.seed, Shard: shard, Shards: shards, Rates: []int{m.rate}, Clients: clients, Connections: min(clients*9/10, 2*m.rate/shards), AttemptTimeout: m.attemptTimeout,
		Progress: os.Stderr, Ramp: m.ramp, Warmup: m.warmup, Duration: m.duration,
	}
}

// depotsLoad is one generator's share of the main job.
func (m *machine) depotsLoad(shard int) bench.Options {
	o := m.load(shard, m.generators())
	o.Workload, o.Shape = "depots", bench.Shape{Depots: m.depots}
	if m.surgeAt > 0 {
		o.Surge = bench.Surge{Target: "depot", At: m.surgeAt}
	}
	return o
}

// fillLoad is this machine's share of the blobs that give a lost rack something to repair. All machines write them, to have many links.
func (m *machine) fillLoad() bench.Options {
	hosts := allHosts(m.client.Cluster, m.hosts)
	return bench.Options{
		Workload: "blobs", Seed: m.seed, Shard: slices.Index(hosts, m.host), Shards: len(hosts), AttemptTimeout: 30 * time.Second, Progress: os.Stderr,
		Shape: bench.Shape{Bytes: 1 << 20, Objects: m.fillMiB * len(m.client.Cluster.With(admin.Extent)) / stream.Replicas},
	}
}

func (m *machine) servers() int { return len(m.client.Cluster.With(admin.Partition)) }

func (m *machine) splitDepots(ctx context.Context) error {
	o := m.depotsLoad(0)
	o.Owners = min(m.servers(), cmp.Or(m.owners, max(leastOwners, m.rate/requestsPerOwner)))
	return m.split(ctx, o, rangesPerOwner*o.Owners)
}

func (m *machine) splitBlobs(ctx context.Context) error {
	o := m.fillLoad()
	return m.split(ctx, o, max(m.servers(), 2*o.Shards))
}

func (m *machine) split(ctx context.Context, o bench.Options, ranges int) error {
	if !m.isChecker() {
		return nil
	}
	o.Shard, o.Ranges = 0, ranges
	return m.runOnce(ctx, bench.Create, o)
}

func (m *machine) fill(ctx context.Context) error {
	return m.measureTogether(ctx, func(*stepRecord) error { return m.runOnce(ctx, bench.Prepare, m.fillLoad()) })
}

func (m *machine) runOnce(ctx context.Context, act func(context.Context, bench.Options) (*bench.Generator, error), o bench.Options) error {
	if err := o.AimAt(m.client); err != nil {
		return err
	}
	g, err := act(ctx, o)
	if err == nil {
		g.Close()
	}
	return err
}

// prepareLoad writes this machine's share of the data, if it is one of the generators that the roll call chose.
func (m *machine) prepareLoad(ctx context.Context, present roll) (part, error) {
	chosen, err := present.fittest(m.hosts.Generators, m.generators())
	o := m.depotsLoad(slices.Index(chosen, m.host))
	if o.Shard < 0 {
		return nil, err
	}
	if err := o.AimAt(m.client); err != nil {
		return nil, err
	}
	g, offer, err := m.prepareToOffer(ctx, o)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, r *record) error {
		checking, stop := context.WithCancel(ctx)
		defer stop()
		go m.checkReadiness(checking, g)
		return offer(ctx, r)
	}, nil
}

// checkReadiness does what the load balancer before a cluster does.
func (m *machine) checkReadiness(ctx context.Context, g *bench.Generator) {
	frontends := m.client.Cluster.With(admin.Frontend)
	_ = m.onAdminPorts(frontends, func(n admin.Node, get func(string, time.Duration) []byte) error { // AimAt has read the same certificates.
		number := slices.IndexFunc(frontends, func(other admin.Node) bool { return other.ID == n.ID })
		for pause := rand.N(readinessInterval); wait.Sleep(ctx, pause) == nil; pause = readinessInterval {
			g.SetReady(number, get("/readyz", readinessInterval) != nil)
		}
		return nil
	})
}

func (m *machine) prepareToOffer(ctx context.Context, o bench.Options) (*bench.Generator, part, error) {
	o.TuneProcess(0)
	o.ServerUsage = nil // Each machine records its own.
	g, err := bench.Prepare(ctx, o)
	if err != nil {
		return nil, nil, err
	}
	return g, func(ctx context.Context, r *record) error {
		defer g.Close()
		if err := wait.Sleep(ctx, time.Until(m.start)); err != nil {
			return err
		}
		stage := g.Measure(bench.Plan{Rate: m.rate, Clients: o.Clients, Ramp: o.Ramp, Warmup: o.Warmup, Duration: o.Duration})
		r.Load = g.Report(stage)
		if late := stage.Started.Sub(m.time(0)); late > maxLateStart {
			return fmt.Errorf("the load began %v late", late)
		}
		return ctx.Err()
	}, nil
}
