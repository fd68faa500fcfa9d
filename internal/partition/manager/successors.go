package manager

import (
	"cmp"
	"context"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
)

// successor is the server that has been asked to stand by for a range.
type successor struct {
	server *server
	claim  partition.Claim // That the range had then.
	until  time.Time
}

// successorAmong returns the range's successor, if it still stands by and is one of the candidates.
func (r *entry) successorAmong(candidates []*server, now time.Time) *server {
	if s := r.successor; s.claim == r.Claim() && now.Before(s.until) && slices.Contains(candidates, s.server) {
		return s.server
	}
	return nil
}

// holderOf returns a server that could replay the range's long log from its own disk, however narrow the links are.
// It may be on probation, since the writing of that log may have filled its link.
func (m *Manager) holderOf(r *entry) *server {
	if !r.isSlowToMove(m.peakTraffic) || r.failures > len(r.report.LogHolders) {
		return nil
	}
	var holders []*server
	for _, id := range r.report.LogHolders {
		if s := m.servers[id]; s != nil && s != r.owner && m.isFit(s) && !s.overdue {
			holders = append(holders, s)
		}
	}
	if len(holders) == 0 {
		return nil
	}
	return holders[int(r.ID)%len(holders)]
}

// isBetterOpenedElsewhere is for a range that went to a server without its log, as when a new manager has had no
// report of the last owner. A replay that has not read a quarter in hopelessAfter would stop the range for too long.
func (m *Manager) isBetterOpenedElsewhere(r *entry, now time.Time) bool {
	return r.replay.quickerElsewhere && r.failures == 0 && now.Sub(r.since) >= hopelessAfter && m.holderOf(r) != nil
}

// nameSuccessors has other servers replay the logs of those that are overdue, in the time that it takes to
// be sure that they have stopped. Nothing is recorded and nobody is disturbed, so a false alarm costs only that work.
func (m *Manager) nameSuccessors(now time.Time) {
	var threatened []int
	for i, r := range m.ranges {
		if r.owner != nil && r.owner.overdue && !r.owner.isDown() && !r.busy() && !now.Before(r.successor.until) {
			threatened = append(threatened, i)
		}
	}
	if len(threatened) == 0 {
		return
	}
	candidates := slices.DeleteFunc(m.candidates(), func(s *server) bool { return s.overdue })
	if len(candidates) == 0 {
		return
	}
	for i, chosen := range balancer.Rehome(m.snapshot(candidates, now), threatened) {
		r := m.ranges[threatened[i]]
		to := cmp.Or(m.holderOf(r), candidates[chosen])
		r.successor = successor{to, r.Claim(), now.Add(partition.StandbyLife)}
		request := partition.OpenRequest{Manager: m.term.Epoch(), Boot: to.boot, Range: r.Range}
		request.Range.Owner, request.Range.Epoch = to.member, m.epochAfter(r.Epoch)
		go func() {
			ctx, cancel := context.WithTimeout(m.term.Context(), partition.StandbyLife)
			defer cancel()
			_, _ = partition.StandBy.Call(ctx, request.Range.Owner.Peer(m.Endpoint), request) // A takeover can do without.
		}()
	}
}
