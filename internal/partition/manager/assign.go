package manager

import (
	"context"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// reassignment gives ranges new owners and epochs, all in one commit.
type reassignment struct {
	stream.Handover
	ranges []*entry // One for each successor.

	// predecessor is as in partition.OpenRequest. There is then only one range.
	predecessor *partition.Range
}

// add takes a range that has its new owner and epoch. Avoid is as in stream.Successor.
func (a *reassignment) add(r *entry, avoid string) {
	a.ranges, a.Also = append(a.ranges, r), append(a.Also, r.put())
	a.Successors = append(a.Successors, stream.Successor{Owner: r.streamOwner(), Node: r.Owner.ID, Avoid: avoid, Asks: a.predecessor != nil})
}

func (r *entry) streamOwner() stream.Owner {
	return stream.Owner{Set: stream.SetID(r.ID), Epoch: r.Epoch}
}

// assign gives a range to a server under a new epoch. The caller must call reassign before it lets go of the lock.
func (m *Manager) assign(a *reassignment, r *entry, to *server) {
	var avoid string
	if r.owner != nil && !r.owner.isUp() {
		avoid = r.Owner.ID
	}
	r.owner, r.Owner = to, to.member
	r.Epoch = m.epochAfter(r.Epoch)
	a.add(r, avoid)
}

// reassign submits the assignments, and opens the ranges.
func (m *Manager) reassign(a *reassignment, now time.Time) {
	_ = m.streams.HandOver(a.Handover) // It replaces no set, and so cannot fail.
	for i := range a.ranges {
		m.launch(a.ranges[i:i+1], a.Successors[i:i+1], partition.OpenRequest{Predecessor: a.predecessor}, now)
	}
}

// epochAfter also passes every epoch from before a forced recovery, by which a
// later term knows that the assignment was made since.
func (m *Manager) epochAfter(last stream.Epoch) stream.Epoch {
	return stream.Epoch(m.term.Epoch().Resume(uint64(last + 1)))
}

// launch opens a run of adjacent ranges whose new assignments have been submitted. It completes the order for each.
func (m *Manager) launch(run []*entry, successors []stream.Successor, order partition.OpenRequest, now time.Time) {
	staged := m.routes.stage(routesOf(run))
	for i, r := range run {
		ctx, interrupt := context.WithCancelCause(m.term.Context())
		r.interrupt, r.lost, r.incarnation, r.assignedAt = interrupt, "", r.owner.incarnation, now
		r.state, r.since, r.replay = partition.Opening, now, replayProgress{awaitsOrder: true}
		r.predecessor = partition.Assignment{}
		if order.Predecessor != nil {
			r.predecessor = order.Predecessor.Assignment()
		}
		r.unlisted, r.isHurried, r.boundFor, r.queue = false, false, nil, balancer.Queue{}
		request := order
		request.Manager, request.ProcessIncarnation, request.Range, request.SkipGap, request.LeastVersion = m.term.Epoch(), r.incarnation, r.Range, r.skipGap, m.least
		go func() {
			defer interrupt(nil)
			m.finishOpen(r, m.open(ctx, r, successors[i], request, staged))
		}()
	}
}

// open tells the routers and the owner of an assignment, once it is durable. If it can, it first shuts out the
// earlier owners and gets the new one a log, so that the owner need not ask the coordinators for anything.
func (m *Manager) open(ctx context.Context, r *entry, successor stream.Successor, request partition.OpenRequest, staged uint64) error {
	if state, err := m.streams.Admit(ctx, successor); err == nil {
		request.Set = &state
		if !slices.ContainsFunc(state.Extents, func(e stream.Extent) bool { return !e.Sealed && e.ID != state.FirstLog }) {
			request.Predecessor = nil // It has been fenced after all.
		}
	}
	if request.Set == nil {
		if err := m.term.Sync(m.term.Context()); err != nil {
			return err
		}
	}
	m.locked(func() {
		r.replay = replayProgress{earned: time.Since(r.since)}
		if r.madeBy != nil {
			r.madeBy.durable = time.Now()
		}
	})
	m.routes.publish(staged)
	_, err := partition.Open.Call(ctx, request.Range.Owner.Peer(m.Endpoint), request)
	return err
}

func (m *Manager) finishOpen(r *entry, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.signalProgress()
	now := time.Now()
	owed, madeBy := r.owedSplit, r.madeBy
	r.interrupt, r.owedSplit, r.madeBy, r.predecessor = nil, nil, nil, partition.Assignment{}
	if m.term.Context().Err() != nil {
		return // The owner is not at fault, and the failure detector may already serve the next term.
	}
	if err != nil {
		r.lost = "it could not be opened: " + err.Error()
		if rpc.CodeOf(err) != rpc.Unreachable || r.owner.isUp() {
			m.failover.countFailure(r, "it could not open a range", now)
		}
		m.reconcileSoon()
		return
	}
	r.enter(partition.Serving, now)
	r.seenAtBeat = r.owner.beats
	if madeBy != nil {
		madeBy.logIfSlow(r.ID, now)
	}
	if owed != nil && r.owner != owed.slow && r.settled() && !m.settings.BalancerOff {
		r.surgeSplitAt = now
		m.start(owed.resumedAt(r.owner))
	}
	if len(m.settings.Drains) > 0 {
		m.reconcileSoon() // The next move of a drain need not wait for a tick.
	}
}
