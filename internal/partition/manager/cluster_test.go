package manager_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/format"
	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/partition/clustertime"
	"strake/internal/partition/keys"
	"strake/internal/partition/manager"
	"strake/internal/partition/partitiontest"
	"strake/internal/partition/router"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/wait"
)

var (
	quiet        = slog.New(slog.DiscardHandler)
	coordinators = []string{"c0", "c1"}

	read  = &partition.Command{Op: 1, Effect: partition.Reads}
	write = &partition.Command{Op: 2, Effect: partition.Writes}
)

// cluster is real managers and a real router, in virtual time, over servers that
// keep no data but check that they are never given a range unsafely.
type cluster struct {
	t          *testing.T
	ctx        context.Context
	network    *rpctest.Network
	state      coordinatortest.Memory
	leaderSkew atomic.Int64 // Of the coordinators' wall clocks.
	admitTime  atomic.Int64 // How long the stream manager takes to shut out a range's last owner.
	leaders    []*rpc.Endpoint
	detectors  []*health.Detector
	services   []*manager.Service
	leader     *coordinator.Leader
	client     *rpc.Endpoint // The router's.
	router     *router.Router
	recoveries coordinator.Epoch

	mu           sync.Mutex
	terms        int
	endTerm      context.CancelFunc
	servers      map[string]*server
	boots        uint64
	opened       map[partition.Assignment]bool
	holders      map[partition.RangeID]*holding // The latest to open each range that has not been replaced.
	applied      map[string]int                 // How often each write was applied, by its Args.
	unwritable   bool
	synchronised bool                        // The machines whose clocks are right have a time service.
	logsCutOff   bool                        // An open that fails has not even fenced the last owner.
	skippingGap  func(partition.OpenRequest) // If set, it sees each such order.
	demand       func(keys.Interval) (requestsPerSecond float64, samples [][]byte)
	capacity     func(server string) (requestsPerSecond float64) // If set, the rest of the demand queues.
	exhausted    string                                          // The server that has no processor time to spare.
	stolenFrom   string                                          // The machine that loses half of its time.
	carried      int64                                           // By the link of every server, in a second.
	rowBytes     func(keys.Interval) int64
	replay       func(openFor time.Duration) (bytes int64) // How far an open has got.
	logBytes     int64
	onOrder      func(procedure string, s *server) // Runs before a server obeys.

	sealsLog         bool // The next yield does not flush.
	releasesProgress bool // Closing ranges report progress.
	listsRanges      bool // Servers answer ListRanges. Otherwise a new manager has only their heartbeats to go by.
}

// flushingSplits is the last format in which a split has its owner flush, and so may take long.
const flushingSplits = format.V9

func simulate(t *testing.T, servers int, test func(c *cluster)) {
	simulateAt(t, format.Newest, servers, test)
}

func simulateAt(t *testing.T, version format.Version, servers int, test func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &cluster{
			t: t, ctx: ctx, network: rpctest.NewNetwork(), servers: map[string]*server{},
			opened: map[partition.Assignment]bool{}, holders: map[partition.RangeID]*holding{}, applied: map[string]int{},
		}
		defer func() {
			cancel()
			time.Sleep(time.Minute) // Virtual time stops when this function returns.
		}()
		for _, addr := range coordinators {
			endpoint := c.listen(ctx, addr)
			c.leaders = append(c.leaders, endpoint)
			detector := health.NewDetector(endpoint, quiet)
			c.detectors = append(c.detectors, detector)
			c.services = append(c.services, manager.NewService(manager.Config{Format: format.NewGate(version), Health: detector, WallClock: c.leaderClock, Endpoint: endpoint, Log: quiet}))
		}
		c.newTerm()
		for i := range servers {
			c.startServer(fmt.Sprint("s", i), 0)
		}
		client := c.listen(ctx, "client")
		c.client, c.leader = client, coordinator.NewLeader(client, coordinators)
		c.router = router.New(router.Config{Endpoint: client, Leader: c.leader, Log: quiet})
		go c.router.Run(ctx)
		c.awaitServing()
		test(c)
	})
}

