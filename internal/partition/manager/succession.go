package manager

import (
	"context"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
)

// No change in progress is stored, so one that loses its leader between the yield and the open leaves its ranges stopped.
// A leader that resigns therefore finishes such changes first, and each new leader asks the owners for what is left.
// Neither is needed for safety. See journal/change-of-leader.md.

// listTimeout is long enough for an owner's heartbeats to have said the same.
const listTimeout = 2 * time.Second

// settleStep is long enough for a commit, and for a heartbeat of any server that has been given an order.
const settleStep = time.Second

// stopGate is passed by every change before it stops its ranges. The manager's lock guards it.
type stopGate struct {
	resignations int // The gate is closed while any is under way.
	entered      int // Changes that have passed, and have yet to commit or give up.
}

func (g *stopGate) tryEnter() bool {
	if g.resignations > 0 {
		return false
	}
	g.entered++
	return true
}

func (g *stopGate) leave() { g.entered-- }

// Settle lets no change stop its ranges until ctx ends. It returns once those that were stopped have been opened, or
// ctx ends, or this leader seems unable to open them: it has not committed for settleStep, or not heard an owner that it waits for.
func (s *Service) Settle(ctx context.Context) {
	m := s.leaderState.Holder()
	if m == nil {
		return
	}
	m.locked(func() { m.gate.resignations++ })
	context.AfterFunc(ctx, func() {
		m.locked(func() {
			m.gate.resignations--
			m.signalProgress()
		})
	})
	for m.settleForAStep(ctx) {
	}
}

// settleForAStep reports whether it is worth waiting for another.
func (m *Manager) settleForAStep(ctx context.Context) (goesOn bool) {
	step, cancel := context.WithTimeout(ctx, settleStep)
	defer cancel()
	began, synced := time.Now(), make(chan bool, 1)
	go func() { synced <- m.term.Sync(step) == nil }()
	isOpening := func(r *entry) bool { return r.busy() && r.state == partition.Opening }
	if m.await(step, func() (bool, error) { return m.gate.entered == 0 && !slices.ContainsFunc(m.ranges.all, isOpening), nil }) == nil {
		return false
	}
	m.locked(func() {
		goesOn = !slices.ContainsFunc(m.ranges.all, func(r *entry) bool {
			return (isOpening(r) || r.state == partition.Closing) && r.owner.heardAt.Before(began)
		})
	})
	return goesOn && ctx.Err() == nil && <-synced
}

// askOwners asks all the owners of inherited ranges at once which of those they serve. Heartbeats would tell too,
// and do before format 9, but a server may be resting, and the first of them to arrive proves nothing.
func (m *Manager) askOwners() {
	if !m.Format.AtLeast(format.V9) {
		return
	}
	inherited := map[*server][]partition.Assignment{}
	for _, r := range m.ranges.all {
		if r.owner != nil {
			inherited[r.owner] = append(inherited[r.owner], r.Assignment())
		}
	}
	for owner, assignments := range inherited {
		peer := owner.member.Peer(m.Endpoint)
		go func() {
			if listed, err := partition.ListRanges.CallWithin(m.term.Context(), listTimeout, peer, m.term.Epoch()); err == nil {
				m.locked(func() {
					if m.ranges.noteUnlisted(assignments, listed) {
						m.reconcileSoon()
					}
				})
			}
		}()
	}
}

// noteUnlisted marks those of an owner's inherited assignments that it has not listed, unless they have been replaced meanwhile.
func (rm *rangeMap) noteUnlisted(inherited, listed []partition.Assignment) (marked bool) {
	isListed := make(map[partition.Assignment]bool, len(listed))
	for _, assignment := range listed {
		isListed[assignment] = true
	}
	for _, assignment := range inherited {
		if r := rm.byID[assignment.Range]; r != nil && r.Assignment() == assignment && !isListed[assignment] {
			r.unlisted, marked = true, true
		}
	}
	return marked
}
