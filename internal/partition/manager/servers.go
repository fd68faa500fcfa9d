package manager

import (
	"context"
	"slices"
	"strings"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/liveness"
	"strake/internal/partition"
	"strake/internal/rpc"
)

var livenessLimits = liveness.Limits{
	Tick:         tickInterval,
	SuspectAfter: 600 * time.Millisecond,
	DownAfter:    1500 * time.Millisecond,
	Grace:        500 * time.Millisecond,
}

const (
	probeTimeout = 200 * time.Millisecond

	// A server is strained for a while after it has been late and come back, and so are
	// all servers when many have. Its silence is then more likely to be overload, which
	// a failover would make worse, and so it has longer.
	strainedFor       = 10 * time.Second
	strainedDownAfter = 4 * time.Second
	manyStrainedShare = 4 // One server in this many, and more than one.

	// A server that has just come back, or has failed a range, is given ranges only
	// when no other can take them. The time doubles with each failure in a row.
	probation    = 5 * time.Second
	maxProbation = 10 * time.Minute

	// Samples are asked for this often from a range that may need a split, and from
	// one that is merely among the hottest.
	splitSampleInterval = 400 * time.Millisecond
	watchSampleInterval = 2 * time.Second
)

// server is a partition server as the manager sees it. The manager's lock guards it.
type server struct {
	member     coordinator.Member
	boot       uint64 // 0 until it is first heard.
	formerBoot uint64
	beats      uint64
	health     liveness.State
	probing    bool
	lateAt     time.Time // When it last came back from being late.
	swampedAt  time.Time // When it last said that it was swamped.
	stuckAt    time.Time // When it was last seen alive with a range that made no progress.

	failures       int
	probationUntil time.Time

	clock clockVote
}

// isUp reports whether the server is being heard, and not merely expected.
func (s *server) isUp() bool { return s.health == liveness.Up && s.beats > 0 }

func (s *server) isDown() bool { return s.health == liveness.Down }

func (s *server) isStrained(now time.Time) bool { return now.Sub(s.lateAt) < strainedFor }

// blame puts the server on probation for having failed a range.
func (s *server) blame(now time.Time) {
	if now.After(s.probationUntil) || s.failures == 0 {
		s.probationUntil = now.Add(backOff(probation, s.failures, maxProbation))
		s.failures++
	}
}

// backOff returns first, doubled the given number of times, up to limit.
func backOff(first time.Duration, doublings int, limit time.Duration) time.Duration {
	return min(first<<min(doublings, 16), limit)
}

// serverFor returns the server with member's ID, and expects it if it is new.
func (m *Manager) serverFor(member coordinator.Member) *server {
	s := m.servers[member.ID]
	if s == nil {
		s = &server{member: member}
		m.servers[member.ID] = s
		at, _ := slices.BinarySearchFunc(m.roster, member.ID, func(s *server, id string) int { return strings.Compare(s.member.ID, id) })
		m.roster = slices.Insert(m.roster, at, s)
		m.liveness.Expect(member.ID)
	}
	return s
}

