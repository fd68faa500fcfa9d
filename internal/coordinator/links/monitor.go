package links

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// maxNodes is how many storage nodes are probed, beside the coordinators.
	maxNodes = 6

	// reportRounds is how long a report may take to come. A coordinator that gets none in that time is isolated.
	reportRounds = 4

	// isolationBackOff multiplies how long an isolated coordinator waits each time before it resigns again.
	isolationBackOff = 4

	resignationMemory = 5 * time.Minute
)

// exchange carries a report each way, so calls need get through in only one direction.
var exchange = rpc.Procedure[report, report]{ID: 0x0122, Name: "links.exchange"}

// Config is what a Monitor needs.
type Config struct {
	ID         string // Of its member.
	Endpoint   *rpc.Endpoint
	Membership *coordinator.MembershipKeeper
	Fitness    func() Fitness

	// Nodes gives the addresses of storage nodes in different racks, those in most doubt first.
	// It is asked only of the leader, whose choice the others follow.
	Nodes func() []string

	// Backlog is how long work has waited for a processor since it was last called.
	Backlog func() time.Duration

	// FrameBytes is the most that the machine sends in one packet, or 0 for Ethernet's usual. It may change at any time.
	FrameBytes func() int
}

// Advice is what follows from the latest comparison.
type Advice struct {
	Trouble   string // Why this coordinator should not lead, in words for an operator.
	Successor string // One with better links or a better disk that is fit to, if any is known.

	// Dispensable means that the other coordinators are known to have a quorum without this one.
	Dispensable bool
}

// Monitor probes and compares for one coordinator.
type Monitor struct {
	config Config

	mu       sync.Mutex
	round    int
	nodes    []string
	targets  []*target
	backlogs []time.Duration
	traffic  traffic
	own      report
	others   map[string]report
	rounds   map[string]int // Of the last report from each other coordinator, however late it came.
	heardIn  int            // The last round in which any report came, or none could be expected.
	timeout  int            // The rounds of isolation after which it may resign.

	ledRounds    int  // In a row.
	wasSound     bool // Most of its probes were prompt until it led.
	lateIn       int  // The last round in which most were late.
	lateWithLead bool // They turned late as it took the lead,
	followsLead  bool // which others had lately given up for their links.
	finding      finding
	foundIn      int
	resignations []time.Time

	// othersResigned is what each other coordinator has last said of its own, however late that came.
	othersResigned map[string]resignationCount
}

type resignationCount struct {
	count, heardIn int
}

// NewMonitor makes a monitor, and serves its procedure. Its endpoint must also Answer.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{
		config: config, own: report{ID: config.ID}, timeout: reportRounds,
		others: map[string]report{}, rounds: map[string]int{}, othersResigned: map[string]resignationCount{},
	}
	exchange.Serve(config.Endpoint, func(_ context.Context, r report) (report, error) {
		m.hear(r)
		return m.reportTo(r.ID), nil
	})
	return m
}

// Advice does not block.
func (m *Monitor) Advice() (a Advice) {
	m.mu.Lock()
	defer m.mu.Unlock()
	voting := 0
	for _, other := range m.others {
		if other.Voting {
			voting++
		}
	}
	a.Dispensable = voting >= m.config.Membership.Current().Quorum()
	if f := m.finding; f.better != "" {
		a.Trouble = f.String()
		if other := m.others[f.better]; other.Able && !other.Troubled {
			a.Successor = f.better
		}
	} else if m.isIsolatedLocked() {
		a.Trouble = "it exchanges Raft's heartbeats with the other coordinators, and nothing else"
	}
	return a
}

func (m *Monitor) isIsolatedLocked() bool { return m.round-m.heardIn >= reportRounds }

// ResignBlindly reports whether an isolated leader should give way, though it knows of nobody who is
// better off. Since all may be isolated, each yes makes the next take longer, until some report comes.
func (m *Monitor) ResignBlindly() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	due := m.round-m.heardIn >= m.timeout
	if due {
		m.timeout *= isolationBackOff
	}
	if due && m.finding.better == "" { // Otherwise it has been counted.
		m.resignations = append(m.resignations, time.Now())
	}
	return due
}

// Run probes and reports until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var calling sync.WaitGroup
	defer calling.Wait()
	for {
		membership := m.config.Membership.Current()
		members := slices.DeleteFunc(slices.Clone(membership.Members), func(s coordinator.Member) bool { return s.ID == m.config.ID })
		padding := paddingFor(m.config.FrameBytes())
		for _, t := range m.beginRound(members) {
			m.probe(t, padding)
		}
		if wait.Sleep(ctx, roundInterval) != nil {
			return
		}
		fitness := m.config.Fitness()
		m.endRound(fitness, m.config.Backlog(), len(members))
		for _, member := range members {
			calling.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, reportRounds*roundInterval)
				defer cancel()
				if r, err := exchange.Call(ctx, m.config.Endpoint.Peer(member.Addr), m.reportTo(member.ID)); err == nil {
					m.hear(r)
				}
			})
		}
		if fitness.Leading {
			m.choose(m.config.Nodes())
		}
	}
}

func (m *Monitor) choose(nodes []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes = nodes[:min(len(nodes), maxNodes)]
}

