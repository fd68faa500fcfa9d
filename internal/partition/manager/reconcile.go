package manager

import (
	"context"
	"errors"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// A range whose Opens keep failing waits longer each time, and longest while no
	// server could do better.
	firstRetryDelay  = 50 * time.Millisecond
	maxRetryDelay    = 2 * time.Second
	outageRetryDelay = 3 * time.Second

	// outageAftermath is how long after an outage a failure is still put down to it.
	outageAftermath = time.Second

	maxDrainMoves = 4 // At once, from one server.
)

// reconcile compares each range with what is known of its owner, and starts
// whatever would set it right. It keeps no memory of what it started before.
func (m *Manager) reconcile(now time.Time) {
	climate := m.survey(now)
	var homeless []int
	var ailments []ailment
	for i, r := range m.ranges {
		switch ailment := r.diagnose(climate); {
		case ailment == "":
		case r.busy():
			r.interrupt(errors.New(string(ailment)))
		case now.Sub(r.failedAt) >= r.retryDelay(climate):
			homeless, ailments = append(homeless, i), append(ailments, ailment)
		}
	}
	if len(homeless) > 0 {
		m.failOver(homeless, ailments, now)
	}
	if len(m.settings.Drains) > 0 {
		m.evacuate(now)
	}
}

func (r *entry) retryDelay(c climate) time.Duration {
	switch {
	case r.lost == "":
		return 0
	case c.lastOutage.Equal(c.now):
		return outageRetryDelay
	case r.failures <= 1:
		return 0
	}
	return backOff(firstRetryDelay, r.failures-2, maxRetryDelay)
}

// failOver gives new owners to the ranges at the given indexes, all at once.
func (m *Manager) failOver(indexes []int, ailments []ailment, now time.Time) {
	for i, index := range indexes {
		if ailments[i] == cannotWrite || ailments[i] == handoverStuck {
			m.countFailure(m.ranges[index], now)
		}
	}
	candidates := m.candidates(now)
	if len(candidates) == 0 {
		return
	}
	chosen := balancer.Rehome(m.snapshot(candidates, now), indexes)
	for i, index := range indexes {
		r, to := m.ranges[index], candidates[chosen[i]]
		from := r.owner
		if ailments[i] == ownerRestarted || ailments[i] == notReported {
			if from.isUp() && !m.isDrained(from) && r.failures == 0 {
				to = from // After a restart of everything, this brings back the old balance.
			}
			r.failures++
		}
		if ailments[i] == ownerDown {
			m.lastFailover = now
		}
		r.PlacedByHand = r.PlacedByHand && to == from
		m.assign(r, to, now)
		if from != nil {
			m.record(partition.Event{
				Kind: partition.EventFailover, Reason: string(ailments[i]), Server: from.member.ID,
				From: []partition.RangeID{r.ID}, To: []partition.Range{r.Range},
			})
		}
	}
}

// countFailure notes that a range's owner could not serve it. The first failure
// in a row is held against the owner; later ones suggest that the range is at fault.
func (m *Manager) countFailure(r *entry, now time.Time) {
	r.failedAt = now
	if now.Sub(m.lastOutage) < outageAftermath {
		r.failures = max(r.failures, 2)
		return
	}
	if r.failures == 0 {
		r.owner.blame(now)
	}
	r.failures++
}

// candidates returns the best class of servers that has any members.
func (m *Manager) candidates(now time.Time) []*server {
	if trusted := m.serversWhere(func(s *server) bool { return m.isTrusted(s, now) }); len(trusted) > 0 {
		return trusted
	}
	if willing := m.serversWhere(m.isWilling); len(willing) > 0 {
		return willing
	}
	return m.serversWhere((*server).isUp)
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

// evacuate moves ranges off drained servers, a few at a time.
func (m *Manager) evacuate(now time.Time) {
	moving := map[*server]int{}
	for _, r := range m.ranges {
		if r.busy() {
			moving[r.owner]++
		}
	}
	var leaving []int
	for i, r := range m.ranges {
		if r.settled() && m.isDrained(r.owner) && moving[r.owner] < maxDrainMoves && now.After(r.restUntil) {
			leaving = append(leaving, i)
			moving[r.owner]++
		}
	}
	candidates := m.candidates(now)
	if len(leaving) == 0 || len(candidates) == 0 || m.isDrained(candidates[0]) {
		return
	}
	for i, chosen := range balancer.Rehome(m.snapshot(candidates, now), leaving) {
		m.start(&change{
			kind: partition.EventMove, reason: "its server is being drained",
			sources: []*entry{m.ranges[leaving[i]]}, parts: []part{{candidates[chosen], 1}},
		})
	}
}

// assign gives a range to a server under a new epoch.
func (m *Manager) assign(r *entry, to *server, now time.Time) {
	r.owner, r.Owner = to, to.member
	r.Epoch = max(r.Epoch+1, stream.Epoch(m.term.Epoch().Floor()))
	m.term.Submit(r.put())
	m.launch([]*entry{r}, now)
}

// launch opens a run of adjacent ranges whose new claims have been submitted.
func (m *Manager) launch(run []*entry, now time.Time) {
	staged := m.routes.stage(routesOf(run))
	for _, r := range run {
		ctx, interrupt := context.WithCancelCause(m.term.Context())
		r.interrupt, r.lost, r.boot, r.assignedAt = interrupt, "", r.owner.boot, now
		r.state, r.since = partition.Opening, now
		request := partition.OpenRequest{Manager: m.term.Epoch(), Boot: r.boot, Range: r.Range}
		go func() {
			defer interrupt(nil)
			m.finishOpen(r, m.open(ctx, request, staged))
		}()
	}
}

func (m *Manager) open(ctx context.Context, request partition.OpenRequest, staged uint64) error {
	if err := m.term.Sync(m.term.Context()); err != nil {
		return err
	}
	m.routes.publish(staged)
	_, err := partition.Open.Call(ctx, m.Endpoint.Peer(request.Range.Owner.Addr), request)
	return err
}

func (m *Manager) finishOpen(r *entry, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.signalProgress()
	now := time.Now()
	r.interrupt = nil
	if err != nil {
		r.lost = "it could not be opened: " + err.Error()
		if rpc.CodeOf(err) != rpc.Unreachable || r.owner.isUp() {
			m.countFailure(r, now)
		}
		m.reconcileSoon()
		return
	}
	r.enter(partition.Serving, now)
	r.seenAtBeat, r.owner.failures = r.owner.beats, 0
}