func (m *Manager) heartbeat(_ context.Context, report partition.ServerReport) (partition.ServerOrders, error) {
	if report.Node.ID == "" || report.Node.Addr == "" || report.Boot == 0 {
		return partition.ServerOrders{}, rpc.Errorf(rpc.Invalid, "a heartbeat must name its server, its address and its boot")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	s := m.serverFor(report.Node)
	// Heartbeats may arrive out of order, so a run that seemed to have been replaced
	// is believed again once its successor falls silent.
	if report.Boot == s.formerBoot && s.isUp() {
		return partition.ServerOrders{}, rpc.Errorf(rpc.Stale, "server %s has been started again", s.member.ID)
	}
	m.hear(s, report, now)

	orders := partition.ServerOrders{Manager: m.term.Epoch(), ClusterTime: m.clock.at(now)}
	for _, reported := range report.Ranges {
		if r := m.byID[reported.Claim.Range]; r != nil && r.Claim() == reported.Claim && r.owner == s {
			r.observe(reported, now)
			if reported.Samples != nil && r.meter.Surging() {
				m.balanceDue = true
			}
			if m.wantsSamples(r, now) {
				orders.Sample = append(orders.Sample, r.ID)
			}
		} else if m.routes.supersedes(reported.Claim) {
			orders.Abandon = append(orders.Abandon, reported.Claim)
		}
	}
	return orders, nil
}

func (m *Manager) hear(s *server, report partition.ServerReport, now time.Time) {
	restarted := s.boot != 0 && s.boot != report.Boot
	if s.isDown() || restarted {
		s.failures, s.probationUntil = 0, now.Add(probation)
		m.record(partition.Event{Kind: partition.EventServerUp, Server: s.member.ID, Reason: "it is sending heartbeats"})
	}
	if s.health == liveness.Suspect && s.boot == report.Boot {
		s.lateAt = now
	}
	if report.Swamped {
		s.swampedAt = now
	}
	if s.boot != report.Boot {
		s.formerBoot, s.boot, s.clock = s.boot, report.Boot, clockVote{}
		m.reconcileSoon()
	}
	if until := m.settings.Drains[s.member.ID]; until != 0 && until != s.boot {
		delete(m.settings.Drains, s.member.ID)
		m.term.Submit(m.settings.put())
	}
	m.liveness.Beat(s.member.ID)
	s.member, s.health = report.Node, liveness.Up
	s.beats++
	s.clock.add(m.clock.offsetOf(report.WallClock, now), report.RoundTrip)
}

func (m *Manager) wantsSamples(r *entry, now time.Time) bool {
	age := now.Sub(r.sampledAt)
	if r.meter.Demand().Reaches(m.sampleAbove) {
		return age >= splitSampleInterval
	}
	return r.report.Load > m.watchAbove && age >= watchSampleInterval
}

// checkServers counts a tick of silence, and probes the servers that are late.
func (m *Manager) checkServers() {
	m.liveness.Tick()
	now := time.Now()
	manyStrained := m.manyStrained(now)
	for _, s := range m.roster {
		state, silence := m.liveness.State(s.member.ID), m.liveness.Silence(s.member.ID)
		if state == liveness.Down && (silence >= strainedDownAfter || !manyStrained && !s.isStrained(now)) {
			m.declareDown(s, "it has sent no heartbeat for "+silence.String())
		} else {
			s.health = max(s.health, min(state, liveness.Suspect))
		}
		if !s.isUp() && !s.isDown() && !s.probing {
			s.probing = true
			go m.probe(s, m.Endpoint.Peer(s.member.Addr), s.beats)
		}
	}
}

func (m *Manager) manyStrained(now time.Time) bool {
	strained := len(m.serversWhere(func(s *server) bool { return s.isStrained(now) }))
	return strained > 1 && strained*manyStrainedShare >= len(m.roster)
}

// probe tells a dead process from a slow one: only the dead refuse connections.
func (m *Manager) probe(s *server, peer *rpc.Peer, beats uint64) {
	ctx, cancel := context.WithTimeout(m.term.Context(), probeTimeout)
	defer cancel()
	_, err := partition.Describe.Call(ctx, peer, partition.Claim{})
	m.mu.Lock()
	defer m.mu.Unlock()
	s.probing = false
	if rpc.CodeOf(err) == rpc.Unreachable && s.beats == beats {
		m.declareDown(s, "it is late with its heartbeat and takes no connections")
		m.reconcileSoon()
	}
}

func (m *Manager) declareDown(s *server, reason string) {
	if !s.isDown() {
		s.health = liveness.Down
		m.record(partition.Event{Kind: partition.EventServerDown, Server: s.member.ID, Reason: reason})
	}
}

// rackByRack orders servers so that the racks take turns. The balancer gives a tie to the first,
// and among idle servers a surge of new ranges would otherwise all land in one rack.
func rackByRack(servers []*server) []*server {
	counts, turns := map[string]int{}, make(map[*server]int, len(servers))
	for _, s := range servers {
		turns[s] = counts[s.member.Rack]
		counts[s.member.Rack]++
	}
	slices.SortStableFunc(servers, func(a, b *server) int { return turns[a] - turns[b] })
	return servers
}

// candidates returns the best class of servers that has any members.
func (m *Manager) candidates(now time.Time) []*server {
	if trusted := m.serversWhere(func(s *server) bool { return m.isTrusted(s, now) }); len(trusted) > 0 {
		return rackByRack(trusted)
	}
	if willing := m.serversWhere(m.isWilling); len(willing) > 0 {
		return rackByRack(willing)
	}
	return rackByRack(m.serversWhere((*server).isUp))
}

func (m *Manager) isWilling(s *server) bool { return s.isUp() && !m.isDrained(s) }

func (m *Manager) isTrusted(s *server, now time.Time) bool {
	return m.isWilling(s) && !now.Before(s.probationUntil)
}

func (m *Manager) serversWhere(wanted func(*server) bool) (servers []*server) {
	for _, s := range m.roster {
		if wanted(s) {
			servers = append(servers, s)
		}
	}
	return servers
}