// beginRound returns the targets that are due a probe.
func (m *Monitor) beginRound(members []coordinator.Member) (due []*target) {
	m.mu.Lock()
	defer m.mu.Unlock()
	former := m.targets
	m.targets = nil
	addrs := coordinator.Membership{Members: members}.Addrs()
	if m.probesNodesLocked() {
		addrs = append(addrs, m.nodes...)
	}
	for _, addr := range addrs {
		t := &target{link: link{Addr: addr}}
		if i := slices.IndexFunc(former, func(t *target) bool { return t.Addr == addr }); i >= 0 {
			t = former[i]
		}
		m.targets = append(m.targets, t)
		if !t.inFlight {
			t.inFlight, due = true, append(due, t)
		}
	}
	return due
}

// probesNodesLocked spares the nodes the probes of a standby, until there is a late one to compare them with.
func (m *Monitor) probesNodesLocked() bool {
	for _, other := range m.others {
		if other.Leading && other.hasLateProbe() {
			return true
		}
	}
	return m.own.Leading || m.own.hasLateProbe()
}

func (m *Monitor) probe(t *target, padding []byte) {
	sentAt := time.Now()
	m.config.Endpoint.Peer(t.Addr).Send(probe, []byte(m.config.ID), padding, func(_ rpc.Reply, err error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		t.inFlight, t.answered, t.took = false, err == nil, time.Since(sentAt)
	})
}

// endRound compares this coordinator with the others, and makes its next report.
func (m *Monitor) endRound(fitness Fitness, backlog time.Duration, otherMembers int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// One that is not voting may have nobody to hear from. But an election does not end an isolation.
	exempt := otherMembers == 0 || !fitness.Voting && !m.isIsolatedLocked()
	m.round++
	if exempt {
		m.heardIn = m.round
	}
	m.ledRounds++
	if !fitness.Leading {
		m.ledRounds = 0
	}
	m.backlogs = slide(m.backlogs, backlog)
	m.resignations = slices.DeleteFunc(m.resignations, func(at time.Time) bool { return time.Since(at) > resignationMemory })
	own := report{ID: m.config.ID, Round: m.round, Fitness: fitness, Resignations: len(m.resignations), Backlog: slices.Max(m.backlogs)}
	for _, t := range m.targets {
		t.endRound()
		own.Links = append(own.Links, t.link)
	}
	sent, _ := m.config.Endpoint.Traffic()
	m.traffic.endRound(sent, own)
	var others []report
	for id, other := range m.others {
		if m.round-other.Echo >= windowRounds {
			delete(m.others, id)
		} else {
			others = append(others, other)
		}
	}
	// A finding stands for a window, since a lossy link looks bad only now and then.
	if found := compare(own, others, m.limitLocked(own)); found.better != "" {
		if fitness.Leading && m.finding.better == "" {
			m.resignations = append(m.resignations, time.Now())
		}
		m.finding, m.foundIn = found, m.round
	} else if m.round-m.foundIn >= windowRounds {
		m.finding = finding{}
	}
	own.Troubled = m.finding.better != ""
	m.own = own
}

// limitLocked takes in a round, and returns how late this coordinator's probes may be.
func (m *Monitor) limitLocked(own report) time.Duration {
	late := own.isMostlyLate()
	if late {
		m.lateIn = m.round
	}
	if !own.Leading {
		m.lateWithLead, m.followsLead, m.wasSound = false, false, !late && m.finding.better == ""
		return lateAfter
	}
	resignations := own.Resignations
	for _, other := range m.othersResigned {
		if m.round-other.heardIn < windowRounds {
			resignations += other.count
		}
	}
	if late && m.wasSound && m.ledRounds <= lateRounds {
		m.lateWithLead = true
	} else if m.round-m.lateIn >= windowRounds {
		m.lateWithLead = false
	}
	m.followsLead = m.lateWithLead && (m.followsLead || resignations >= futileResignations)
	isAnswered := func(t *target) bool { return t.took <= followingLimit }
	if m.followsLead && slices.ContainsFunc(m.targets, isAnswered) { // Reports may take too long to be of use, but it is not isolated.
		m.heardIn = m.round
	}
	limit := leadersLimit(max(resignations, 0), m.ledRounds, m.followsLead)
	return min(limit+outlierFactor*m.traffic.ownDelay(m.targets), followingLimit)
}

func (m *Monitor) reportTo(id string) report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.own
	r.Echo = m.rounds[id]
	return r
}

func (m *Monitor) hear(r report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	membership := m.config.Membership.Current()
	if membership.Index(r.ID) < 0 || r.ID == m.config.ID {
		return
	}
	m.rounds[r.ID], m.othersResigned[r.ID] = r.Round, resignationCount{r.Resignations, m.round}
	if age := m.round - r.Echo; age < 0 || age >= reportRounds || r.Echo < m.others[r.ID].Echo {
		return
	}
	m.others[r.ID], m.heardIn, m.timeout = r, m.round, reportRounds
	if r.Leading && !m.own.Leading {
		m.nodes = nil
		for _, l := range r.Links {
			if len(m.nodes) < maxNodes && !slices.Contains(membership.Addrs(), l.Addr) {
				m.nodes = append(m.nodes, l.Addr)
			}
		}
	}
}
