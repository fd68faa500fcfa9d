package stream

import (
	"time"

	"strake/internal/rpc"
)

// A disk is an SSD unless its operator calls it a hard disk. Every extent is made on SSDs. Only a copy that the
// manager orders puts anything on a hard disk, and it orders that only for sealed blobs, from format 9.

// DefaultHardAfter is for how long a sealed blob extent stays on SSDs.
const DefaultHardAfter = 6 * time.Hour

var (
	// SetHardAfter is an operator's order to the stream manager, which replaces DefaultHardAfter.
	SetHardAfter = rpc.Procedure[time.Duration, rpc.None]{ID: 0x0350, Name: "streams.set-hard-after"}

	// Demote has some blob extents moved to hard disks without waiting for their age. It answers with those of all that it
	// names which have begun to move, as they then will go on doing. A new term forgets the others.
	Demote = rpc.Procedure[DemoteRequest, []ExtentID]{ID: 0x0351, Name: "streams.demote"}
)

// DemoteRequest is the argument of Demote.
type DemoteRequest struct {
	Move []ExtentID `cbor:"Move"`
	Ask  []ExtentID `cbor:"Ask"` // These are left as they are.
}

// HardDiskStatus describes all of a cluster's hard disks.
type HardDiskStatus struct {
	After     time.Duration `cbor:"After"`
	HeldBytes int64         `cbor:"HeldBytes"` // Of the replicas and fragments that are on them.

	// RoomBytes is how much more could move to them, counting one copy. That leaves a tenth of each for repair.
	RoomBytes int64 `cbor:"RoomBytes"`

	Full bool `cbor:"Full"` // Too few racks have room on them, so old blobs stay on SSDs.
}

// RoomOnAllDisks is how much more of blobs could be stored in time, counting one copy.
func (s ClusterStatus) RoomOnAllDisks() int64 {
	if s.HardDisks == nil {
		return s.FreeCapacityBytes
	}
	return s.FreeCapacityBytes + s.HardDisks.RoomBytes
}
