package partition

import (
	"strake/internal/rpc"
	"strake/internal/stream"
)

// What a backup asks of an owner. It must have a stream.Pin in force, or the extents may be gone by the time it reads them.
var (
	// TakeSnapshot describes the range as of one instant during the call.
	TakeSnapshot = rpc.Procedure[Claim, Snapshot]{ID: 0x0430, Name: "range.snapshot", Lane: rpc.Bulk}

	// SealBlobs has the range seal the blob extents that it has written to, and lists all that it uses.
	SealBlobs = rpc.Procedure[Claim, []stream.ExtentID]{ID: 0x0431, Name: "range.seal-blobs", Lane: rpc.Bulk}
)

// Snapshot is a checkpoint that needs no log.
type Snapshot struct {
	Root  []byte            // It names the tables.
	Blobs []stream.ExtentID // They hold every span that the rows refer to. Some may have yet to be sealed.
}
