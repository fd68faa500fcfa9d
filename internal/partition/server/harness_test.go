package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/internal/clock"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/disk/disktest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/stream/extent"
	streammanager "strake/internal/stream/manager"
)

const (
	coordinatorAddr = "coordinator"
	serverAddr      = "server"
	syncLatency     = 2 * time.Millisecond
)

var (
	quiet      = slog.New(slog.DiscardHandler)
	firstRange = partition.Range{ID: 1, Epoch: 1}
)

// bench is one server on a real stream layer, in virtual time. The test plays
// the partition manager.
type bench struct {
	*testing.T
	network *rpctest.Network
	server  *Server
	disks   []*disktest.Memory
	streams *streammanager.Manager
	newTerm func()

	registering    sync.Mutex
	calendarOffset atomic.Int64 // What heartbeats are answered with.

	noMirror bool

	// Virtual time is the monotonic clock of the server's machine.
	leads     map[string]*atomic.Int64 // By address: how far that machine's clocks are ahead of virtual time.
	suspended atomic.Int64             // What the server's machine has missed, by its kernel's count and by its wall clock.
	stepped   atomic.Int64             // What only its wall clock shows.
	endpoints map[string]*rpc.Endpoint
}

func trueTime() int64 { return time.Now().UnixNano() }

// withBench runs test beside a server whose wall clock is off by skew, and whose
// heartbeats are answered with clusterTime.
func withBench(t *testing.T, skew time.Duration, clusterTime func() int64, test func(*bench), adjust ...func(*Server)) {
	new(bench).run(t, skew, clusterTime, test, adjust...)
}

func (b *bench) run(t *testing.T, skew time.Duration, clusterTime func() int64, test func(*bench), adjust ...func(*Server)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Timers that outlive their connections run out.
		defer stop()
		b.T, b.network, b.leads = t, rpctest.NewNetwork(), map[string]*atomic.Int64{}
		b.endpoints = map[string]*rpc.Endpoint{}
		b.startCoordinator(ctx, clusterTime)
		for _, rack := range []string{"a", "b", "c"} {
			b.startExtentNode(ctx, rpc.Node{ID: rack, Rack: rack, Addr: rack})
		}
		b.startServer(ctx, skew, adjust...)
		time.Sleep(time.Second) // They all report.
		test(b)
	})
}

func (b *bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bench) listen(ctx context.Context, addr string) *rpc.Endpoint {
	endpoint := b.network.Endpoint(b, addr)
	context.AfterFunc(ctx, endpoint.Close)
	started, lead := time.Now(), new(atomic.Int64)
	b.leads[addr], b.endpoints[addr] = lead, endpoint
	source := clock.Source{Monotonic: func() time.Duration { return time.Since(started) + time.Duration(lead.Load()) }}
	if addr == serverAddr {
		source.Suspended = func() time.Duration { return time.Duration(b.suspended.Load()) }
	}
	endpoint.SetClock(clock.NewDeadline(source))
	return endpoint
}

func (b *bench) startCoordinator(ctx context.Context, clusterTime func() int64) {
	endpoint := b.listen(ctx, coordinatorAddr)
	service, store := streammanager.NewService(streammanager.Config{Endpoint: endpoint, Log: quiet, NoMirror: b.noMirror}), new(coordinatortest.Memory)
	b.newTerm = func() {
		term, standby := store.Begin(ctx), service.Standby()
		b.must(store.Load(standby))
		streams, err := standby.Lead(term)
		b.must(err)
		b.streams = streams
	}
	b.newTerm()
	b.must(b.streams.Relink(nil, []stream.SetID{stream.SetID(firstRange.ID)}))
	partition.Heartbeat.Serve(endpoint, func(context.Context, partition.ServerReport) (partition.ServerOrders, error) {
		return partition.ServerOrders{RunTime: clusterTime(), CalendarOffset: time.Duration(b.calendarOffset.Load())}, nil
	})
}

func (b *bench) startExtentNode(ctx context.Context, self rpc.Node) {
	memory := disktest.NewMemory(1)
	memory.SetLatency(syncLatency)
	b.disks = append(b.disks, memory)
	fs, err := memory.Mount()
	b.must(err)
	endpoint := b.listen(ctx, self.Addr)
	node, err := extent.Open(extent.Config{
		Self: self, Disks: []extent.Disk{{FS: fs}}, Endpoint: endpoint, Leader: endpoint.Peer(coordinatorAddr), Log: quiet,
	})
	b.must(err)
	go node.Run(ctx)
}

func (b *bench) slowDisks(latency time.Duration) {
	for _, d := range b.disks {
		d.SetLatency(latency)
	}
}

func (b *bench) startServer(ctx context.Context, skew time.Duration, adjust ...func(*Server)) {
	self, endpoint := rpc.Node{ID: serverAddr, Rack: "a", Addr: serverAddr}, b.listen(ctx, serverAddr)
	leader := endpoint.Peer(coordinatorAddr)
	streams := client.New(client.Config{Self: self, Endpoint: endpoint, Leader: leader, Log: quiet})
	b.server = New(Config{
		Self: self, Endpoint: endpoint, Format: endpoint.Format(), Leader: leader, Streams: streams, Admission: admission.New(), MemoryBytes: 4 << 30, Log: quiet,
		WallClock: func() time.Time { return time.Now().Add(skew + time.Duration(b.suspended.Load()+b.stepped.Load())) },
	})
	for _, change := range adjust {
		change(b.server)
	}
	go streams.Run(ctx)
	go b.server.Run(ctx)
}

// open assigns the range, and returns it once it is served.
func (b *bench) open() *Range { return b.openRange(firstRange) }

func (b *bench) openRange(assigned partition.Range) *Range {
	b.Helper()
	_, err := b.server.open(b.Context(), partition.OpenRequest{ProcessIncarnation: b.server.incarnation, Range: assigned})
	b.must(err)
	return b.server.allRanges()[assigned.ID]
}

// write runs change as a command, and waits until that is durable.
func (r *Range) write(change func(partition.Tx)) error {
	return r.runInternal("test", nil, func(tx partition.Tx) error {
		change(tx)
		return nil
	})
}

// release leaves all of a range in its tables, as for a split, and makes its last commit as the manager would.
func (b *bench) release(r *Range) {
	last, err := r.yield(partition.Order{Flush: true})
	b.must(err)
	if !last.Release {
		b.Fatal("the range has left a log")
	}
	_, err = stream.Commit.Call(b.Context(), b.server.config.Leader, last.CommitRequest)
	b.must(err)
}
