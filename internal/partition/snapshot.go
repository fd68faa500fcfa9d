package partition

import (
	"time"

	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// What a backup asks of an owner. It must have a stream.Pin in force, or the extents may be gone by the time it reads them.
var (
	// TakeSnapshot describes the range as of one instant during the call.
	TakeSnapshot = rpc.Procedure[Assignment, Snapshot]{ID: 0x0430, Name: "range.snapshot", Lane: rpc.Bulk}

	// SealBlobs has the range seal the blob extents that it has written to, and lists all that it uses.
	SealBlobs = rpc.Procedure[Assignment, []stream.ExtentID]{ID: 0x0431, Name: "range.seal-blobs", Lane: rpc.Bulk}

	// ReadMoves returns the range's Moves as they are now.
	ReadMoves = rpc.Procedure[Assignment, Moves]{ID: 0x0432, Name: "range.read-moves"}

	// PauseMoves has the server refuse a tenant's commands that BeginMove for MovePause, and put off none of that tenant's snapshots meanwhile.
	// It can be renewed, and holds also for ranges that the server gets later. Nothing but a backup's progress depends on it, so it is not stored.
	PauseMoves = rpc.Procedure[Pause, rpc.None]{ID: 0x0433, Name: "range.pause-moves"}
)

const (
	// MovePause leaves a request that has waited for all of it enough of its life to go on.
	MovePause = 3 * time.Second

	// MovesPaused is the code of the refusal.
	MovesPaused = "MovesPaused"

	// Deliveries takes the place of a tenant in Moves and in a Pause. It stands for all tenants' outbox entries, but for replicas.
	Deliveries = "$deliveries"
)

var (
	// LastMoves has each tenant's entry in Moves.
	LastMoves = NewNumberRegister[uint64]("$moved/")

	// Halts has each tenant's latest.
	Halts = NewRegister("$halted/", HaltState.Version, HaltStateOf)
)

// HaltState says whether a Halt is in force in a range.
type HaltState struct {
	Number  uint64 // It is odd, or zero if there has been none.
	InForce bool
}

// Version encodes the state, so that a later one is greater.
func (h HaltState) Version() uint64 {
	if h.InForce || h.Number == 0 {
		return h.Number
	}
	return h.Number + 1
}

// HaltStateOf reverses HaltState.Version.
func HaltStateOf(version uint64) HaltState {
	if version%2 == 1 || version == 0 {
		return HaltState{version, version != 0}
	}
	return HaltState{Number: version - 1}
}

// Secrets are the rows that no backup holds. A range keeps them in tables of their own, which its snapshots' readers pass over.
var Secrets = keys.Prefixed([]byte("$accounts"))

// Pause is the argument of PauseMoves.
type Pause struct {
	Tenant string `cbor:"Tenant"`
	ID     uint64 `cbor:"ID"` // Each backup has its own, and so ends no other's pause.
	End    bool   `cbor:"End"`
}

// Halt is like a Pause, but is stored, and does not lapse. A range that has one also puts off all its deliveries, but for replicas.
type Halt struct {
	Tenant string
	Number uint64 // As in HaltState.
	At     string // Where the range starts.
}

// Moves has, for each tenant, when the range last deleted rows that had been copied to other keys. Splits and merges inherit it.
type Moves map[string]uint64

// NoteMove records that a command deletes rows which have been copied to other keys of their tenant. Call it after Lock.
func NoteMove(tx Tx, boundary []byte) {
	LastMoves.Raise(tx, string(keys.Tenant(boundary)), uint64(tx.Now().UnixNano()))
}

// Snapshot is a checkpoint that needs no log.
type Snapshot struct {
	Root  []byte            `cbor:"Root"`  // It names the tables.
	Blobs []stream.ExtentID `cbor:"Blobs"` // They hold every span that the rows refer to. Some may have yet to be sealed.
	Moves Moves             `cbor:"Moves"` // As of that instant, or a later one.
}
