package client

import (
	"sync/atomic"

	"strake/internal/stream"
)

// HardDisks is what the manager last said of the cluster's hard disks.
type HardDisks struct {
	exist     atomic.Bool
	roomBytes atomic.Int64
}

// Exist reports whether there are some, to which sealed blob extents move.
func (h *HardDisks) Exist() bool { return h.exist.Load() }

// RoomBytes is how much more could move to them.
func (h *HardDisks) RoomBytes() int64 { return h.roomBytes.Load() }

// mayHold reports whether a read may have waited for one. It then says nothing of how quickly its node serves rows.
func (h *HardDisks) mayHold(l *location) bool { return l.extent.Kind == stream.Blobs && h.Exist() }
