package manager

import (
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// A new term asks every node for an inventory. These spread that over a few
// seconds in a large cluster, so that it does not hold up takeovers.
const (
	maxInventories = 4
	inventoryPause = 20 * time.Millisecond
)

const inventoryTimeout = 30 * time.Second

// takeInventory compares what a node holds with the record.
func (m *Manager) takeInventory(n *node) {
	ctx := m.term.Context()
	if m.inventorySlots.Acquire(ctx) != nil {
		return // The term is over.
	}
	defer m.inventorySlots.Release()
	var peer *rpc.Peer
	var lapses int
	var began time.Duration
	m.locked(func() {
		peer, lapses, began = m.peer(n), n.lapses, m.now
		n.inventoryAt, n.touched = never, map[stream.ExtentID]bool{}
	})
	held, err := command(ctx, inventoryTimeout, peer, stream.Inventory, m.term.Epoch())
	if err == nil {
		err = m.fenceUnrecorded(ctx, n, peer, held)
	}
	if err == nil {
		m.admit(n, held)
	}
	m.locked(func() {
		if err != nil {
			m.log.Debug("a node gave no inventory", "node", n.ID, "error", err)
			n.inventoryAt = m.now + shunDuration
		} else if n.lapses == lapses && n.admitted && !n.foreign {
			m.reconcile(n, held)
			m.awaitQuiet(n, began)
		}
		n.tending, n.touched = false, nil
	})
	_ = wait.Sleep(ctx, inventoryPause) // Nothing follows if the term has ended.
}

// admit makes a new node a member, unless its replicas cannot be this cluster's.
// Then a disk is in the wrong machine or the coordinators have lost their state, and
// the IDs of its replicas may be given out again.
func (m *Manager) admit(n *node, held []stream.ReplicaState) {
	var joining bool
	m.locked(func() {
		foreign := slices.ContainsFunc(held, func(r stream.ReplicaState) bool { return !n.admitted || r.Extent >= m.ids.reserved })
		if foreign && !n.foreign {
			m.announce("node %s is not used: it holds replicas that the coordinators never made; "+
				"restore their state, or empty its disk and restart it", n.ID)
		}
		if foreign != n.foreign {
			n.foreign = foreign
			m.review(n)
			m.assessReplicas(n)
		}
		if foreign {
			n.inventoryAt = never
		} else if joining = !n.admitted; joining {
			m.term.Submit(n.op())
		}
	})
	if joining && m.term.Sync(m.term.Context()) == nil {
		m.locked(func() {
			n.admitted = true
			m.announce("node %s in rack %s has joined", n.ID, n.Rack)
		})
	}
}

// reconcile passes over replicas that were being made or changed while the node
// answered: one created just after its list was taken would seem to be missing.
func (m *Manager) reconcile(n *node, held []stream.ReplicaState) {
	inFlux := n.touched
	n.touched, n.reconciled, n.unexplained = nil, true, nil
	seen := make([]bool, len(n.replicas))
	for _, replica := range held {
		e, id := m.extents[replica.Extent], replica.Extent
		switch {
		case inFlux[id] || m.creating[id]:
		case e == nil && (m.deleted.has(id) || id >= m.forgottenBelow() && holdsNothing(replica)):
			n.discard(id, false)
		case e == nil:
			n.unexplained = append(n.unexplained, id)
		case e.slot(n) < 0:
			n.discard(id, e.sealed && !replica.Damaged && replica.Length >= e.length)
		default:
			seen[e.positions[e.slot(n)]] = true
			m.reconcileReplica(e, n, replica)
			if e.unclaimed() {
				n.unexplained = append(n.unexplained, id)
			}
		}
	}
	if len(n.unexplained) > 0 {
		m.announce("node %s holds %d replicas that no record explains; they are kept", n.ID, len(n.unexplained))
	}
	missing := 0
	for position, e := range n.replicas {
		if !seen[position] && !inFlux[e.id] {
			missing++
			m.markBroken(e, n)
		}
	}
	if missing > 0 {
		m.announce("node %s has lost %d of its %d replicas", n.ID, missing, len(n.replicas))
	}
}

func (m *Manager) reconcileReplica(e *extent, n *node, replica stream.ReplicaState) {
	switch slot := e.slot(n); {
	case replica.Damaged || replica.Sealed && replica.Length < e.length:
		m.markBroken(e, n)
	case !e.sealed:
		e.stuck = e.stuck || !replica.Writable
		m.assess(e)
	case !replica.Sealed || replica.Length > e.length: // The node's answer will say if it is short.
		n.settleSeal(e.id)
	case e.broken[slot]:
		e.broken[slot] = false
		m.assess(e)
	}
}
