package manager

import (
	"context"
	"math"
	"slices"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// This file lets a range change hands with at most two commits in a row while it is stopped.
//
// A planned change needs one. PrepareLogs makes the replicas of the new logs while the old owners still serve, and HandOver
// then records their last commits, the new sets, the new epochs and the new logs together.
//
// A move can do with none. HandOver then comes while the old owner still serves, and the successor asks that one to yield.
//
// A failover needs two. HandOver records the new epochs. While that commits, Admit fences the old logs
// and makes the new ones, and then records the seals and the new logs together.

const (
	// firstLogTimeout is how long a takeover waits for its new log. After that its owner may as well begin to replay, and ask for a log itself.
	firstLogTimeout = 2 * time.Second

	// firstLogToken is that of an allocation which no owner has asked for.
	firstLogToken = math.MaxUint64
)

var errNotMirrored = rpc.Errorf(rpc.Unavailable, "the storage nodes have yet to mirror the takeover")

// preparedLog is a log extent whose replicas are being made, and which no set lists yet.
type preparedLog struct {
	near string
	made chan struct{} // Closed once the replicas exist, or cannot be made.

	// The leadership's lock guards these.
	creation *creation // Nil unless the replicas exist and are still unused.
	nodes    [stream.Replicas]*node
}

// PrepareLogs makes a log near each of the nodes, for a HandOver to come, and returns when that is over. Those that
// are unused when ctx ends are given up. A failure is of no account, since an owner can ask for a log itself.
func (m *Manager) PrepareLogs(ctx context.Context, nodes []string) {
	var logs []*preparedLog
	for _, near := range nodes {
		logs = append(logs, m.placer.prepareLog(ctx, stream.Successor{Node: near}))
	}
	for _, log := range logs {
		<-log.made
	}
}

func (pl *placer) prepareLog(ctx context.Context, successor stream.Successor) *preparedLog {
	p := &preparedLog{near: successor.Node, made: make(chan struct{})}
	go func() {
		defer close(p.made)
		if !pl.mirror.IsLatest() || pl.mirror.Behind() {
			return
		}
		id, err := pl.newID(ctx)
		if err != nil {
			return
		}
		c := pl.beginCreation(id, stream.AllocateRequest{Owner: successor.Owner, Kind: stream.Log, Near: successor.Node, Avoid: []string{successor.Avoid}})
		nodes, err := c.run(ctx)
		pl.mu.Lock()
		defer pl.mu.Unlock()
		if err != nil {
			c.end()
			return
		}
		p.creation, p.nodes = c, nodes
		if successor.Owner == (stream.Owner{}) {
			pl.prepared = append(pl.prepared, p)
		}
		context.AfterFunc(ctx, func() { pl.locked(func() { pl.endPreparation(p) }) })
	}()
	return p
}

// endPreparation gives up the log's replicas, unless they have just been recorded.
func (pl *placer) endPreparation(p *preparedLog) {
	if p.creation != nil {
		p.creation.end()
		p.creation = nil
		pl.prepared = slices.DeleteFunc(pl.prepared, func(other *preparedLog) bool { return other == p })
	}
}

// HandOver submits the handover as one change, and does not block. It fails only if sets cannot be replaced, and has
// then submitted nothing but the last commits. Any other step that it has to leave out is made up for by Admit.
func (m *Manager) HandOver(h stream.Handover) error {
	isLatest := m.mirror.IsLatest()
	m.mu.Lock()
	defer m.mu.Unlock()
	var ops []coordinator.Op
	defer func() { m.term.Submit(ops...) }()
	for _, last := range h.Last {
		committed, err := m.commitOps(last)
		if err != nil {
			m.log.Warn("an owner's last commit was refused, so its log must be fenced", "set", last.Owner.Set, "error", err)
		}
		ops = append(ops, committed...)
		if err == nil && h.SharesLog {
			ops = append(ops, m.releaseWithLog(last.Owner)...)
		}
	}
	if len(h.Replaces) > 0 {
		var made []stream.SetID
		for _, successor := range h.Successors {
			made = append(made, successor.Set)
		}
		relinked, err := m.relinkOps(h.Replaces, made)
		if err != nil {
			return err
		}
		ops = append(ops, relinked...)
	}
	ops = append(ops, h.Also...)
	for _, successor := range h.Successors {
		s := m.meta.sets[successor.Set]
		if !isLatest || !m.isNextOwner(s, successor.Owner) || m.reconciler.mayHaveForgottenOwner(s) {
			continue
		}
		ops = append(ops, m.raise(s, successor.Epoch).ops()...)
		if i := slices.IndexFunc(m.placer.prepared, func(p *preparedLog) bool { return p.near == successor.Node && inThreeRacks(p.nodes) }); i >= 0 {
			ops = append(ops, m.giveFirstLog(s, m.placer.prepared[i]))
		}
	}
	return nil
}

// giveFirstLog lists a prepared log in a set, as if its present owner had allocated it.
func (m *Manager) giveFirstLog(s *set, p *preparedLog) coordinator.Op {
	e := m.listNew(s, p.creation.id, stream.Log, p.nodes)
	m.placer.endPreparation(p)
	s.allocations = append(s.allocations, &allocation{token: firstLogToken, done: p.made, extent: e})
	return e.op()
}

// firstLog returns what giveFirstLog has given the set's present owner, if that is still open.
func (s *set) firstLog() *extent {
	for _, a := range s.allocations {
		if a.token == firstLogToken && !a.extent.sealed {
			return a.extent
		}
	}
	return nil
}

// Admit does for a successor all that its Acquire would, and gets it a first log. It follows HandOver, and is called once.
// The successor needs nothing more of the manager before it serves. If Admit fails, the successor must call Acquire.
func (m *Manager) Admit(ctx context.Context, successor stream.Successor) (state stream.SetState, err error) {
	if m.mirror.Behind() {
		return state, errNotMirrored
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var s *set
	var lacksLog, asks bool
	m.locked(func() {
		s, err = m.owned(successor.Owner)
		asks = err == nil && successor.Asks && s.firstLog() != nil
		lacksLog = err == nil && s.firstLog() == nil && m.hasRacksWithout(successor.Avoid)
	})
	if err != nil {
		return state, err
	}
	var log *preparedLog
	if lacksLog {
		log = m.placer.prepareLog(ctx, successor)
	}
	f := new(fencing)
	if !asks {
		f, err = m.depose(ctx, successor.Owner)
	}
	if err != nil {
		return state, err
	}
	if lacksLog {
		wait.Within(ctx, log.made, firstLogTimeout)
	}
	if err := m.sealer.sealFenced(f); err != nil {
		return state, err
	}
	m.locked(func() {
		s, err = m.owned(successor.Owner)
		if err != nil { // A later owner would not fence the new log.
			return
		}
		if lacksLog && log.creation != nil && inThreeRacks(log.nodes) {
			m.term.Submit(m.giveFirstLog(s, log))
		}
		state, err = m.describeSet(successor.Owner, f)
		if first := s.firstLog(); first != nil {
			state.FirstLog = first.id
		}
	})
	if err != nil {
		return state, err
	}
	err = m.mirrorTakeover(ctx, state.FirstLog != 0)
	m.locked(func() { s.bare = s.bare && (err != nil || state.FirstLog == 0 || s.epoch != successor.Epoch) })
	return state, err
}

// hasRacksWithout reports whether a new extent could do without the node. If not, reads should not wait for the attempt.
func (m *Manager) hasRacksWithout(id string) bool {
	return m.meta.nodes.countRacks(func(n *node) bool { return n.ID != id && n.takesWrites() && n.state == liveness.Up }) >= stream.Replicas
}

// mirrorTakeover waits until a rebuild would know of the seals and the new log, as it must before the owner does.
// If no log could be made then the mirror may take nothing either, and Acquire can let the owner serve reads without it.
func (m *Manager) mirrorTakeover(ctx context.Context, hasLog bool) error {
	if hasLog {
		return m.term.Sync(ctx)
	}
	if mirrored, err := m.mirror.TrySync(ctx); mirrored || err != nil {
		return err
	}
	return errNotMirrored
}