func (c *cluster) listen(ctx context.Context, addr string) *rpc.Endpoint {
	endpoint := c.network.Endpoint(c.t, addr)
	context.AfterFunc(ctx, endpoint.Close)
	return endpoint
}

func (c *cluster) with(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) leaderClock() time.Time { return time.Now().Add(time.Duration(c.leaderSkew.Load())) }

// recoveredTerm is a term that follows some forced recoveries of the coordinators, or none.
type recoveredTerm struct {
	coordinator.Term
	recoveries coordinator.Epoch
}

func (r recoveredTerm) Epoch() coordinator.Epoch {
	return r.Term.Epoch() + r.recoveries*coordinator.RecoveryStride
}

// newTerm hands the lead to the other coordinator.
func (c *cluster) newTerm() {
	ctx, end := context.WithCancel(c.ctx)
	var next int
	c.with(func() { next, c.terms, c.endTerm = c.terms%len(coordinators), c.terms+1, end })
	term := recoveredTerm{c.state.Begin(ctx), c.recoveries}
	c.detectors[next].Start(term)
	standby := c.services[next].Standby()
	if err := c.state.Load(standby); err != nil {
		c.t.Error(err)
	}
	if _, err := standby.Lead(term, streams{c, term}); err != nil {
		c.t.Error(err)
	}
	coordinator.Announce(c.leaders[next], term)
}

type streams struct {
	*cluster
	term coordinator.Term
}

func (streams) LogNeighbours() map[string][]string { return nil }

func (s streams) Writable() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.unwritable
}

func (s streams) IsLatest() bool { return true }

func (s streams) HasDeposed(owner stream.Owner) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.holders[partition.RangeID(owner.Set)]
	return !s.logsCutOff || h != nil && h.Epoch >= owner.Epoch
}

func (s streams) Term() coordinator.Term { return s.term }

func (streams) Avoid(string) {}

func (streams) PrepareLogs(context.Context, []string) {}

func (streams) Preview(_, _ stream.SetID) (state stream.SetState, _ error) { return state, nil }

func (s streams) HandOver(h stream.Handover) error { return s.Relink(h.Replaces, nil, h.Also...) }

func (s streams) Admit(ctx context.Context, successor stream.Successor) (state stream.SetState, _ error) {
	time.Sleep(time.Duration(s.admitTime.Load()))
	if successor.Asks { // The last owner's log stays open until it yields.
		state.Extents = []stream.Extent{{ID: 1}}
	}
	return state, s.term.Sync(ctx)
}

func (s streams) Relink(from []stream.Owner, _ []stream.SetID, also ...coordinator.Op) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, owner := range from {
		if h := s.holders[partition.RangeID(owner.Set)]; h == nil || h.Epoch != owner.Epoch || !h.released {
			return rpc.Errorf(rpc.Fenced, "set %d was not released at epoch %d", owner.Set, owner.Epoch)
		}
	}
	s.term.Submit(also...)
	return nil
}

func (c *cluster) status() partition.ClusterStatus {
	for {
		if status, err := partition.Status.Call(c.ctx, c.leader, rpc.None{}); err == nil {
			return status
		}
	}
}

func (c *cluster) eventually(within time.Duration, what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(within); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("after %v it is not so that %s:\n%+v", within, what, c.status())
		}
	}
}

func (c *cluster) awaitServing() {
	c.t.Helper()
	c.eventually(10*time.Second, "every range serves", func() bool {
		return !slices.ContainsFunc(c.status().Ranges, func(r partition.RangeStatus) bool { return r.Condition != partition.RangeServing })
	})
}

func (c *cluster) rangeAt(key string) partition.RangeStatus {
	ranges := partition.Map[partition.RangeStatus](c.status().Ranges)
	return ranges[ranges.Find([]byte(key))]
}

func (c *cluster) split(key string, at ...string) ([]partition.RangeStatus, error) {
	request := partition.SplitRequest{Range: c.rangeAt(key).ID}
	for _, point := range at {
		request.At = append(request.At, []byte(point))
	}
	return partition.Split.Call(c.ctx, c.leader, request)
}

