package extent

import (
	"slices"

	"strake/internal/stream"
)

// A disk that is leaving takes no new replica, and serves those that it has. The heartbeats name them, and the manager
// moves them to other disks or nodes. It deletes each from the disk only once another has taken its place, the mirror's too.
// While the manager finds no room for them, the disk stays in full service, or else its node would be full.

// CanDrain reports whether a disk can be emptied. One that has failed cannot, but one that hangs may answer again.
func (n *Node) CanDrain(name string) bool {
	s := n.storeNamed(name)
	return s != nil && !s.health.hasFailed()
}

// Drain has a disk emptied if it can be, and reports whether it must stay for that. It is to be called until the disk may go.
func (n *Node) Drain(name string) (stays bool) {
	s := n.storeNamed(name)
	if s == nil || !n.CanDrain(name) {
		return false
	}
	n.placing.Lock()
	defer n.placing.Unlock()
	s.unlisted.Store(true)
	// In this order, since a copy ends as its replica enters the table.
	stays = s.copier.busy() || len(s.table.ids()) > 0 || n.isLastWithNodeList(s)
	if leaving := !stays || n.mayEmpty.Load(); !s.leaving.Swap(leaving) && leaving {
		s.log.Info("the disk is being emptied")
	}
	return stays
}

// isLastWithNodeList reports whether no disk that stays has stored as late a node list as s has. A rebuild goes by it.
func (n *Node) isLastWithNodeList(s *store) bool {
	return !slices.ContainsFunc(n.stores(), func(other *store) bool {
		return !other.unlisted.Load() && other.savedFetch.Load() >= s.savedFetch.Load()
	})
}

// Keep has a disk take new replicas, though it may have been leaving. See Disk.ForLogs.
func (n *Node) Keep(name string, forLogs bool) {
	if s := n.storeNamed(name); s != nil {
		s.forLogs.Store(forLogs)
		s.unlisted.Store(false)
		s.leaving.Store(false)
	}
}

func (s *store) leavingReplicas() []stream.ExtentID {
	if !s.leaving.Load() {
		return nil
	}
	return s.table.ids()
}

// isEmptied reports whether the node has lost nothing if it loses the disk.
func (s *store) isEmptied() bool { return s.leaving.Load() && len(s.table.ids()) == 0 }

// isWholeCopyOf reports whether s has all of another's replicas, each as good and as long. Neither store may have been started.
func (s *store) isWholeCopyOf(other *store) bool {
	copies := map[stream.ExtentID]stream.ReplicaState{}
	for _, r := range s.inventory() {
		copies[r.Extent] = r
	}
	originals := other.table.states()
	return len(originals) > 0 && !slices.ContainsFunc(originals, func(original stream.ReplicaState) bool {
		copied, has := copies[original.Extent]
		return !has || copied.Length < original.Length || compareWorth(copied, original) < 0
	})
}
