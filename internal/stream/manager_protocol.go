package stream

import (
	"time"

	"strake/internal/coordinator"
	"strake/internal/limits"
	"strake/internal/rpc"
)

// What clients ask of the stream manager. Each is safe to repeat. Those that
// name a set fail with Fenced if it has a later epoch or no longer exists.
var (
	// Acquire raises the set's epoch, fences and seals every extent that
	// earlier owners have open, and returns what the set holds. It
	// fails with Unavailable while too few replicas answer to choose a length.
	Acquire = rpc.Procedure[Owner, SetState]{ID: 0x0301, Name: "streams.acquire"}

	// Preview returns what a set holds, and changes nothing. The answer may not be durable yet.
	Preview = rpc.Procedure[SetID, SetState]{ID: 0x030a, Name: "streams.preview"}

	// Allocate adds an open extent to the set. It fails with Unavailable when
	// fewer than three racks are up, and with Full when they have no room.
	Allocate = rpc.Procedure[AllocateRequest, Extent]{ID: 0x0302, Name: "streams.allocate"}

	// Commit changes the set atomically.
	Commit = rpc.Procedure[CommitRequest, rpc.None]{ID: 0x0303, Name: "streams.commit"}

	// Confirm succeeds only if the owner's epoch was the set's latest at some
	// instant during the call. It guards reads when no three replicas can.
	Confirm = rpc.Procedure[Owner, rpc.None]{ID: 0x0304, Name: "streams.confirm"}

	// Locate describes those of the given extents that exist.
	Locate = rpc.Procedure[[]ExtentID, []Extent]{ID: 0x0305, Name: "streams.locate"}

	// Hold keeps Blobs extents for another HoldDuration, even if no set lists them.
	Hold = rpc.Procedure[[]ExtentID, rpc.None]{ID: 0x0306, Name: "streams.hold"}

	// ShareUsage tells the manager how much of some Blobs extents one set needs,
	// and answers with how much all the sets that list each need together. A set
	// that has not said, in this term, counts as needing the whole extent.
	ShareUsage = rpc.Procedure[UsageRequest, []Usage]{ID: 0x0309, Name: "streams.usage"}

	// CheckSpace is answered from memory, cheaply enough for every server to poll.
	CheckSpace = rpc.Procedure[rpc.None, Space]{ID: 0x0308, Name: "streams.space"}

	// UseReserve lets one set at a time put blobs in the disks' reserves, in order to empty extents. It
	// answers with how many bytes it may write, which is zero while another set has the turn, or if they would be too few.
	UseReserve = rpc.Procedure[UseReserveRequest, int64]{ID: 0x030b, Name: "streams.borrow"}

	// EndReserveUse passes the turn on, which otherwise runs out.
	EndReserveUse = rpc.Procedure[SetID, rpc.None]{ID: 0x030c, Name: "streams.end-borrowing"}

	// Heartbeat is how an extent node joins the cluster and stays in it.
	Heartbeat = rpc.Procedure[NodeReport, NodeOrders]{ID: 0x0307, Name: "streams.heartbeat"}
)

const (
	// Reprieve is how long a Blobs extent outlives its last listing, which covers the reads that its owner
	// is making. One that takes longer is begun again. All garbage stays on the disks for this long, so it is short.
	Reprieve = 2 * time.Second

	// HoldDuration is how long one outlives its last Hold, the last answer that told a reader of it,
	// and the start of a manager's term, which knows of neither. A reader may stall for 30 s,
	// and needs a few more to renew its holds.
	HoldDuration = limits.ReadPin

	// HeartbeatInterval is how often an extent node that is in use reports.
	HeartbeatInterval = 250 * time.Millisecond
)

// Owner is a claim to a set.
type Owner struct {
	Set   SetID `cbor:"Set"`
	Epoch Epoch `cbor:"Epoch"`
}

// SetState is what a set holds.
type SetState struct {
	// Roots has the root last committed. A set that was relinked from others and
	// has committed none has theirs; a new set has none.
	Roots   [][]byte `cbor:"Roots"`
	Extents []Extent `cbor:"Extents"` // In order of ID.

	// Silent names the nodes, of those that hold the extents, that did not answer their
	// fence, or that the manager has not lately heard from.
	Silent []string `cbor:"Silent"`

	// ReadersKnown means that the manager keeps whatever earlier owners have told readers of. See KeepsAll.
	ReadersKnown bool `cbor:"ReadersKnown"`

	// FirstLog, unless zero, is one of Extents that is open and empty, for this owner to append to.
	FirstLog ExtentID `cbor:"FirstLog,omitempty"`

	// SharedLog names the Log extents that a set with more keys wrote before it was split. It is from format 10.
	SharedLog []ExtentID `cbor:"SharedLog,omitempty"`
}