func (c *cluster) move(key, to string) ([]partition.RangeStatus, error) {
	return partition.Move.Call(c.ctx, c.leader, partition.MoveRequest{Range: c.rangeAt(key).ID, To: to})
}

func (c *cluster) merge(key string) ([]partition.RangeStatus, error) {
	return partition.Merge.Call(c.ctx, c.leader, c.rangeAt(key).ID)
}

func (c *cluster) must(ranges []partition.RangeStatus, err error) []partition.RangeStatus {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	return ranges
}

// gap returns how long it takes until key can be written.
func (c *cluster) gap(key string) time.Duration {
	began := time.Now()
	c.eventually(time.Minute, key+" is writable", func() bool {
		_, err := c.router.Execute(c.ctx, write, partition.Request{Key: []byte(key)})
		return err == nil
	})
	return time.Since(began)
}

func (c *cluster) assignments() (assignments []partition.Assignment) {
	for _, r := range c.status().Ranges {
		assignments = append(assignments, r.Assignment())
	}
	return assignments
}

const stepTime = 20 * time.Millisecond // For a server to open, checkpoint or release a range.

type server struct {
	*cluster
	endpoint    *rpc.Endpoint
	self        rpc.Node
	incarnation uint64
	clockSkew   time.Duration
	bootedAt    time.Time // Of its machine.
	kill        context.CancelFunc
	backlog     atomic.Int64

	held         map[partition.Assignment]*holding
	stoodBy      []partition.Assignment
	cutFromData  bool // It reaches the manager, but no extent node.
	leastVersion uint64
	told         clustertime.Reading
	toldAt       time.Time
	uptimeJump   time.Duration
	unqueuedAt   time.Time
}

type holding struct {
	partition.Range
	state    partition.RangeState
	released bool
	began    time.Time
}

func (c *cluster) server(id string) (s *server) {
	c.with(func() { s = c.servers[id] })
	return s
}

func (c *cluster) startServer(id string, clockSkew time.Duration) {
	c.startOn(rpc.Node{ID: id, Rack: id, Addr: id}, clockSkew, time.Now())
}

// startOn starts a server on a machine that booted at the given time.
func (c *cluster) startOn(self rpc.Node, clockSkew time.Duration, bootedAt time.Time) {
	id := self.ID
	ctx, kill := context.WithCancel(c.ctx)
	s := &server{
		cluster: c, self: self, clockSkew: clockSkew, bootedAt: bootedAt, kill: kill,
		held: map[partition.Assignment]*holding{},
	}
	c.with(func() {
		c.boots++
		s.incarnation, c.servers[id] = c.boots, s
	})
	endpoint := c.listen(ctx, self.Addr)
	s.endpoint = endpoint
	partition.Open.Serve(endpoint, s.open)
	partition.StandBy.Serve(endpoint, func(_ context.Context, request partition.OpenRequest) (rpc.None, error) {
		c.with(func() { s.stoodBy = append(s.stoodBy, request.Range.Assignment()) })
		s.runHook("stand by")
		return rpc.None{}, nil
	})
	partition.ListRanges.Serve(endpoint, s.listRanges)
	partition.Checkpoint.Serve(endpoint, s.checkpoint)
	partition.Yield.Serve(endpoint, func(ctx context.Context, order partition.Order) (*partition.Yielded, error) {
		_, err := s.release(ctx, order)
		var last *partition.Yielded
		s.with(func() {
			if s.sealsLog {
				last, s.sealsLog = new(partition.Yielded), false
			}
		})
		return last, err
	})
	partition.Middle.Serve(endpoint, func(context.Context, partition.Order) ([]byte, error) { return []byte("middle"), nil })
	partition.Describe.Serve(endpoint, func(context.Context, partition.Assignment) (partition.Description, error) {
		return partition.Description{LogReplicas: []string{"x", "y", "z"}}, nil
	})
	endpoint.Handle(partition.Execute, s.execute)
	partitiontest.ConfirmReads(endpoint)
	partition.ServeClock(endpoint, func() partition.ClockReport {
		return partition.ClockReport{Reading: partition.ClockReading{ProcessIncarnation: s.incarnation}}
	})
	leader := coordinator.NewLeader(endpoint, coordinators)
	go s.sendHeartbeats(ctx, leader)
	backlog := func() time.Duration { return time.Duration(s.backlog.Load()) }
	overloaded := func() bool { return backlog() > 0 }
	linkTraffic := func() (carried int64) {
		c.with(func() { carried = c.carried })
		return carried
	}
	go health.NewMonitor(health.Config{
		Self: s.self, Endpoint: endpoint, Leader: leader, Overloaded: overloaded, Backlog: backlog, Stolen: s.stolen, LinkTraffic: linkTraffic,
	}).Run(ctx)
}

