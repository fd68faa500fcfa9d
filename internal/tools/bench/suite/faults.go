package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/partition"
	"strake/internal/tools/bench"
	"strake/internal/wait"
)

const (
	// calmSeconds of each stage come before the fault. The last of them is left out
	// of the comparison, since its requests may be caught.
	calmSeconds = 6

	// failoverTime is left out of the figures for repair.
	failoverTime = 5 * time.Second

	// faultClients is room for the requests that pile up during a gap.
	faultClients = 12_000

	// A slow node runs for a tenth of the time, and one that is fail-slow for half.
	slowStop, slowRun         = 45 * time.Millisecond, 5 * time.Millisecond
	failSlowStop, failSlowRun = 60 * time.Millisecond, 60 * time.Millisecond
	slowSync                  = 100 * time.Millisecond
)

// A target picks victims, and may prepare them. A harm returns once it is done, or when ctx ends.
type (
	target func(*trial, *bench.Generator, *admin.Status) ([]admin.Node, error)
	harm   func(context.Context, *trial, []admin.Node) error
)

// injectable puts a relay into every connection, so the sections that need it cost more CPU.
const injectable = "--allow-faults"

var faultSections = []section{
	{"faults", "replica-dies", underFault(logReplica, kill)},
	{"faults", "replica-stalls", underFault(logReplica, stall)},
	{"faults", "replica-slow", underFault(logReplica, starve)},
	{"faults", "replica-limps", underFault(logReplica, slowDown)},
	{"faults", "replica-disk", underFault(logReplica, slowDisk, injectable)},
	{"faults", "owner-disk", underFault(busiestOwner, slowDisk, injectable)},
	{"faults", "owner-killed", underFault(ownerApart, kill)},
	{"faults", "owner-stopped", underFault(ownerApart, terminate)},
	{"faults", "owner-stalls", underFault(ownerApart, stall)},
	{"faults", "owner-cut-off", underFault(ownerApart, cutOff, injectable)},
	{"faults", "leader-killed", underFault(leader, kill)},
	{"faults", "leader-stalls", underFault(leader, stall)},
	{"faults", "rack-dies", rackDies},
	{"faults", "rack-stalls", underFault(withoutClients(leadersRack), stall)},
}

// rackDies lasts longer, since repair first waits to see if the nodes come back.
func rackDies(t *trial) error {
	t.faultDuration *= 3
	return underFault(leadersRack, kill)(t)
}

// takeAim warms a cluster up at the rate at which faults are measured, and then picks the victims.
func (t *trial) takeAim(aim target, upFlags []string) (g *bench.Generator, rate int, victims []admin.Node, err error) {
	if g, err = t.prepare(t.depotsMix(bench.Surge{}), upFlags...); err != nil {
		return nil, 0, nil, err
	}
	rate = t.peak * 2 / 3
	g.Measure(bench.Plan{Rate: rate, Duration: t.warmup})
	status, err := t.admin.Status(t.ctx)
	if err == nil {
		victims, err = aim(t, g, status)
	}
	return g, rate, victims, err
}

func underFault(aim target, hurt harm, upFlags ...string) func(*trial) error {
	return func(t *trial) error {
		g, rate, victims, err := t.takeAim(aim, upFlags)
		if err != nil {
			return err
		}
		var before bench.Counters
		var repair repairWatch
		plan := bench.Plan{Rate: rate, Clients: faultClients, Warmup: time.Second, Duration: calmSeconds*time.Second + t.faultDuration}
		stage := t.measureWhile(g, plan, func(ctx context.Context) error {
			struck := time.Now().Add(calmSeconds * time.Second)
			before = t.count(victims...)
			if err := wait.Sleep(ctx, time.Until(struck)); err != nil {
				return err
			} else if err := hurt(ctx, t, victims); err != nil {
				return err
			}
			return t.watch(ctx, func(status *admin.Status) { repair.observe(status, time.Since(struck)) })
		})
		t.keep(g, "", stage)
		counted := t.count(victims...).Since(before)
		calm, struck := stage.Between(0, calmSeconds-1), stage.Between(calmSeconds-1, len(stage.Seconds))
		t.say("%s at %d/s: gap %.0f ms (%.0f before), p99 %.1f (%.1f before), %d retries, %d failed, %.0f hedges, %.0f log switches%s%s",
			victims[0].ID, rate, struck.Gap, calm.Gap, struck.All.P99, calm.All.P99, stage.Retries, stage.Failed,
			counted["stream_hedged_appends"], counted["stream_log_switches"], repair.describe(stage), wholeRun(stage))
		return nil
	}
}

// wholeRun judges a stage that is long enough for the latency targets to apply, fault and all.
func wholeRun(stage *bench.Stage) string {
	if stage.Duration < time.Minute {
		return ""
	}
	return fmt.Sprintf("; over %d s, p99 %.1f%s", seconds(stage.Duration), stage.Summary.All.P99, cmp.Or(misses(stage.Summary), ", within the targets"))
}

// repairWatch finds the seconds after a fault in which every range was served and replicas were being copied.
type repairWatch struct {
	seconds     []int
	copiedBytes int64
	short       int64 // Extents, when last seen.
}

func (w *repairWatch) observe(status *admin.Status, sinceFault time.Duration) {
	w.short, w.copiedBytes = status.Extents.UnderReplicated, status.Streams.Repair.BytesCopied
	if sinceFault > failoverTime && status.Serving() && w.short > 0 && status.Streams.Repair.Copying > 0 {
		w.seconds = append(w.seconds, seconds(sinceFault))
	}
}