// AllocateRequest is the argument of Allocate.
type AllocateRequest struct {
	Owner Owner  `cbor:"Owner"`
	Kind  Kind   `cbor:"Kind"`
	Token uint64 `cbor:"Token"` // A repeat with the same token, unless 0, gets the same extent within one term.

	// Prefer names nodes to use if they are fit, and Avoid nodes to use only if there is
	// no other way. Prefer wins.
	Prefer []string `cbor:"Prefer"`
	Avoid  []string `cbor:"Avoid"`

	// Near, in place of Prefer, asks for this node and those that follow it in a fixed
	// ring. So the same request gets the same nodes, whose syncs its extents can share.
	Near string `cbor:"Near"`

	// Apart names nodes whose failure the extent should survive. They and their racks are
	// a second choice. With Strict, the call fails with NotFound rather than use them all.
	Apart  []string `cbor:"Apart"`
	Strict bool     `cbor:"Strict"`
}

// CommitRequest is the argument of Commit.
type CommitRequest struct {
	Owner Owner `cbor:"Owner"`

	// Sequence rises from 1 with each commit of an epoch. One that is not above the
	// last applied is a repeat, and succeeds without effect.
	Sequence uint64 `cbor:"Sequence"`

	Root []byte `cbor:"Root"` // Replaces the set's roots, unless nil.

	// Seal gives lengths that the writer saw all three replicas acknowledge, and
	// beyond which it will acknowledge nothing.
	// An extent that is sealed already keeps its length.
	Seal []Seal `cbor:"Seal"`

	Link []ExtentID `cbor:"Link"` // Blobs extents of other sets to list here too; NotFound if one is gone.
	Drop []ExtentID `cbor:"Drop"` // Extents to list no longer, open or sealed.
	Keep []Kept     `cbor:"Keep"` // Those of Drop that a reader may have been told of, and not have held yet.

	// Retain names sealed Log extents that Root points into. They are Rows extents from now on, and are not replayed.
	Retain []ExtentID `cbor:"Retain,omitempty"`

	// KeepsAll means that Keep has every such extent, dropped or not, and that the owner will tell no reader of another.
	KeepsAll bool `cbor:"KeepsAll"`

	// Release ends the epoch: the owner has stopped serving and the root covers
	// all its log. Log extents and any that the set still has open are dropped.
	// Only a released set can be relinked.
	Release bool `cbor:"Release"`

	// Mirrored has the answer wait until a rebuild could not forget the commit, as one with a Link always does.
	Mirrored bool `cbor:"Mirrored"`
}

// Kept is a Blobs extent that is to last for some time yet, as if it were held.
type Kept struct {
	Extent ExtentID      `cbor:"Extent"`
	For    time.Duration `cbor:"For"`
}

// Usage is how many stored bytes of an extent are still needed.
type Usage struct {
	Extent    ExtentID `cbor:"Extent"`
	LiveBytes int64    `cbor:"LiveBytes"`
}

// UsageRequest is the argument of ShareUsage.
type UsageRequest struct {
	Set   SetID   `cbor:"Set"`
	Usage []Usage `cbor:"Usage"`
}

// NodeReport is an extent node's heartbeat.
type NodeReport struct {
	Node               rpc.Node     `cbor:"Node"`
	ProcessIncarnation uint64       `cbor:"Boot"` // Random, and new at each start: the manager then takes an Inventory.
	UsedBytes          int64        `cbor:"UsedBytes"`
	FreeBytes          int64        `cbor:"FreeBytes"` // That replicas may still take, on the disks that are not kept for logs.
	Failed             bool         `cbor:"Failed"`    // None of its disks takes writes.
	Disks              []DiskStatus `cbor:"Disks"`
	Damaged            []ExtentID   `cbor:"Damaged"` // Replicas found bad, repeated until they are replaced, deleted or read whole.

	FetchedBytes int64 `cbor:"FetchedBytes"` // For copies since it started, those in flight included.

	Manager coordinator.Epoch `cbor:"Manager"` // The highest that it has heard from.

	// Rest is how much later than usual the next heartbeat may be. See coordinator.Pacer.
	Rest time.Duration `cbor:"Rest,omitempty"`

	// Leaving names the first replicas of the disks that are being emptied. The manager moves them.
	Leaving []ExtentID `cbor:"Leaving,omitempty"`
}

