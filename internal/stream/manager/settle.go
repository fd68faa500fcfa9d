package manager

import (
	"math"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	never = time.Duration(math.MaxInt64)

	settleTimeout     = 30 * time.Second
	maxSettledPerCall = 1024

	// strayCommandLife is how long after a node answers again that a command which
	// it left unanswered is thought able to take effect all the same.
	strayCommandLife = 30 * time.Second
)

// reconciler brings each node into line with the record. It takes inventories (inventory.go, reconcile.go),
// fences the writers that a recovery has forgotten (recovery.go), and tells nodes of seals and deletions.
// What it has yet to do is in each node's pendingCommands, which the leadership's lock guards.
type reconciler struct {
	*leadership
	meta      *metadata
	assessor  *assessor
	tracker   *nodeTracker
	placer    *placer
	repairer  *repairer
	joins     *joinController
	fragments *fragmentRepairer
	converter *converter

	inventorySlots wait.Slots // Each inventory in flight has one.
}

// pendingCommands is what a node has yet to be told or asked. One call is in flight at
// a time, so an inventory never crosses a deletion. Nothing is queued for a node
// that is absent: its next inventory shows what it has missed.
type pendingCommands struct {
	commandInFlight bool // A call is in flight.
	inventoryAt     time.Duration
	routineAt       time.Duration  // When an inventory is due though nothing has happened.
	reconciled      bool           // An inventory has been taken since it last started or came back.
	inventoriedAt   storageVersion // What it was when the last inventory that succeeded began.
	partial         bool           // The last inventory was taken while a disk had failed, which may hold more than it listed.
	fenceDeferred   bool           // See fenceUnrecorded.
	everReconciled  bool           // In this term.
	lapses          int            // How often reconciled was cleared, to spot one during an inventory.

	unsealed map[stream.ExtentID]bool // Sealed extents of which it has yet to be told.
	unwanted map[stream.ExtentID]bool // True if the replica is whole, and so may be adopted.
	garbage  map[stream.ExtentID]bool // Those of the unwanted that the mirror knows no set to list.

	// quietAt is when unanswered commands will have had their effect, if any. An
	// inventory is due then.
	quietAt time.Duration

	// barred names live extents that a deletion may yet reach here, and that
	// must therefore not be copied here: the new replica would vanish.
	barred map[stream.ExtentID]bool

	// touched names the extents of which the inventory in flight may be out of
	// date. It is nil when there is none.
	touched map[stream.ExtentID]bool
}

func (n *node) forgetCommands() {
	n.inventoryAt, n.reconciled = 0, false
	n.lapses++
	n.garbage = map[stream.ExtentID]bool{}
	n.unsealed, n.unwanted = map[stream.ExtentID]bool{}, map[stream.ExtentID]bool{}
}

func (n *node) touch(id stream.ExtentID) {
	if n.touched != nil {
		n.touched[id] = true
	}
}

func (n *node) settleSeal(id stream.ExtentID) {
	if n.present() {
		n.unsealed[id] = true
	}
}

// discard notes that the node may have a replica which is not on record.
func (n *node) discard(id stream.ExtentID, whole bool) {
	if n.present() {
		n.unwanted[id] = whole
	}
}

// awaitQuiet follows an inventory that began at the given time.
func (rc *reconciler) awaitQuiet(n *node, began time.Duration) {
	if n.quietAt == never {
		n.quietAt = rc.now + strayCommandLife
	}
	if began < n.quietAt {
		n.inventoryAt = min(n.inventoryAt, n.quietAt)
	} else {
		clear(n.barred)
	}
}

// sendNextCommand starts the node's next command, if it has any and is free.
func (rc *reconciler) sendNextCommand(n *node) {
	if n.commandInFlight || !rc.tracker.liveness.Heard(n) {
		return
	}
	if n.fenceDeferred && rc.mirror.IsLatest() {
		n.fenceDeferred, n.inventoryAt = false, 0
	}
	if due := n.inventoryAt <= rc.now || n.reconciled && n.routineAt <= rc.now; due && n.mayGiveInventory() {
		n.commandInFlight = true
		go rc.takeInventory(n)
		return
	}
	if !n.present() || len(n.unsealed)+len(n.unwanted) == 0 {
		return
	}
	request := stream.SettleRequest{Manager: rc.term.Epoch(), Delete: rc.chooseDeletions(n), Seal: rc.chooseSeals(n)}
	if len(request.Seal)+len(request.Delete) > 0 {
		n.checkCommandable()
		n.commandInFlight = true
		go rc.settle(n, rc.peer(n), request)
	}
}

