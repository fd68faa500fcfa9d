package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

// A new node gets no extent and no part of the mirror until the node list that names it is on the disks of earlier members
// in three racks, or in two of a cluster's three. A rebuild that has no doubt then meets that list, however old its own is.
// So does a forced recovery, which must fence the new node too: the racks that lack the list can neither take a write nor let a node join.

const (
	syncListTimeout = 3 * time.Second
	joinRetryPause  = 500 * time.Millisecond

	// Once two racks of three have stored the list, a third that takes longer than this counts as not up. The new node may be its relief.
	thirdRackGrace = 500 * time.Millisecond

	leastKeeperRacks = 2
)

// joinController lets new nodes join.
type joinController struct {
	*leadership
	meta      *metadata
	tracker   *nodeTracker
	publisher *nodeListPublisher
	replaced  func(id string) bool

	// The leadership's lock guards this, and each node's joinState.
	joining bool // Members are being asked to store a list that names new nodes.
}

// joinStage is how far a node has come.
type joinStage uint8

const (
	joined  joinStage = iota
	pending           // Its record says that it has not joined.
	passed            // Its record says that it has, and is not durable yet.
)

// joinState is a node's part in joining.
type joinState struct {
	stage      joinStage
	waitWaived bool // An operator has written off the members that it was waiting for.
	cannotList bool // It is a member, and failed, or was too slow, when the node list was last to be stored.

	tenure       stream.Tenure // As its record has it (retirement.go),
	listedTenure stream.Tenure // and as the node list may.
	retiring     bool          // The members have yet to store a list which says that it has retired.
}

// isMember reports whether the node has joined, and so may hold replicas.
func (n *node) isMember() bool { return n.admitted && n.stage == joined }

func (n *node) isReadyToJoin() bool {
	return n.admitted && n.stage == pending && n.confirmed() && !n.isRetired()
}

// neededRacks is in how many racks the list must be stored before a node joins.
// Fewer than leastRacks do only once the others have been written off.
func neededRacks(withMembers, up int, waitWaived bool) int {
	if waitWaived {
		return min(up, stream.Replicas)
	}
	return min(max(up, leastRacks(withMembers)), stream.Replicas)
}

// leastRacks is a majority, or else as many as a recovery waits for.
func leastRacks(withMembers int) int { return min(withMembers, withMembers/2+1, stream.Replicas) }

// listKeepers are the members that may be asked to store the node list.
type listKeepers []*node

func (jc *joinController) listKeepers() listKeepers {
	return slices.DeleteFunc(listKeepers(slices.Clone(jc.meta.nodes)), func(n *node) bool { return !n.isMember() || jc.shutOut(n.ID) && !n.present() })
}

func (n *node) canList() bool { return n.present() && !n.cannotList }

// racks counts those with a member, and those with one that can store the list.
func (all listKeepers) racks() (withMembers, up int) {
	isUp := map[string]bool{}
	for _, n := range all {
		isUp[n.Rack] = isUp[n.Rack] || n.canList()
	}
	for _, rackIsUp := range isUp {
		if rackIsUp {
			up++
		}
	}
	return len(isUp), up
}

// onePerRack prefers those that have not failed. A node whose inventory is due may have a list that this term has yet to read.
func (all listKeepers) onePerRack() []*node {
	chosen := map[string]*node{}
	for _, n := range all {
		if other := chosen[n.Rack]; n.present() && n.reconciled && (other == nil || other.cannotList) {
			chosen[n.Rack] = n
		}
	}
	return slices.SortedFunc(maps.Values(chosen), func(a, b *node) int { return cmp.Compare(a.number, b.number) })
}

// joiningAwaits lists the members that cannot store the node list, if that keeps a node from joining.
func (jc *joinController) joiningAwaits() []*node {
	if !slices.ContainsFunc(jc.meta.nodes, func(n *node) bool { return n.isReadyToJoin() && !n.waitWaived }) {
		return nil
	}
	all := jc.listKeepers()
	if withMembers, up := all.racks(); up >= neededRacks(withMembers, up, false) {
		return nil
	}
	return slices.DeleteFunc(all, (*node).canList)
}

// writeOffAwaited lets the nodes that are waiting join, and returns the members that they were waiting for.
func (jc *joinController) writeOffAwaited() []*node {
	awaited := jc.joiningAwaits()
	for _, n := range awaited {
		jc.announce("node %s is taken to be gone for good, by an operator's order", n.ID)
	}
	for _, n := range jc.meta.nodes {
		n.waitWaived = n.waitWaived || len(awaited) > 0 && n.isReadyToJoin()
	}
	return awaited
}

