package health

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	// statusLife outlasts a change of leader.
	statusLife = 10 * time.Second

	// DefaultRestAfter suits Config.RestAfter.
	DefaultRestAfter = 5 * time.Second

	// A process that moves fewer bytes than this in an interval, and gets no more probes, is idle.
	idleBytes, idleProbes = 32 << 10, 2
)

var padding [paddingBytes]byte

// Config is what a Monitor needs.
type Config struct {
	Self     rpc.Node
	Endpoint *rpc.Endpoint
	Leader   rpc.Caller // Reaches the failure detector.

	// Overloaded reports whether the process has been using all the processor time that it can get,
	// since it was last called. Nil means that it never does.
	Overloaded func() bool

	// Backlog is how long work has lately waited for a processor, as far as the caller can tell. It is
	// asked only while the process is overloaded. If it is nil the monitor goes by its own waits alone.
	Backlog func() time.Duration

	// Stolen is as host.Stolen, and SpareProcessors as host.IdleProcessors. Without the second, pauses are not counted.
	Stolen, SpareProcessors func() float64

	// LinkTraffic is as host.LinkTraffic, or nil.
	LinkTraffic func() int64

	ServesClients bool // The node is a front-end.

	// RestAfter is how long the node must have been idle for its watchers to probe it only once a second.
	// A request that is late still has it probed at once. Zero is never.
	RestAfter time.Duration

	// ExitPort is this process's, or 0. AwaitExit is as host.AwaitExit, or nil. See exits.go.
	ExitPort  int
	AwaitExit func(ctx context.Context, addr string) bool
}

// Monitor is one process's view of its peers. Until Run is called it knows only its callers' ejections.
type Monitor struct {
	config  Config
	started time.Time
	byAddr  sync.Map // Of *Peer.

	reportDue wait.Signal

	usual   [kindCount]atomic.Int64
	backlog atomic.Pointer[backlog]

	cutOff    atomic.Bool  // It could call nobody, at the end of the last interval.
	resting   atomic.Bool  // It has been idle for Config.RestAfter.
	probesGot atomic.Int32 // In this interval.
	nodes     atomic.Int64 // See advice.Nodes.

	mu     sync.Mutex // Guards the fields below.
	peers  []*Peer
	prober prober
	slow   map[*Peer][]slowness // Not yet reported.
	exits  map[*watch]exitWatch

	timer         *time.Timer   // It wakes Run at dueAt, and is nil until that is called.
	dueAt         time.Duration // As Uptime, like the other times.
	countedAt     time.Duration // Up to when the prober has been told of the time that has passed.
	intervalEnd   time.Duration
	restEnd       time.Duration // The next interval may wait until then, while all is at rest.
	worstLateness time.Duration // Of the timer, in this interval.

	traffic      int64         // The endpoint's, when this interval began.
	overloads    uint16        // A bit for each interval, the latest lowest.
	typical      time.Duration // See report.Typical.
	starvation   starvation
	link         linkMeter
	standing     standing
	edition      int64 // These three are as in the last advice.
	machine      machineRecord
	unready      bool
	advisedAt    time.Duration
	reportSentAt time.Duration
	giveUpReport context.CancelFunc // It ends the wait for the latest report's answer.
	busyAt       time.Duration      // When the process last was not idle.
	phase        time.Duration      // See advice.Phase.
}

// NewMonitor makes a monitor.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{
		config: config, started: time.Now(), reportDue: wait.NewSignal(), slow: map[*Peer][]slowness{}, exits: map[*watch]exitWatch{},
	}
	m.backlog.Store(new(backlog))
	return m
}

// Peer returns the record of the node at addr, which callers may keep.
func (m *Monitor) Peer(addr string) *Peer {
	if p, known := m.byAddr.Load(addr); known {
		return p.(*Peer)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peerLocked(addr)
}

func (m *Monitor) peerLocked(addr string) *Peer {
	p, known := m.byAddr.LoadOrStore(addr, &Peer{monitor: m, link: m.config.Endpoint.Peer(addr)})
	if !known {
		m.peers = append(m.peers, p.(*Peer))
	}
	return p.(*Peer)
}

// Usual is the longest that a typical peer has lately taken over that kind of call, or that this
// process has waited for a processor. A call that takes much longer is worth hedging. One slow
// peer does not raise it, and load on them all does.
func (m *Monitor) Usual(kind Kind) time.Duration {
	return max(time.Duration(m.usual[kind].Load()), m.backlog.Load().peak)
}

// Own is the failure detector's latest status of this node. A node that reaches neither the failure detector nor any
// of the peers that it probes does not need to be told that it is Unreachable. For one that
// reaches its peers a status lapses, since with no failure detector nobody would ever lift it.
func (m *Monitor) Own() State {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.isCutOffLocked():
		return Unreachable
	case m.Uptime()-m.advisedAt > statusLife:
		return Healthy
	}
	return m.standing.State
}