func (s *server) stolen() (share float64) {
	s.with(func() {
		if s.stolenFrom == health.MachineOf(s.self.Addr) {
			share = 0.5
		}
	})
	return share
}

func (c *cluster) restartServer(id string) {
	c.server(id).kill()
	time.Sleep(time.Millisecond)
	c.startServer(id, 0)
}

func (s *server) runHook(procedure string) {
	var hook func(string, *server)
	s.with(func() { hook = s.onOrder })
	if hook != nil {
		hook(procedure, s)
	}
}

func (s *server) step(ctx context.Context, procedure string) error {
	s.runHook(procedure)
	if err := wait.Sleep(ctx, stepTime); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unwritable || s.cutFromData {
		return rpc.Errorf(rpc.Unavailable, "no extent can be written")
	}
	return nil
}

// predecessorTimeout is that of a real server.
const predecessorTimeout = time.Second

func (s *server) open(ctx context.Context, request partition.OpenRequest) (rpc.None, error) {
	if request.ProcessIncarnation != s.incarnation {
		return rpc.None{}, rpc.Errorf(rpc.Stale, "that was meant for another run")
	}
	h := &holding{Range: request.Range, state: partition.Opening, began: time.Now()}
	s.with(func() {
		if s.opened[h.Assignment()] {
			s.t.Errorf("assignment %v was offered twice", h.Assignment())
		}
		s.opened[h.Assignment()], s.held[h.Assignment()] = true, h
		if request.SkipGap && s.skippingGap != nil {
			s.skippingGap(request)
		}
	})
	if before := request.Predecessor; before != nil { // As a real server does, it fences one that does not yield.
		yield := partition.Order{Manager: request.Manager, Assignment: before.Assignment(), NoFlush: true}
		_, _ = partition.Yield.CallWithin(ctx, predecessorTimeout, before.Owner.Peer(s.endpoint), yield)
	}
	err := s.step(ctx, "open")
	s.with(func() {
		if err == nil {
			err = s.takeOver(h)
		}
		if h.state = partition.Serving; err != nil {
			delete(s.held, h.Assignment())
		}
	})
	return rpc.None{}, err
}

// takeOver fences earlier owners, as the stream layer would.
func (c *cluster) takeOver(h *holding) error {
	var replaced []partition.RangeID
	for id, earlier := range c.holders {
		switch {
		case !earlier.Bounds.Overlaps(h.Bounds):
		case id > h.ID || (id == h.ID && earlier.Epoch >= h.Epoch):
			return rpc.Errorf(rpc.Fenced, "%v has been superseded", h.Assignment())
		case id != h.ID && !earlier.released:
			c.t.Errorf("range %d took the keys of range %d, which was never released", h.ID, id)
		default:
			replaced = append(replaced, id)
		}
	}
	maps.DeleteFunc(c.holders, func(id partition.RangeID, _ *holding) bool { return slices.Contains(replaced, id) })
	c.holders[h.ID] = h
	return nil
}

func (s *server) checkpoint(ctx context.Context, _ partition.Order) (rpc.None, error) {
	return rpc.None{}, s.step(ctx, "checkpoint")
}