// DiskStatus describes one of a node's disks.
type DiskStatus struct {
	Name       string `cbor:"Name"`
	Opening    uint64 `cbor:"Opening"`  // New each time that the node opens it, since it may then be another.
	Mendings   uint64 `cbor:"Mendings"` // How often since then a damaged replica has read whole. The manager takes an Inventory when it changes.
	UsedBytes  int64  `cbor:"UsedBytes"`
	FreeBytes  int64  `cbor:"FreeBytes"`
	Failure    string `cbor:"Failure"`    // Why it takes no writes, if it does not. Its replicas are then not counted on.
	Hung       bool   `cbor:"Hung"`       // The Failure is that it does not answer, which may pass.
	ScrubbedAt int64  `cbor:"ScrubbedAt"` // When the last whole pass of its scrub began, in Unix seconds; or 0.

	Volume uint64 `cbor:"Volume,omitempty"` // Disks of any nodes that have the same one share their free space, unless it is zero.

	// Unlisted means that the disk is to be emptied, once the manager finds room for that.
	Unlisted bool `cbor:"Unlisted,omitempty"`

	// ForLogs means that it takes blobs only if no other disk of its node works.
	ForLogs bool `cbor:"ForLogs,omitempty"`

	// Hard means that it is a hard disk. It does not count in its node's UsedBytes, FreeBytes or Failed.
	Hard bool `cbor:"Hard,omitempty"`
}

// NodeOrders answers a heartbeat.
type NodeOrders struct {
	Manager  coordinator.Epoch `cbor:"Manager"`
	NodeList uint64            `cbor:"Census"` // Its Digest, or zero if there is none yet.

	// MayEmpty means that what the node's unlisted disks hold would fit elsewhere.
	MayEmpty bool `cbor:"MayEmpty,omitempty"`
}

// ReserveBytes is how much of its capacity a disk keeps for the logs and tables that deleting data needs.
func ReserveBytes(capacityBytes int64) int64 { return min(capacityBytes/10, 1<<30) }

// UseReserveRequest is the argument of UseReserve.
type UseReserveRequest struct {
	Set        SetID `cbor:"Set"`
	LeastBytes int64 `cbor:"LeastBytes"` // Fewer would empty no extent, and the turn would only keep others waiting.
}

// UnlentBytes is the part of a reserve that not even a set which has borrowed may fill with blobs.
func UnlentBytes(reserveBytes int64) int64 { return reserveBytes / 4 }

// Space says whether the cluster has room for more data.
type Space struct {
	// Full means that fewer than three racks have a node above its reserve. Owners
	// then refuse writes that add data, and the reserve goes to deletes,
	// checkpoints, compaction and the set that has borrowed it.
	Full bool `cbor:"Full"`

	Encrypted bool `cbor:"Encrypted,omitempty"` // Every extent is, and every new one will be.

	HardDisks     bool  `cbor:"HardDisks,omitempty"`     // Sealed blob extents may be on them. The fields below are about SSDs.
	HardRoomBytes int64 `cbor:"HardRoomBytes,omitempty"` // HardDiskStatus.RoomBytes.

	// Crowded means that the SSDs are three quarters full, and are being emptied. Work that can wait should.
	Crowded bool `cbor:"Crowded,omitempty"`

	FreeCapacityBytes int64 `cbor:"RoomBytes"` // How much more could be stored. Zero if that is not known.

	// GrantBytes is what could still be borrowed if uploads took all that they can. A blob extent that is
	// no longer can be emptied however full the cluster gets. Zero if that is not known.
	GrantBytes int64 `cbor:"LoanBytes"`

	AnyNodeAvoidable bool `cbor:"AnyNodeAvoidable"` // Whichever node is left out, three racks have sound ones.
	Writable         bool `cbor:"Writable"`         // Three racks have a node that is up.
	RacksToSpare     bool `cbor:"RacksToSpare"`     // Three would still have sound ones if any three were lost.
}