func (w *repairWatch) describe(stage *bench.Stage) string {
	if len(w.seconds) == 0 {
		return ""
	}
	var during bench.Stage
	for _, second := range w.seconds {
		if at := calmSeconds + second; at < len(stage.Seconds) {
			during.Seconds = append(during.Seconds, stage.Seconds[at])
		}
	}
	return fmt.Sprintf("; p99 %.1f in the %d s of repair, which copied %d MiB and left %d extents short",
		during.Between(0, len(during.Seconds)).All.P99, len(w.seconds), w.copiedBytes>>20, w.short)
}

func (t *trial) nodes(wanted func(admin.Node) bool) []admin.Node {
	return slices.DeleteFunc(slices.Clone(t.admin.Cluster.Nodes), func(n admin.Node) bool { return !wanted(n) })
}

func (t *trial) named(id string) ([]admin.Node, error) {
	n, ok := t.admin.Cluster.Node(id)
	if !ok {
		return nil, fmt.Errorf("there is no node %q to harm", id)
	}
	return []admin.Node{n}, nil
}

// logReplica picks the node that holds the logs of most of the others' traffic.
// It is left with no range and no client, so that only its replicas count.
func logReplica(t *trial, g *bench.Generator, status *admin.Status) ([]admin.Node, error) {
	traffic := map[string]float64{"": 0}
	for _, r := range status.Partitions.Ranges {
		location, err := partition.Locate.Call(t.ctx, t.admin.Leader, r.Bounds.Start)
		if err != nil {
			return nil, err
		}
		for _, id := range location.LogReplicas {
			if id != location.Range.Owner.ID {
				traffic[id] += r.RequestsPerSecond
			}
		}
	}
	victims, err := t.named(slices.MaxFunc(slices.Collect(maps.Keys(traffic)), func(a, b string) int { return cmp.Compare(traffic[a], traffic[b]) }))
	if err != nil {
		return nil, err
	}
	g.LeaveOut(victims[0].Blob)
	_, err = partition.Drain.Call(t.ctx, t.admin.Leader, partition.DrainRequest{Server: victims[0].ID})
	return victims, err
}

func busiestOwner(t *trial, _ *bench.Generator, status *admin.Status) ([]admin.Node, error) {
	return t.named(slices.MaxFunc(status.Nodes, func(a, b admin.NodeStatus) int { return cmp.Compare(a.RequestsPerSecond, b.RequestsPerSecond) }).ID)
}

// ownerApart is the busiest owner, with no client of its own.
func ownerApart(t *trial, g *bench.Generator, status *admin.Status) ([]admin.Node, error) {
	victims, err := busiestOwner(t, g, status)
	if err == nil {
		g.LeaveOut(victims[0].Blob)
	}
	return victims, err
}

// leader is the one coordinator that leads etcd and runs both managers.
func leader(t *trial, _ *bench.Generator, status *admin.Status) ([]admin.Node, error) {
	return t.named(status.Leaders.PartitionManager)
}

func leadersRack(t *trial, _ *bench.Generator, status *admin.Status) ([]admin.Node, error) {
	rack := status.Node(status.Leaders.PartitionManager).Rack
	if rack == "" {
		return t.named(status.Leaders.PartitionManager)
	}
	return t.nodes(func(n admin.Node) bool { return n.Rack == rack }), nil
}

// withoutClients keeps the generator away from the victims' front-ends, where it would wait for its own timeout.
func withoutClients(aim target) target {
	return func(t *trial, g *bench.Generator, status *admin.Status) ([]admin.Node, error) {
		victims, err := aim(t, g, status)
		for _, n := range victims {
			g.LeaveOut(n.Blob)
		}
		return victims, err
	}
}

func kill(_ context.Context, t *trial, victims []admin.Node) error {
	t.signal(syscall.SIGKILL, victims...)
	return nil
}

func terminate(_ context.Context, t *trial, victims []admin.Node) error {
	t.signal(syscall.SIGTERM, victims...)
	return nil
}

func stall(_ context.Context, t *trial, victims []admin.Node) error {
	t.signal(syscall.SIGSTOP, victims...)
	return nil
}

func starve(ctx context.Context, t *trial, victims []admin.Node) error {
	return stutter(ctx, t, victims, slowStop, slowRun)
}

func slowDown(ctx context.Context, t *trial, victims []admin.Node) error {
	return stutter(ctx, t, victims, failSlowStop, failSlowRun)
}

func stutter(ctx context.Context, t *trial, victims []admin.Node, stopped, running time.Duration) error {
	for ctx.Err() == nil {
		t.signal(syscall.SIGSTOP, victims...)
		time.Sleep(stopped)
		t.signal(syscall.SIGCONT, victims...)
		time.Sleep(running)
	}
	return nil
}

func slowDisk(_ context.Context, t *trial, victims []admin.Node) error {
	return t.inject(victims[0], fault.State{SyncDelay: slowSync})
}

// cutOff parts a node from all other nodes, but not from clients.
var cutOff = spoilLinks(func(int) fault.Link { return fault.Link{In: fault.AllPackets, Out: fault.AllPackets} })

func (t *trial) inject(n admin.Node, state fault.State) error {
	config, err := node.LoadConfig(filepath.Join(t.dir, n.ID, local.ConfigFile))
	if err != nil {
		return err
	}
	return fault.Set(config.FaultFile, state)
}