// startJoining lets in together all nodes that are ready, unless an attempt is under way.
func (jc *joinController) startJoining() {
	if jc.joining || !slices.ContainsFunc(jc.meta.nodes, (*node).isReadyToJoin) || !jc.mirror.IsLatest() {
		return
	}
	jc.joining = true
	joiners := slices.DeleteFunc(slices.Clone(jc.meta.nodes), func(n *node) bool { return !n.isReadyToJoin() })
	for _, n := range joiners {
		jc.endRetirement(n)
	}
	await := jc.spreadList(joiners)
	go func() {
		synced := await()
		if !jc.finishJoining(jc.term.Context(), joiners, synced) && wait.Sleep(jc.term.Context(), joinRetryPause) != nil {
			return
		}
		jc.locked(func() {
			jc.joining = false
			jc.startJoining()
		})
	}()
}

// spreadList asks a member of each rack to store the present node list. Await is awaitLists for those calls, and takes the lock.
func (jc *joinController) spreadList(joiners []*node) (await func() (synced int)) {
	jc.publisher.relist()
	request := stream.SyncNodeListRequest{Manager: jc.term.Epoch(), Nodes: nodeIDs(joiners)}
	asked := jc.listKeepers().onePerRack()
	outcomes := make(chan listOutcome, len(asked))
	for _, n := range asked {
		peer := jc.peer(n)
		go func() {
			_, err := stream.SyncNodeList.CallWithin(jc.term.Context(), syncListTimeout, peer, request)
			outcomes <- listOutcome{n, err == nil}
		}()
	}
	grace := thirdRackGrace
	if withMembers, _ := jc.listKeepers().racks(); leastRacks(withMembers) > leastKeeperRacks {
		grace = syncListTimeout
	}
	return func() int { return jc.awaitLists(asked, outcomes, grace) }
}

type listOutcome struct {
	node   *node
	stored bool
}

// awaitLists returns in how many racks the list has been stored, and notes which members could not store it in time.
func (jc *joinController) awaitLists(asked []*node, outcomes <-chan listOutcome, grace time.Duration) (synced int) {
	late := slices.Clone(asked)
	var graceOver <-chan time.Time
	for synced < stream.Replicas && jc.mayYetStore(late, synced) {
		select {
		case outcome := <-outcomes:
			late = slices.DeleteFunc(late, func(n *node) bool { return n == outcome.node })
			jc.locked(func() { outcome.node.cannotList = !outcome.stored })
			if outcome.stored {
				synced++
			}
			if synced == leastKeeperRacks && graceOver == nil {
				graceOver = time.After(grace)
			}
		case <-graceOver:
			jc.locked(func() {
				for _, n := range jc.listKeepers() {
					n.cannotList = n.cannotList || slices.Contains(late, n) || n.present() && !n.reconciled
				}
			})
			return synced
		}
	}
	return synced
}

// mayYetStore reports whether a call is unanswered, or a third rack is wanted whose members have yet to give their inventories.
func (jc *joinController) mayYetStore(late []*node, synced int) (may bool) {
	jc.locked(func() {
		may = len(late) > 0 || synced == leastKeeperRacks && slices.ContainsFunc(jc.listKeepers(), func(n *node) bool { return n.canList() && !n.reconciled })
	})
	return may
}

// finishJoining reports whether any node has joined, given in how many racks the list that names them has been stored.
func (jc *joinController) finishJoining(ctx context.Context, joiners []*node, synced int) bool {
	jc.locked(func() {
		withMembers, up := jc.listKeepers().racks()
		joiners = slices.DeleteFunc(joiners, func(n *node) bool { return synced < neededRacks(withMembers, up, n.waitWaived) })
		for _, n := range joiners {
			n.stage = passed
			jc.tracker.store(n)
		}
	})
	if len(joiners) == 0 {
		return false
	}
	// The mirror needs members first. Nothing that is stored on these counts until the mirror has it, and so this too.
	if _, err := jc.mirror.TrySync(ctx); err != nil {
		return false
	}
	jc.locked(func() {
		for _, n := range joiners {
			jc.welcome(n)
		}
	})
	return true
}

func (jc *joinController) welcome(n *node) {
	n.stage = joined
	jc.announce("node %s in rack %s has joined", n.ID, n.Rack)
}
