package manager

import (
	"slices"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// A new term asks every node for an inventory. These spread that over a few
// seconds in a large cluster, so that it does not hold up takeovers.
const (
	maxInventories  = 4
	pausePerReplica = time.Microsecond / 2
)

const inventoryTimeout = 30 * time.Second

// inventoryInterval bounds the time for which a node can lack a replica, and the manager not know.
const inventoryInterval = 10 * time.Minute

// routineInterval differs from node to node, so that their inventories drift apart.
func (n *node) routineInterval() time.Duration {
	return inventoryInterval - time.Minute - time.Duration(n.number%600)*100*time.Millisecond
}

func (n *node) mayGiveInventory() bool { return n.state != liveness.Down && !n.failed }

// takeInventory compares what a node holds with the record.
func (rc *reconciler) takeInventory(n *node) {
	ctx := rc.term.Context()
	if rc.inventorySlots.Acquire(ctx) != nil {
		return // The term is over.
	}
	defer rc.inventorySlots.Release()
	var peer *rpc.Peer
	var lapses int
	var began time.Duration
	var routine, partial bool
	var version storageVersion
	rc.locked(func() {
		n.commandInFlight = n.mayGiveInventory()
		if !n.commandInFlight { // It went during the wait, and owes one on its return.
			return
		}
		peer, lapses, began, version = rc.peer(n), n.lapses, rc.now, n.storageVersion()
		partial = slices.ContainsFunc(n.disks, func(d stream.DiskStatus) bool { return d.Failure != "" })
		routine = n.inventoryAt > rc.now
		if !routine {
			n.inventoryAt = never
		}
		n.routineAt, n.touched = rc.now+n.routineInterval(), map[stream.ExtentID]bool{}
	})
	if peer == nil {
		return
	}
	held, err := stream.Inventory.CallWithin(ctx, inventoryTimeout, peer, rc.term.Epoch())
	if err == nil {
		err = rc.recallForgotten(ctx, n, peer)
	}
	if err == nil {
		err = rc.fenceUnrecorded(ctx, n, peer, held)
	}
	r := reconciliation{reconciler: rc, node: n, lapses: lapses, held: held, routine: routine, unprovedBytes: map[stream.ExtentID]int64{}}
	if err == nil {
		rc.admit(n, held)
		r.run()
	}
	rc.locked(func() {
		if err != nil {
			rc.log.Debug("a node gave no inventory", "node", n.ID, "error", err)
			if routine {
				n.routineAt = rc.now + ejectDuration
			} else {
				n.inventoryAt = rc.now + ejectDuration
			}
		} else if r.stands() {
			r.finish()
			n.partial, n.inventoriedAt = partial, version
			rc.recheckMended(n)
			rc.awaitQuiet(n, began)
			rc.joins.startJoining()
		}
		n.commandInFlight, n.touched = false, nil
	})
	_ = wait.Sleep(ctx, time.Duration(len(held))*pausePerReplica) // Nothing follows if the term has ended.
}

// admit records a new node, which may then join, unless its replicas cannot be this cluster's.
// Then a disk is in the wrong machine or the coordinators have lost their state, and
// the IDs of its replicas may be given out again.
func (rc *reconciler) admit(n *node, held []stream.ReplicaState) {
	var joining bool
	rc.locked(func() {
		neverJoined := !n.isMember() && n.tenure == 0
		foreign := slices.ContainsFunc(held, func(r stream.ReplicaState) bool { return neverJoined || r.Extent.Whole() >= rc.meta.ids.reserved })
		if foreign && !n.foreign {
			rc.announce("node %s is not used: it holds replicas that the coordinators never made; "+
				"keep its disks as they are, and %s", n.ID, coordinator.SeeIncarnations)
		}
		if foreign != n.foreign {
			n.foreign = foreign
			rc.tracker.review(n)
			rc.assessor.assessReplicas(n)
		}
		if foreign {
			n.inventoryAt = never
			n.sealedCopies = slices.DeleteFunc(slices.Clone(held), func(r stream.ReplicaState) bool {
				return rc.meta.extents[r.Extent] == nil || rc.meta.extents[r.Extent].sealed
			})
		} else if !n.admitted {
			joining = true
			if !rc.noMirror {
				n.stage = pending
			}
			rc.term.Submit(n.op())
		}
	})
	if !joining {
		return
	}
	// The mirror needs members first. Nothing that is stored on this one counts until the mirror has it, and so this too.
	if _, err := rc.mirror.TrySync(rc.term.Context()); err == nil {
		rc.locked(func() {
			n.admitted = true
			if n.stage == joined {
				rc.joins.welcome(n)
			}
		})
	}
}
