package simulation

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/disk/disktest"
	"strake/internal/health"
	"strake/internal/partition/server"
	"strake/internal/partition/server/maintenance"
	"strake/internal/rpc"
	"strake/internal/stream/client"
	"strake/internal/stream/extent"
	"strake/internal/stream/window"
)

// The journal is small and short-lived, so that a run spills, retains and recycles it.
var journalLimits = extent.Limits{
	MinSegmentBytes: 64 << 10, MaxSegmentBytes: 256 << 10, JournalBytes: 2 << 20, JournalAge: 5 * time.Second, ReserveBytes: 256 << 10,
	RetainedShare: 0.02,
}

// Under the simulation's light load, servers leave even small values in the log.
var valueLimits = maintenance.ValueLimits{BusyBytesPerSecond: 64, HeldBytes: 8 << 20, MinValueBytes: 16, MinLogShare: 0.01}

const diskBytes = 1 << 30

// node is a storage machine: an extent node and a partition server in one process.
type node struct {
	host
	c      *cluster
	member rpc.Node
	disks  []*disktest.Memory // In the order of its configuration.
	disk   *disktest.Memory   // The one of those that faults strike.
	hard   *disktest.Memory   // The one of them that is a hard disk, or nil.
	backup disktest.Image     // What it comes back with as an old disk.

	bootedAt  time.Time
	process   *process // Nil while it is down.
	destroyed bool

	faultyEncoder atomic.Bool
}

func (n *node) linkTraffic() func() int64 {
	var in, out int
	at := time.Now()
	return func() int64 {
		earlierIn, earlierOut, seconds := in, out, time.Since(at).Seconds()
		in, out = n.c.network.Carried(n.addr)
		at = time.Now()
		return int64(float64(max(in-earlierIn, out-earlierOut, 0)) / max(seconds, 0.1))
	}
}

type process struct {
	bootedAt time.Time // Of its machine.
	endpoint *rpc.Endpoint
	files    []disk.FS // Of each disk.
	stop     context.CancelFunc
	exited   atomic.Bool // It could not start.
	extents  atomic.Pointer[extent.Node]
	server   atomic.Pointer[server.Server]
	streams  *client.Client
}

func (p *process) uptime() (string, time.Duration) {
	return p.bootedAt.String(), time.Since(p.bootedAt)
}

func (c *cluster) newNode(member rpc.Node, seed uint64) *node {
	n := &node{host: host{addr: member.Addr, clockSkew: new(atomic.Int64)}, c: c, member: member, bootedAt: time.Now()}
	for i := range uint64(1 + c.MoreDisks) {
		n.disks = append(n.disks, disktest.NewMemory(seed+i<<32))
		n.disks[i].SetCapacity(diskBytes)
		n.disks[i].SetLatency(c.Latency)
	}
	if c.HardDisks {
		n.hard = disktest.NewMemory(^seed)
		n.hard.SetCapacity(diskBytes)
		n.hard.SetLatency(8 * time.Millisecond)
		n.disks = append(n.disks, n.hard)
	}
	n.disk = n.disks[seed%uint64(len(n.disks))]
	c.hostsMu.Lock()
	c.hosts[n.addr] = &n.host
	c.hostsMu.Unlock()
	n.mendDisk()
	return n
}

func (n *node) mendDisk() {
	n.disk.FailSyncs(false)
	n.disk.LoseWrites(0)
	n.disk.MisdirectWrites(0)
	n.disk.SetCapacity(diskBytes)
	n.disk.SetLatency(n.c.Latency)
}

// start does nothing if the node runs already, or never will again.
func (n *node) start() {
	if n.process != nil || n.destroyed {
		return
	}
	ctx, stop := context.WithCancel(n.c.ctx)
	n.process = &process{bootedAt: n.bootedAt, endpoint: n.c.listen(ctx, n.addr), stop: stop}
	var disks []extent.Disk
	for i, d := range n.disks {
		n.process.files = append(n.process.files, must(d.Mount()))
		disks = append(disks, extent.Disk{Name: strconv.Itoa(i), FS: n.process.files[i], Hard: d == n.hard})
	}
	go n.run(ctx, n.process, disks)
}