func (rc *reconciler) chooseSeals(n *node) (seals []stream.Seal) {
	for id := range n.unsealed {
		if e := rc.meta.extents[id]; e == nil || e.slot(n) < 0 || n.mayHaveMore(e) {
			delete(n.unsealed, id)
		} else {
			seals = append(seals, stream.Seal{Extent: id, Length: e.length})
		}
		if len(seals) == maxSettledPerCall {
			break
		}
	}
	return seals
}

// chooseDeletions goes through the node's unwanted replicas. One of a live extent
// is adopted if it is better than one on record, and kept while it might be.
func (rc *reconciler) chooseDeletions(n *node) (ids []stream.ExtentID) {
	fragments := 0 // A returning node may have thousands that must all be kept, and each takes long to judge.
	for id, whole := range n.unwanted {
		switch e := rc.meta.extents[id]; {
		case id.IsFragment():
			fragments++
			if rc.mayDeleteFragment(n, id, whole) {
				ids = append(ids, id)
			}
		case e == nil:
			ids = append(ids, id)
		case e.slot(n) >= 0:
			delete(n.unwanted, id)
		case n.barred[id] || n.mayHaveMore(e) || rc.repairer.copyTarget(e) == n || rc.converter.isConverting(e):
		// An open extent was only ever written where it is recorded, unless the record has gone back.
		case !e.sealed && id >= rc.forgottenBelow() || e.secureInSomeForm(rc.now):
			ids = append(ids, id)
			n.barred[id], n.unwanted[id] = true, false
		case !e.hasReplicas():
			if whole && !e.coding.readable() { // Repair can cut the missing fragments from it.
				rc.assessor.assess(e)
			}
		// What a recovery has forgotten may be left only on a node that is leaving. It then leaves once repair has copied it.
		case whole && (n.staying() || id < rc.forgottenBelow() && !e.readable()) && rc.repairer.adopt(e, n, false):
			delete(n.unwanted, id)
			n.settleSeal(id)
		}
		if max(len(ids), fragments) == maxSettledPerCall {
			break
		}
	}
	return ids
}

// secure reports whether all three replicas are known, and not just presumed, to be good. It is false if there are none.
func (e *extent) secure() bool {
	for _, n := range e.holders() {
		if !n.inventoried() || n.unsealed[e.id] {
			return false
		}
	}
	return e.health().copies() == stream.Replicas
}

func (rc *reconciler) settle(n *node, peer *rpc.Peer, request stream.SettleRequest) {
	ctx := rc.term.Context()
	if rc.term.Sync(ctx) != nil {
		rc.locked(func() { request = n.withoutMirror(request) })
		if len(request.Delete) == 0 || rc.mirror.Term.Sync(ctx) != nil {
			rc.locked(func() { n.commandInFlight = false })
			return
		}
	}
	response, err := stream.Settle.CallWithin(ctx, settleTimeout, peer, request)

	rc.mu.Lock()
	defer rc.mu.Unlock()
	n.commandInFlight = false
	for _, id := range request.Delete {
		if err == nil {
			delete(n.unwanted, id)
			delete(n.garbage, id)
		}
		if rpc.CodeOf(err) != rpc.Unknown {
			delete(n.barred, id)
		}
	}
	if err != nil {
		rc.log.Debug("a node could not be told of seals and deletions", "node", n.ID, "error", err)
		rc.noteFailure(n, err)
		return
	}
	for _, seal := range request.Seal {
		delete(n.unsealed, seal.Extent)
	}
	for _, id := range response.Incomplete {
		rc.assessor.markBroken(rc.meta.extents[id], n)
	}
}

// withoutMirror cuts a request down to the deletions that a rebuild would order too.
func (n *node) withoutMirror(request stream.SettleRequest) stream.SettleRequest {
	request.Seal = nil
	request.Delete = slices.DeleteFunc(request.Delete, func(id stream.ExtentID) bool {
		if !n.garbage[id] {
			delete(n.barred, id)
		}
		return !n.garbage[id]
	})
	return request
}
