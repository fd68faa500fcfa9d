package etcd

import (
	"cmp"
	"context"
	"slices"

	"strake/internal/coordinator"
	"strake/internal/membership"
)

// Memory is what a coordinator knows of its cluster apart from its state, and even if it has none.
type Memory interface {
	Incarnation() uint64 // 0 if it has known none.
	ToldOfOne() bool     // Whoever set it up has seen one.

	// Keep records the incarnation of its state, and fails if it has known another. Replace is for a rebuild.
	Keep(incarnation uint64) error
	Replace(incarnation uint64) error

	// Follow is given the lineage of each term that this coordinator leads, before the managers start.
	Follow(membership.Lineage) error

	// CheckDisk fails if its directory is another's now, or a bare mount point.
	CheckDisk() error
}

// incarnationOf is that of a running member, which has yet to record it in its first moments.
func (p raftPort) incarnationOf(ctx context.Context, m *member) (uint64, error) {
	if incarnation := p.memory.Incarnation(); incarnation != 0 {
		return incarnation, nil
	}
	g, err := m.readGuard(ctx)
	return g.Incarnation, err
}

// isKin reports whether Raft may hear a member that started with that incarnation. It may have been silent when m started,
// and Raft would take its log for one of ours. A founder started with none, and is asked. Two founders need
// not ask each other, since no second incarnation is founded while one of them answers.
func (p raftPort) isKin(ctx context.Context, m *member, peer coordinator.Member, incarnation uint64) bool {
	if _, shown := m.kin.Load(peer.ID); incarnation == 0 && (shown || m.incarnation == 0) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	if incarnation == 0 {
		response, err := askForReport.Call(ctx, peer.Peer(p.endpoint), reportRequest{Membership: p.membership.Current()})
		if response.Report.Incarnation == m.incarnation {
			m.kin.Store(peer.ID, nil)
		}
		return err == nil && cmp.Or(response.Report.Incarnation, m.incarnation) == m.incarnation
	}
	if m.incarnation != 0 {
		return incarnation == m.incarnation
	}
	own, err := p.incarnationOf(ctx, m)
	return err == nil && cmp.Or(own, incarnation) == incarnation
}

// restrictFounding lets a decision found a cluster only with a permit, which may be nil. Members that have forgotten
// everything hold and hear just what they did at the first start, so only an operator can tell the two apart.
// The members that the permit names count as empty if they do not answer, as long as a majority does.
func restrictFounding(d decision, reports []report, self int, permit *coordinator.FoundingPermit) decision {
	if permit == nil && d.action == found {
		return decision{reason: foundOrRebuild}
	}
	if permit == nil || len(tallyReports(reports, self).absent) > len(reports)/2 {
		return d
	}
	presumed := slices.Clone(reports)
	for i, r := range presumed {
		if r.State == absent && slices.Contains(permit.Without, r.ID) {
			presumed[i].State = empty
		}
	}
	if without := decide(presumed, self, 0); without.action == found {
		return without
	}
	return d
}
