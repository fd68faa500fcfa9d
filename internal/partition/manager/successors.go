package manager

import (
	"cmp"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
	"strake/internal/stream"
)

// successor is the server that has been asked to stand by for a range.
type successor struct {
	server     *server
	assignment partition.Assignment // That the range had then.
	until      time.Time
}

func (r *entry) hasSuccessor(now time.Time) bool {
	return r.successor.assignment == r.Assignment() && now.Before(r.successor.until)
}

// successorAmong returns the range's successor, if it still stands by and is one of the candidates.
func (r *entry) successorAmong(candidates []*server, now time.Time) *server {
	if r.hasSuccessor(now) && slices.Contains(candidates, r.successor.server) {
		return r.successor.server
	}
	return nil
}

// nameSuccessors has other servers replay the logs of those that are overdue or held up, in the time that it takes to
// be sure that they have stopped or are slow. Nothing is recorded and nobody is disturbed, so a false alarm costs only that work.
func (m *Manager) nameSuccessors(c clusterConditions) {
	var threatened []int
	now, ailing := c.now, map[string]bool{}
	for i, r := range m.ranges.all {
		if r.owner == nil || r.owner.isDown() || r.busy() || r.hasSuccessor(now) {
			continue
		}
		if isHeldUp := r.mayLeaveForItsQueue(c); isHeldUp || r.owner.overdue {
			threatened, ailing[r.owner.machine()] = append(threatened, i), isHeldUp
		}
	}
	if len(threatened) == 0 {
		return
	}
	candidates := slices.DeleteFunc(m.servers.candidates(), func(s *server) bool { return s.overdue || ailing[s.machine()] })
	if len(candidates) == 0 {
		return
	}
	for i, chosen := range balancer.Rehome(m.placement.snapshot(candidates, now), threatened) {
		r := m.ranges.all[threatened[i]]
		m.askToStandBy(r, cmp.Or(m.failover.holderOf(r, now), candidates[chosen]), now)
	}
}

// mayLeaveForItsQueue reports whether the range has a long log, and a queue that no rise in its load explains.
func (r *entry) mayLeaveForItsQueue(c clusterConditions) bool {
	isLong := min(r.queue.Standing, c.now.Sub(r.since)) >= fallShowsFrom/4 && r.report.LogBytes >= quickReplayBytes
	mayLeave := r.hasRested(c.now) || r.needsNoRest(c.now)
	return isLong && c.severalMachines && !c.manyQueue && !r.owner.linkIsFull && !r.owner.saturation.hasRisen(c.now) && mayLeave
}

// askToStandBy returns a channel that tells whether the server has replayed the log.
func (m *Manager) askToStandBy(r *entry, to *server, now time.Time) <-chan bool {
	r.successor = successor{to, r.Assignment(), now.Add(partition.StandbyLife)}
	next := r.Range
	next.Owner, next.Epoch = to.member, m.epochAfter(r.Epoch)
	return m.sendStandBy(to, next, nil)
}

func (m *Manager) sendStandBy(to *server, next partition.Range, parent *stream.SetState) <-chan bool {
	request := partition.OpenRequest{Manager: m.term.Epoch(), ProcessIncarnation: to.incarnation, Range: next, Set: parent}
	replayed := make(chan bool, 1)
	go func() {
		_, err := partition.StandBy.CallWithin(m.term.Context(), partition.StandbyLife, request.Range.Owner.Peer(m.Endpoint), request)
		replayed <- err == nil
	}()
	return replayed
}