// TurnsClientsAway reports whether a load balancer should spare this node, because its machine is strained.
func (m *Monitor) TurnsClientsAway() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.unready && m.config.ServesClients && m.Uptime()-m.advisedAt <= statusLife
}

func (m *Monitor) isCutOffLocked() bool {
	return m.Uptime()-m.advisedAt > reportTimeout && m.prober.reachesNobody()
}

// RestsAmongMany reports whether this node is idle, in a cluster so large that its idle nodes' calls add up.
func (m *Monitor) RestsAmongMany() bool {
	const manyNodes = 40
	return m.resting.Load() && m.nodes.Load() >= manyNodes
}

// Uptime is the monotonic clock, as a number that fits an atomic.
func (m *Monitor) Uptime() time.Duration { return time.Since(m.started) }

// Run answers probes, sends them, and reports to the failure detector, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	m.config.Endpoint.Handle(probe, m.answerProbe)
	m.config.Endpoint.Handle(discard, func(call rpc.Call, _ []byte) { call.Reply(nil) })
	m.config.Endpoint.Handle(lookClosely, func(call rpc.Call, addr []byte) {
		if len(addr) == 0 {
			m.reportDue.Notify()
		} else {
			m.tell(func(now time.Duration) { m.prober.lookClosely(m.peerLocked(string(addr)), now) })
		}
		call.Reply(nil)
	})
	var reporting sync.WaitGroup
	defer reporting.Wait()
	reporting.Go(func() { m.runReports(ctx) })

	timer := time.NewTimer(0)
	m.tell(func(time.Duration) { m.timer = timer })
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		if m.backlog.Load().recent > 0 {
			runtime.Gosched() // A timer jumps the queue for a processor, and an answer to a probe does not.
		}
		var due []dueProbe
		m.tell(func(now time.Duration) {
			due = m.advanceLocked(now)
			m.watchExitsLocked(ctx)
		})
		for _, probe := range due {
			m.send(probe)
		}
	}
}

// tell lets an event change the prober, and then sets the timer and reports any news.
func (m *Monitor) tell(event func(now time.Duration)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.Uptime()
	// Only the time that this process meant to wait counts against its peers, so that its own pauses do not make them seem silent.
	m.prober.wait(max(0, min(now, m.dueAt)-m.countedAt), now)
	m.countedAt, m.worstLateness = now, max(m.worstLateness, now-m.dueAt)
	if m.timer != nil {
		m.starvation.noteLateness(now-m.dueAt, now)
	}
	event(now)
	if m.prober.hasNews {
		m.prober.hasNews = false
		if m.giveUpReport != nil && now-m.reportSentAt >= lateReport && now-m.advisedAt > reportLife {
			m.giveUpReport() // The last ones got no answer in time either, and news should not wait for that.
		}
		m.reportDue.Notify()
	}
	end := m.intervalEnd
	if m.isAllAtRestLocked(now) {
		end = max(end, m.restEnd)
	}
	idle := max(0, min(m.prober.idleFor(now), end-now))
	if m.overloads&1 != 0 { // The timer's lateness measures the backlog.
		idle = min(idle, max(closeInterval, m.prober.usual))
	} else if m.starvation.needsCloseTiming(now) {
		idle = min(idle, closeInterval)
	}
	m.dueAt = now + idle
	if m.timer != nil {
		m.timer.Reset(idle)
	}
}

func (m *Monitor) send(due dueProbe) {
	sentAt := m.Uptime()
	due.watch.peer.link.Send(due.method, nil, padding[:due.bytes], func(reply rpc.Reply, err error) {
		m.tell(func(now time.Duration) { m.prober.answered(due, now-sentAt, reply.Body, rpc.CodeOf(err), now) })
	})
}

func (m *Monitor) answerProbe(call rpc.Call, body []byte) {
	m.probesGot.Add(1)
	answer := wire.AppendBool(m.backlog.Load().appendTo(nil), m.cutOff.Load())
	answer = wire.AppendUint(wire.AppendBool(answer, m.resting.Load()), uint64(m.config.ExitPort))
	call.Reply(append(answer, padding[:min(len(body), len(padding))]...))
}

// advanceLocked begins the next interval if it is time, and returns the probes that are due.
func (m *Monitor) advanceLocked(now time.Duration) (due []dueProbe) {
	if now >= m.intervalEnd {
		// The intervals go by the deadline clock, on which all nodes agree.
		shared := m.config.Endpoint.Clock().Now() + m.phase
		number := int(shared.Round(interval) / interval)
		m.intervalEnd = now + time.Duration(number+1)*interval - shared
		m.endIntervalLocked(number, now)
		turn := number
		if m.isAllAtRestLocked(now) { // Only the intervals with a regular report are kept.
			turn = number / intervalsPerReport
			m.restEnd = m.intervalEnd + time.Duration(intervalsPerReport-1-number%intervalsPerReport)*interval
		}
		due = m.prober.beginInterval(turn, now)
	}
	return append(due, m.prober.due(now)...)
}

