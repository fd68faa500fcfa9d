package manager

import (
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
)

var livenessLimits = liveness.Limits{
	Tick:         tickInterval,
	SuspectAfter: 4 * stream.HeartbeatInterval,
	DownAfter:    8 * stream.HeartbeatInterval,
	Grace:        2 * time.Second,
}

const (
	// ejectDuration is how long a node is a second choice after failing a command.
	ejectDuration = time.Second

	maxNodes = 10_000
)

// node is an extent node as the manager knows it.
type node struct {
	// These are stored.
	rpc.Node
	number             uint64 // Stands for the node in extent records.
	adminState         stream.AdminState
	drainedIncarnation uint64        // The run of the node to which Draining applies.
	announcedAbsence   time.Duration // How long the operator expects it to be away, if it is Draining.

	replicas         []*extent
	fragments        []stream.ExtentID // They are no pointers, so the garbage collector need not follow ten million.
	unassessed       int               // So many of its first fragments have not been assessed since its condition changed.
	openReplicas     int64
	sealedBytes      int64
	hardBytes        int64                     // Those of them that are on hard disks.
	orphaned         []stream.ReplicaState     // Its orphaned replicas, as of its last inventory.
	sealedCopies     []stream.ReplicaState     // Its sealed replicas, as of its last inventory, of extents that a recovery has left on record as open and elsewhere. A foreign node lists any that is open.
	unprovedBytes    map[stream.ExtentID]int64 // The lengths of its fragments, as of its last inventory, of extents that have no such code on record.
	damaged          map[stream.ExtentID]bool  // The replicas that it has called damaged, in this run or an earlier one.
	storedDamage     []stream.ExtentID         // Those of them that its record lists.
	rechecking       int                       // So many of them are being read again.
	oldWritersFenced bool                      // This term has fenced here the writers from before a forced recovery.

	// These come from its last heartbeat, and are zero before the term's first.
	incarnation          uint64
	usedBytes, freeBytes int64 // Of its SSDs.
	hard                 room  // It has no disks unless the cluster may use them.
	bytesArriving        int64 // The bytes of the copies to it that are in flight.
	fetchedBytes         int64 // What it has fetched for copies, by its last report.
	failed               bool
	disks                []stream.DiskStatus
	onLeavingDisk        map[stream.ExtentID]bool // The replicas and fragments that it has asked to have moved.
	diskChanges          int                      // How often its disks have differed from those in the report before.
	refusedRack          string                   // The last rack that it asked for in vain.

	state         liveness.State
	twins         twinWatch
	beingRepaired bool // At its last review it was gone, and still had replicas on record.
	unheard       bool // Its heartbeats have stopped, whatever its callers say.
	health        health.State
	condition     condition // The condition of any replica here that is not known to be broken.
	absentSince   time.Duration
	ejectedUntil  time.Duration
	admitted      bool // Its record is durable, so the node list names it.
	listRead      bool // This term needs nothing more from the list that it had.
	foreign       bool // It holds replicas that this cluster cannot have made.
	shutOut       bool // The membership has removed it for good.
	dismissed     bool // An operator's last order for it, in this term, was to leave.

	needy               bool // It is being brought up to its share of the data.
	copiesIn, copiesOut int
	errands             []*errand // Those that wait for it.
	demotions
	pendingCommands
	joinState
}

func newNode(number uint64, member rpc.Node) *node {
	n := &node{Node: member, number: number, condition: sound}
	n.barred, n.damaged = map[stream.ExtentID]bool{}, map[stream.ExtentID]bool{}
	n.forgetCommands()
	return n
}

// hold adds sealed bytes to the node's counts, or takes them out.
func (n *node) hold(bytes int64, hard bool) {
	n.sealedBytes += bytes
	if hard {
		n.hardBytes += bytes
	}
}

// ssdBytes are those of its sealed bytes that are not on hard disks.
func (n *node) ssdBytes() int64 { return n.sealedBytes - n.hardBytes }

// holdings counts the replicas and fragments that are recorded on the node.
func (n *node) holdings() int { return len(n.replicas) + len(n.fragments) }

// present reports whether the node can be expected to carry out commands.
func (n *node) present() bool { return n.reachable() && !n.failed }

// confirmed reports whether the node is known to have its replicas, and not only presumed to.
func (n *node) confirmed() bool { return n.present() && n.reconciled && !n.unheard }

// inventoried reports whether the node's last inventory was of the disks that it has now.
func (n *node) inventoried() bool {
	return n.reconciled && n.inventoriedAt.diskChanges == n.diskChanges
}

// dependable reports whether another node may stop on the strength of this one's replicas.
func (n *node) dependable() bool { return n.confirmed() && n.inventoried() }

// presumed reports whether all that is held against a member is that this term, which is still young, has not checked its replicas.
func (n *node) presumed(termAge time.Duration) bool {
	const firstInventoriesTime = 2 * time.Minute
	return n.present() && n.isMember() && !n.unheard && !n.everReconciled && termAge < firstInventoriesTime
}

// reachable reports whether the node can be expected to serve its replicas.
func (n *node) reachable() bool { return n.state != liveness.Down && !n.foreign }

// staying reports whether the operator wants the node to keep replicas.
func (n *node) staying() bool {
	return n.adminState == stream.Serving || n.adminState == stream.Draining
}

// eligible reports whether the node may be given replicas to keep.
func (n *node) eligible() bool { return n.isMember() && n.present() && n.staying() }

// takesWrites reports whether the node may be given new extents. One that is being removed is a last resort,
// so that its rack counts until it is empty.
func (n *node) takesWrites() bool {
	return n.eligible() || n.isMember() && n.present() && n.adminState == stream.Leaving && n.incarnation != 0 && !n.shutOut
}

// Avoid makes a node a second choice for new extents, as if it had just failed a command. It does not block.
func (m *Manager) Avoid(id string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.meta.nodesByID[id]; n != nil {
		m.eject(n)
	}
}

// Writable reports whether three racks have a node that can take new extents, and no takeover
// must wait for the writers from before a forced recovery. It does not block.
func (m *Manager) Writable() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.forgottenBelow() > 0 && m.meta.nodes.countRacks((*node).mayServeOldOwner) == stream.Replicas && m.reconciler.somePredatesRecovery() {
		return false
	}
	return m.meta.nodes.threeRacksAreUp()
}