func (s *server) release(ctx context.Context, order partition.Order) (rpc.None, error) {
	var h *holding
	s.with(func() {
		if h = s.held[order.Assignment]; h != nil {
			h.state = partition.Closing
		}
	})
	if h == nil {
		return rpc.None{}, rpc.Errorf(rpc.NotOwner, "no such assignment")
	}
	err := s.step(ctx, "release")
	s.with(func() {
		delete(s.held, order.Assignment)
		h.released = err == nil
	})
	return rpc.None{}, err
}

func (s *server) execute(call rpc.Call, body []byte) {
	envelope, err := partition.ParseEnvelope(body)
	s.with(func() {
		switch h := s.held[envelope.Assignment]; {
		case h == nil || h.state != partition.Serving || s.holders[h.ID] != h:
			err = rpc.Errorf(rpc.NotOwner, "not here")
		case !h.Bounds.Contains(envelope.Request.Key):
			s.t.Errorf("%q was sent to %v", envelope.Request.Key, h.Bounds)
		case envelope.Op == write.Op && (s.unwritable || s.cutFromData):
			err = rpc.Errorf(rpc.Unavailable, "read-only")
		case envelope.Op == write.Op:
			s.applied[string(envelope.Request.Args)]++
		}
	})
	if err != nil {
		call.Fail(err)
		return
	}
	time.AfterFunc(time.Millisecond, func() { call.Reply([]byte(s.self.ID)) })
}

func (s *server) sendHeartbeats(ctx context.Context, leader rpc.Caller) {
	var orders partition.ServerOrders
	var roundTrip, answered time.Duration
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		report, askedAt := s.report(orders.Sample), time.Now()
		report.RoundTrip, report.Answered, answered = roundTrip, answered, 0
		var err error
		if orders, err = partition.Heartbeat.Call(attempt, leader, report); err == nil {
			answered = report.Uptime.Elapsed
		}
		cancel()
		roundTrip = time.Since(askedAt)
		s.with(func() {
			for _, assignment := range orders.Abandon {
				delete(s.held, assignment)
			}
			s.told = clustertime.Reading{Run: orders.RunTime, Offset: orders.CalendarOffset}
			s.toldAt, s.leastVersion = time.Now(), max(s.leastVersion, orders.LeastVersion)
		})
		_ = wait.Sleep(ctx, partition.HeartbeatInterval)
	}
}

func (s *server) report(sample []partition.RangeID) partition.ServerReport {
	const loadPerRequest = 25e-6
	s.mu.Lock()
	defer s.mu.Unlock()
	report := partition.ServerReport{Node: s.self, ProcessIncarnation: s.incarnation, WallClock: time.Now().Add(s.clockSkew).UnixNano()}
	report.LeastVersion, report.Synchronised = s.leastVersion, s.synchronised && s.clockSkew == 0
	report.Uptime = partition.Uptime{BootID: s.bootedAt.String(), Elapsed: time.Since(s.bootedAt) + s.uptimeJump}
	for assignment, h := range s.held {
		r := partition.RangeReport{Assignment: assignment, State: h.state, LogBytes: s.logBytes}
		if s.replay != nil && h.state == partition.Opening {
			r.Replayed = s.replay(time.Since(h.began))
		}
		if s.releasesProgress && h.state == partition.Closing {
			r.Replayed = int64(time.Since(h.began))
		}
		if s.rowBytes != nil {
			r.RowBytes = s.rowBytes(h.Bounds)
		}
		if h.state == partition.Serving && (s.unwritable || s.cutFromData) {
			r.State = partition.ReadOnly
		}
		if s.demand != nil {
			r.RequestsPerSecond, r.Samples = s.demand(h.Bounds)
			if r.Load = r.RequestsPerSecond * loadPerRequest; !slices.Contains(sample, h.ID) {
				r.Samples = nil
			}
		}
		report.Ranges = append(report.Ranges, r)
	}
	if s.exhausted == s.self.ID {
		report.Processors, report.IdleProcessors = 1, 0
	}
	if s.capacity != nil {
		s.queue(&report)
	}
	return report
}
