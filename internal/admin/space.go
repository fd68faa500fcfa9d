package admin

import (
	"slices"
	"time"

	"strake/internal/stream"
)

// Space sums up the disks of the nodes that are up. Only HardDisks counts any but the SSDs.
type Space struct {
	UsedBytes         int64 `json:"used_bytes"`
	FreeBytes         int64 `json:"free_bytes"`
	FreeCapacityBytes int64 `json:"room_bytes"` // What clients could still store, as three copies or under the code that is in use.

	BalanceBytesLeft int64 `json:"balance_bytes_left"` // To move to the nodes that hold far less than their share.

	HardDisks *HardDisks `json:"hard_disks,omitempty"` // Nil unless the cluster uses some.

	// ScrubbedAt is a time since which every replica has been read and checked. It is zero until that is so.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
}

// HardDisks sums up the hard disks, in the form that strake hard-disks status --json prints.
type HardDisks struct {
	UsedBytes    int64   `json:"used_bytes"`
	FreeBytes    int64   `json:"free_bytes"`
	RoomBytes    int64   `json:"room_bytes"` // How much more of blobs could move to them.
	Full         bool    `json:"full"`
	AfterSeconds float64 `json:"after_seconds"` // The age at which blobs move.
}

func classOf(d stream.DiskStatus) string {
	if d.Hard {
		return "hdd"
	}
	return "ssd"
}

func hardDisksFull(s *Status) string {
	if hard := s.Streams.HardDisks; hard == nil || !hard.Full {
		return ""
	}
	return "The hard disks are full, so old blobs stay on the SSDs."
}

func describeSpace(streams stream.ClusterStatus) Space {
	space, scrubbed := Space{FreeCapacityBytes: max(streams.FreeCapacityBytes, streams.Erasure.FreeCapacityBytes), BalanceBytesLeft: streams.BalanceBytesLeft}, int64(-1)
	counted := slices.DeleteFunc(slices.Clone(streams.Nodes), func(n stream.NodeStatus) bool { return !n.Up || n.AdminState == stream.Removed })
	volumes := stream.Volumes{}
	for _, n := range counted {
		volumes.Add(n.Disks)
	}
	if h := streams.HardDisks; h != nil {
		space.HardDisks = &HardDisks{RoomBytes: h.RoomBytes, Full: h.Full, AfterSeconds: h.After.Seconds()}
	}
	for _, n := range counted {
		if hard := space.HardDisks; hard != nil {
			used, free := volumes.Hard(n.Disks)
			hard.UsedBytes, hard.FreeBytes = hard.UsedBytes+used, hard.FreeBytes+free
		}
		space.UsedBytes += n.UsedBytes
		space.FreeBytes += volumes.Share(n.FreeBytes, n.Disks)
		for _, d := range n.Disks {
			if d.Failure == "" && (scrubbed < 0 || d.ScrubbedAt < scrubbed) {
				scrubbed = d.ScrubbedAt
			}
		}
	}
	space.ScrubbedAt = timeOrZero(scrubbed)
	return space
}

func timeOrZero(unixSeconds int64) time.Time {
	if unixSeconds <= 0 {
		return time.Time{}
	}
	return time.Unix(unixSeconds, 0).UTC()
}