// isAllAtRestLocked reports whether this node and all that it watches have long been idle.
func (m *Monitor) isAllAtRestLocked(now time.Duration) bool {
	return m.resting.Load() && !m.prober.isAmiss(now) && m.prober.watchesOnlyResting()
}

// endIntervalLocked compares the peers, and has a report sent if it is time or there is anything to tell.
func (m *Monitor) endIntervalLocked(number int, now time.Duration) {
	isRegular := number%intervalsPerReport == 0
	isIdle := m.noteActivityLocked(now)
	mayAsk := !m.resting.Load() && (isRegular || !isIdle || m.overloads != 0 || m.worstLateness >= closeInterval)
	m.measureBacklogLocked(mayAsk)
	m.starvation.endInterval(&m.config, mayAsk || m.starvation.share() >= calmBelow/intervalsPerReport, now)
	hasLinkNews := mayAsk && m.config.LinkTraffic != nil && m.link.observe(m.config.LinkTraffic())
	m.cutOff.Store(m.isCutOffLocked())
	for _, w := range m.prober.watches {
		w.observeUnfinishedSync()
	}
	for kind := range Kind(kindCount) {
		m.compareLocked(kind, now)
	}
	m.prober.usual, m.prober.backlog = m.Usual(Probe), *m.backlog.Load()
	hasLateAppend := slices.ContainsFunc(m.peers, func(p *Peer) bool { return p.late[Append].Load() })
	isUnadvised := now-m.advisedAt > reportLife || len(m.prober.watches) == 0
	isNewlyStarved := m.starvation.share() > starvedAbove && m.machine.Left == 0
	if isRegular || isUnadvised || isNewlyStarved || hasLinkNews || hasLateAppend || len(m.slow) > 0 || m.overloads != 0 && number%2 == 0 || m.prober.isAmiss(now) {
		m.reportDue.Notify()
	}
}

// noteActivityLocked reports whether the process has been idle since the last call.
func (m *Monitor) noteActivityLocked(now time.Duration) (isIdle bool) {
	sent, received := m.config.Endpoint.Traffic()
	probes, intervals := m.probesGot.Swap(0), int32(1)
	if m.resting.Load() {
		intervals = intervalsPerReport
	}
	isIdle = sent+received-m.traffic < idleBytes*int64(intervals) && probes <= idleProbes*intervals
	m.traffic = sent + received
	if !isIdle {
		m.busyAt = now
	}
	m.resting.Store(m.config.RestAfter > 0 && now-m.busyAt >= m.config.RestAfter)
	return isIdle
}

// measureBacklogLocked takes the process not to be overloaded unless it may ask, which costs an idle one more than all its probes.
func (m *Monitor) measureBacklogLocked(mayAsk bool) {
	m.overloads <<= 1
	var worst time.Duration
	if mayAsk && m.config.Overloaded != nil && m.config.Overloaded() {
		m.overloads |= 1
		worst = m.worstLateness
		if m.config.Backlog != nil {
			worst = max(worst, m.config.Backlog())
		}
	}
	m.worstLateness = 0
	m.backlog.Store(new(m.backlog.Load().next(worst)))
}

func (m *Monitor) compareLocked(kind Kind, now time.Duration) {
	var called []*Peer
	var means, worsts, peaks, latestMeans []time.Duration
	for _, p := range m.peers {
		mean, worst, any := p.tallies[kind].take()
		p.peaks[kind] = nextPeak(p.peaks[kind], worst)
		if any {
			called, means, worsts = append(called, p), append(means, mean), append(worsts, worst)
		}
		if any && kind == Probe {
			p.probeMean = mean
		}
		// Peers are probed in turn, so the last turn of each stands for it.
		if any || kind == Probe && m.prober.isAnswering(p) {
			peaks, latestMeans = append(peaks, p.peaks[kind]), append(latestMeans, p.probeMean)
		}
	}
	if len(peaks) > 1 {
		m.usual[kind].Store(int64(lowerMedian(peaks)))
	} else { // One peer alone is no measure of what is usual.
		m.usual[kind].Store(int64(nextPeak(time.Duration(m.usual[kind].Load()), 0)))
	}
	for i, others := range outliers(kind, means) {
		p := called[i]
		if !isHarmful(kind, means[i], worsts[i], explained(kind, m.backlog.Load().with(p.backlog).recent, p.probeMean)) {
			continue
		}
		if len(m.slow[p]) < kindCount {
			m.slow[p] = append(m.slow[p], slowness{Kind: kind, Took: means[i], Others: others})
		}
		if w := m.prober.find(p); kind == Probe && w != nil && w.appointed {
			w.suspectUntil = now + suspicionFor
		}
	}
	if kind == Probe {
		m.typical = lowerMedian(latestMeans)
	}
}
