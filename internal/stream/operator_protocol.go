package stream

import (
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// What operators ask of the stream manager.
var (
	// Status is answered from memory, in time that grows with nodes but not extents.
	Status = rpc.Procedure[rpc.None, ClusterStatus]{ID: 0x0320, Name: "streams.status"}

	// Verify reads the replicas of the next page of extents, on the nodes that are up. What it finds
	// wrong is then repaired.
	Verify = rpc.Procedure[VerifyRequest, Verification]{ID: 0x0321, Name: "streams.verify"}

	// Drain readies nodes for a restart: they get no new extents until they have
	// restarted or Undrain is called. It fails with Invalid if fewer than three
	// racks would be left to take writes.
	Drain = rpc.Procedure[Selection, rpc.None]{ID: 0x0322, Name: "streams.drain"}

	// Undrain takes back a Drain, or a Remove.
	Undrain = rpc.Procedure[Selection, rpc.None]{ID: 0x0323, Name: "streams.undrain"}

	// Remove starts to move all replicas off nodes, for good. Status shows each as
	// Leaving, and then as Removed once it may be switched off. It fails with
	// Invalid if fewer than three racks would remain, if the rest lack room, or if
	// a node that is down has the only copy of an extent.
	Remove = rpc.Procedure[Selection, rpc.None]{ID: 0x0324, Name: "streams.remove"}

	// OpenLogs lists the open Log extents that a set writes, oldest first.
	OpenLogs = rpc.Procedure[SetID, []Extent]{ID: 0x0325, Name: "streams.open-logs"}

	// ForceSeals seals each extent that is Unsealable at its longest replica that
	// answers, which may lack acknowledged bytes. It returns how many it has forced.
	// It is told which nodes were up when the operator gave the order, and gives up nothing that may be on those.
	ForceSeals = rpc.Procedure[[]string, int64]{ID: 0x0328, Name: "streams.force-seals"}

	// DropOrphaned deletes the Orphaned replicas of the nodes that are up, and counts them.
	DropOrphaned = rpc.Procedure[rpc.None, int64]{ID: 0x0329, Name: "streams.drop-unexplained"}

	// WriteOff takes the Unfenced nodes to be switched off, so that takeovers go on, and those that
	// JoiningAwaits to be gone for good, so that new nodes join. It names them all.
	WriteOff = rpc.Procedure[rpc.None, []string]{ID: 0x032a, Name: "streams.write-off"}

	// ListLost returns, in order, the first of the extents from the given one on that are Lost or Unsealable.
	ListLost = rpc.Procedure[ExtentID, []ExtentID]{ID: 0x032b, Name: "streams.list-lost"}
)

// Selection names one node, or else every node of one rack.
type Selection struct {
	Node string `cbor:"Node"`
	Rack string `cbor:"Rack"`

	// AwayFor is for Drain: how long the nodes may then be down before their replicas are copied elsewhere.
	AwayFor time.Duration `cbor:"AwayFor"`
}

// AdminState is what the operator wants of a node.
type AdminState uint8

// The numbers are stored.
const (
	Serving  AdminState = 0
	Draining AdminState = 1 // Keeps its replicas, and gets no more.
	Leaving  AdminState = 2 // Its replicas are being moved elsewhere.
	Removed  AdminState = 3 // Holds nothing that is needed.
)

func (d AdminState) String() string {
	return [...]string{"serving", "draining", "leaving", "emptied"}[d]
}

// ClusterStatus is the stream layer's health.
type ClusterStatus struct {
	Manager coordinator.Epoch `cbor:"Manager"`
	Nodes   []NodeStatus      `cbor:"Nodes"` // In order of ID.
	Extents ExtentCounts      `cbor:"Extents"`
	Repair  RepairProgress    `cbor:"Repair"`
	Full    bool              `cbor:"Full"`   // As in Space.
	Events  []Event           `cbor:"Events"` // The latest of this term, oldest first.

	// Orphaned counts the replicas that are kept because the records say neither who needs them,
	// nor that they were deleted.
	Orphaned      int64 `cbor:"Unexplained"`
	OrphanedBytes int64 `cbor:"UnexplainedBytes"`
	// Unfenced names the nodes that have been down since a forced recovery of the coordinators, if they are in enough
	// racks to be serving an owner from before it. Takeovers wait for them.
	Unfenced []string `cbor:"Unfenced"`

	// JoiningAwaits names the members that cannot store the node list, if too few others can for a new node to join.
	JoiningAwaits []string `cbor:"JoiningAwaits,omitempty"`

	Mirror  MirrorStatus  `cbor:"Mirror"`
	Erasure ErasureStatus `cbor:"Erasure,omitzero"`

	HardDisks *HardDiskStatus `cbor:"HardDisks,omitempty"` // Nil unless the cluster uses some.

	BalanceBytesLeft int64 `cbor:"BalanceBytesLeft"` // What the nodes that hold far less than their share have yet to be given.

	FreeCapacityBytes int64 `cbor:"RoomBytes"` // How much more could be stored, counting one copy.
	FreeCapacityKnown bool  `cbor:"RoomKnown"` // Three racks have reported.
}

// MirrorStatus describes the copy of the managers' state on the extent nodes.
type MirrorStatus struct {
	Nodes    []string      `cbor:"Nodes"`    // Those that are known to hold all of it. A new term knows of none until its first snapshot.
	ShortFor time.Duration `cbor:"ShortFor"` // For how long those have been fewer than Replicas, with no new snapshot.

	BehindFor time.Duration `cbor:"BehindFor"` // For how long it has held back allocations, links, seals or deletions.
	Awaited   []string      `cbor:"Awaited"`   // After a full stop of the coordinators: the nodes whose part of it has yet to be read.
	Outdated  bool          `cbor:"Outdated"`  // It is later than the coordinators' own state, so they do nothing.
}

// NodeStatus describes one extent node.
type NodeStatus struct {
	Node rpc.Node `cbor:"Node"`

	// Up means that the node sends heartbeats and that the manager has compared
	// its replicas with the record since it last started.
	Up         bool          `cbor:"Up"`
	Silence    time.Duration `cbor:"Silence"`
	Failed     bool          `cbor:"Failed"` // None of its disks takes writes.
	Disks      []DiskStatus  `cbor:"Disks"`
	Full       bool          `cbor:"Full"` // Its free space is below its reserve.
	AdminState AdminState    `cbor:"Duty"`

	// Presumed means that the node is not Up only because this manager is new, and has yet to make that comparison.
	Presumed bool `cbor:"Presumed,omitempty"`

	// Twinned means that the node is not Up because two processes report under its name. The manager goes on using it.
	Twinned bool `cbor:"Twinned,omitempty"`

	UsedBytes    int64 `cbor:"UsedBytes"`
	FreeBytes    int64 `cbor:"FreeBytes"`
	Replicas     int64 `cbor:"Replicas"`
	OpenReplicas int64 `cbor:"OpenReplicas"`

	// NeededReplicas is, for a node that is draining, how many of its extents lack a copy elsewhere.
	NeededReplicas int64 `cbor:"NeededReplicas"`

	// AwaitedFor is, for a node that is absent, how much longer repair will wait for it.
	AwaitedFor time.Duration `cbor:"AwaitedFor"`

	// CannotEmpty means that its unlisted disks stay in service, for want of room elsewhere.
	CannotEmpty bool `cbor:"CannotEmpty,omitempty"`
}

// ExtentCounts sums up the extents.
type ExtentCounts struct {
	Total           int64 `cbor:"Total"`
	Open            int64 `cbor:"Open"`
	UnderReplicated int64 `cbor:"UnderReplicated"` // With fewer than three good copies on nodes that are up.
	Lost            int64 `cbor:"Lost"`            // With none.
	Unsealable      int64 `cbor:"Unsealable"`      // Open, and with too few replicas answering to tell their length.
	Bytes           int64 `cbor:"Bytes"`           // Sealed lengths, counting one copy of each.
}

// RepairProgress describes the copying of replicas.
type RepairProgress struct {
	Copying        int64 `cbor:"Copying"`              // Copies in flight, including moves for balance.
	BytesLeft      int64 `cbor:"BytesLeft"`            // To bring every sealed extent to three copies on nodes that are staying.
	BytesCopied    int64 `cbor:"BytesCopied"`          // In this term.
	BytesPerSecond int64 `cbor:"BytesPerSecond"`       // Lately; or 0, if too little has been copied to tell.
	LacksSpace     bool  `cbor:"LacksRoom"`            // Some copy is waiting for a node with room for it.
	LacksRacks     bool  `cbor:"LacksRacks,omitempty"` // Some fragment is waiting for a rack that has no other of its extent.
}

// Event is something that an operator would want to know had happened.
type Event struct {
	Time time.Time `cbor:"Time"`
	Text string    `cbor:"Text"`
}

// VerifyRequest is the argument of Verify.
type VerifyRequest struct {
	From ExtentID `cbor:"From"`
}

// MaxProblems is how many a Verification lists.
const MaxProblems = 20

// Verification counts extents by what reading their replicas found.
type Verification struct {
	Extents          int64    `cbor:"Extents"`
	UnderReplicated  int64    `cbor:"UnderReplicated"` // A replica is missing, or on a node that is down.
	SameRack         int64    `cbor:"SameRack"`
	LengthMismatch   int64    `cbor:"LengthMismatch"`
	ChecksumMismatch int64    `cbor:"ChecksumMismatch"`
	Problems         []string `cbor:"Problems"` // The first few, in words.

	Next ExtentID `cbor:"Next"` // Where to go on from, or zero at the end.
	Left int64    `cbor:"Left"` // How many extents come after that.
}

// Add counts the next page.
func (v *Verification) Add(page Verification) {
	v.Extents += page.Extents
	v.UnderReplicated += page.UnderReplicated
	v.SameRack += page.SameRack
	v.LengthMismatch += page.LengthMismatch
	v.ChecksumMismatch += page.ChecksumMismatch
	v.Problems = append(v.Problems, page.Problems...)
	v.Problems, v.Next, v.Left = v.Problems[:min(len(v.Problems), MaxProblems)], page.Next, page.Left
}

// Clean reports whether nothing was wrong.
func (v Verification) Clean() bool {
	return v.UnderReplicated+v.SameRack+v.LengthMismatch+v.ChecksumMismatch == 0
}

// Pin keeps every sealed extent of rows and blobs from deletion, for as long as it is renewed. So a backup
// can read what ranges listed while it was in force. Every step but the first fails if it has expired.
var Pin = rpc.Procedure[PinRequest, rpc.None]{ID: 0x0330, Name: "streams.pin"}

// PinDuration is how long a pin outlasts its last step.
const PinDuration = time.Minute

// PinID is a random number that names a pin.
type PinID uint64

// PinStep is what is done to a pin. Each step renews it, but for the last.
type PinStep uint8

// The numbers are part of the wire format.
const (
	BeginPin  PinStep = 1
	RenewPin  PinStep = 2
	NarrowPin PinStep = 3 // It need not keep the extents that are made from now on.
	EndPin    PinStep = 4
)

// PinRequest is the argument of Pin.
type PinRequest struct {
	ID   PinID   `cbor:"ID"`
	Step PinStep `cbor:"Step"`
}
