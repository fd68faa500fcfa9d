package coordinator

import (
	"context"
	"slices"

	"strake/internal/membership"
	"strake/internal/rpc"
)

// History lets a term's leader read back what has been committed, to keep a copy elsewhere.
// Changes are numbered from the cluster's incarnation, and are encoded by an OpEncoder.
type History interface {
	// Origin says what the term began with.
	Origin() Origin

	// Committed is the number of the last change that is known to be durable. It covers every Sync that has returned.
	Committed() uint64

	// Change returns a committed change. It fails if that has been folded into a snapshot.
	Change(ctx context.Context, sequence uint64) ([]byte, error)

	// Snapshot emits, in chunks, all records as they stood after the change that it returns.
	// That change is no earlier than Committed was when it began.
	Snapshot(ctx context.Context, emit func(chunk []byte) error) (sequence uint64, err error)
}

// Origin is what a term began with.
type Origin struct {
	Sequence uint64 // Of the last change before it.

	// FullStops changes whenever the coordinators have had no leader to copy from, and so have had to
	// believe their disks. Only then can their state have gone back.
	FullStops uint64

	Lineage membership.Lineage
}

// State is all that the managers have stored: a snapshot, and every change since.
type State struct {
	Sequence uint64   `cbor:"Sequence"` // Of the last change in the snapshot.
	Chunks   [][]byte `cbor:"Chunks"`
	Changes  [][]byte `cbor:"Changes"`
}

// Last is the number of the last change.
func (s State) Last() uint64 { return s.Sequence + uint64(len(s.Changes)) }

// Replay gives a follower every op of the state, in order.
func (s State) Replay(apply func(Op) error) error {
	for _, encoded := range slices.Concat(s.Chunks, s.Changes) {
		if err := DecodeOps(encoded, apply); err != nil {
			return err
		}
	}
	return nil
}

// Rebuild is what coordinators that have lost their disks are given to go on from.
type Rebuild struct {
	Incarnation uint64 `cbor:"Founding"` // That of the cluster's storage nodes.
	Recovery    uint64 `cbor:"Recovery"` // Its number.
	State       State  `cbor:"State"`
}

// The steps of a rebuild, each of which is taken with all coordinators that answer before the next.
// AllowRecovery is the last.
var (
	// Halt stops a coordinator from voting until AllowRecovery or Resume, or for some minutes. It takes the storage
	// nodes' founding, and is refused by a coordinator that still has that cluster's state and a leader.
	// With 0, for a leader that has found its own state to be old, it is never refused.
	Halt = rpc.Procedure[uint64, rpc.None]{ID: 0x0107, Name: "coordinator.halt"}

	// Resume ends a Halt, for a rebuild that has failed.
	Resume = rpc.Procedure[rpc.None, rpc.None]{ID: 0x0109, Name: "coordinator.resume"}

	// Install gives a halted coordinator the next piece of an encoded Rebuild. With the last, that replaces its disk's state.
	Install = rpc.Procedure[Piece, rpc.None]{ID: 0x0108, Name: "coordinator.install", Lane: rpc.Bulk}
)

// Piece is the argument of Install.
type Piece struct {
	Offset     int    `cbor:"Offset"`
	TotalBytes int    `cbor:"TotalBytes"`
	Bytes      []byte `cbor:"Bytes"`
}