func (n *node) run(ctx context.Context, p *process, disks []extent.Disk) {
	log, leader := n.c.log.With("node", n.addr), coordinator.NewLeader(p.endpoint, coordinatorAddrs)
	limits, values := journalLimits, valueLimits
	if n.c.FullJournals {
		limits, values = extent.Limits{}, maintenance.ValueLimits{}
	}
	background := window.New(p.endpoint)
	extents, err := extent.Open(extent.Config{Self: n.member, Disks: disks, Endpoint: p.endpoint, Leader: leader, Window: background, Log: log, LogCacheBytes: 256 << 10, OnEncoded: n.onEncoded, Limits: limits})
	if err != nil {
		log.Error("the process exits", "error", err)
		p.exited.Store(true)
		p.stop()
		return
	}
	monitor := health.NewMonitor(health.Config{Self: n.member, Endpoint: p.endpoint, Leader: leader, LinkTraffic: n.linkTraffic()})
	go monitor.Run(ctx)
	p.streams = client.New(client.Config{Self: n.member, Endpoint: p.endpoint, Leader: leader, Health: monitor, Window: background, Log: log})
	ranges := server.New(server.Config{
		Admission: admission.New(), Self: n.member, Endpoint: p.endpoint, Format: p.endpoint.Format(), Leader: leader, Streams: p.streams, Application: n.c.application(),
		Health: monitor, MemoryBytes: n.c.MemoryBytes, Values: values, WallClock: n.wallClock, Uptime: p.uptime, Log: log,
		DetachOneIn: 8, Synchronised: func() bool { return n.clockSkew.Load() == 0 },
	})
	p.extents.Store(extents)
	p.server.Store(ranges)
	go p.streams.Run(ctx)
	go ranges.Run(ctx)
	if err := extents.Run(ctx); err != nil {
		n.c.violation("nodes run", "%s: %v", n.addr, err)
	}
}

// kill ends the process. What it had not synced stays in the page cache.
func (n *node) kill() {
	if p := n.process; p != nil {
		n.tally()
		p.endpoint.Close()
		for _, files := range p.files {
			_ = files.Close() // Not even a last write on the way out.
		}
		p.stop()
		n.process = nil
	}
}

// tally adds the work of the present process to the cluster's counts.
func (n *node) tally() {
	if s := n.process.server.Load(); s != nil {
		stats := s.Stats()
		n.c.count("checkpoints", int(stats.Checkpoints))
		n.c.count("compactions", int(stats.Compactions))
		n.c.count("collections", int(stats.Collections))
		n.c.count("KiB of log pointed into at a kill", int(stats.RetainedLogBytes>>10))
		n.c.count("KiB of journal retained at a kill", int(n.process.extents.Load().Stats().RetainedBytes>>10))
		n.c.count("log switches", int(n.process.streams.Stats().LogSwitches))
		n.c.count("decoded reads", int(n.process.streams.Stats().DecodedReads))
		n.c.count("hedged appends", int(n.process.streams.Stats().HedgedAppends))
		n.c.count("KiB repaired", int(n.process.extents.Load().Stats().CopiedBytes>>10))
	}
}

// cutPower also loses what the node had sent but was yet to arrive.
func (n *node) cutPower() {
	n.kill()
	n.bootedAt = time.Now()
	for _, d := range n.disks {
		d.Crash()
	}
	n.c.network.Reset(func(from, _ string) bool { return from == n.addr })
}

func (n *node) replaceDisk(image disktest.Image) {
	n.kill()
	n.disk.Restore(image)
}

// swapDisk takes the disk out of a running node, and puts one with that image in its place.
func (n *node) swapDisk(image disktest.Image) {
	p, at := n.process, slices.Index(n.disks, n.disk)
	if p == nil || p.extents.Load() == nil || p.extents.Load().Release(strconv.Itoa(at)) != nil {
		return
	}
	n.disk.Restore(image)
	p.files[at] = must(n.disk.Mount())
	_ = p.extents.Load().Attach(extent.Disk{Name: strconv.Itoa(at), FS: p.files[at]}) // It then counts as failed.
}

func (n *node) destroy() {
	n.kill()
	for _, d := range n.disks {
		d.Restore(disktest.Image{})
	}
	n.destroyed = true
}

// ailing reports whether the node needs an operator to restart it.
func (n *node) ailing() bool {
	if n.process == nil {
		return true
	}
	extents := n.process.extents.Load()
	return n.process.exited.Load() || extents != nil && extents.Stats().Failed
}
