// Package coordinator gives the managers a place to keep state and a way to
// know that they are in charge.
//
// One coordinator leads at a time and runs both managers; the others stand by.
// A manager holds its state in memory and logs each change through its Term.
//
// Invariants:
//  1. Terms have increasing epochs, and a term's changes commit only while no
//     later term has begun.
//  2. Changes commit atomically, in the order they were submitted.
//  3. A change that cannot be committed ends the term, so a manager's memory
//     is either what is stored or about to be thrown away.
package coordinator

import "context"

// Epoch numbers the terms. Nodes refuse commands from an epoch below the
// highest that they have seen.
type Epoch uint64

// RecoveryStride is how far epochs jump each time an operator forces the
// coordinators to go on from state that may be stale.
const RecoveryStride = 1 << 40

// Floor is above every ID and epoch that a manager can have handed out, and then forgotten in a
// forced recovery. Managers hand out none below it. It is 0 if there has been no such recovery.
func (e Epoch) Floor() uint64 { return uint64(e) / RecoveryStride * RecoveryStride }

// Op writes one key. A nil Value deletes it.
type Op struct {
	Key   string
	Value []byte
}

// Term is one coordinator's time as leader.
type Term interface {
	Epoch() Epoch

	// Context ends when the term does.
	Context() context.Context

	// Load visits every stored key under prefix, in order.
	Load(prefix string, visit func(key string, value []byte) error) error

	// Submit queues ops as one atomic change. It does not block, so a manager
	// can call it under the lock that orders the same change in memory.
	Submit(ops ...Op)

	// Sync returns once everything submitted so far is durable and the term was
	// still the latest at some instant during the call. A manager syncs before it
	// tells anyone what its memory says. The error has code rpc.Unknown.
	Sync(ctx context.Context) error
}

// Member identifies a node.
type Member struct {
	ID   string
	Rack string
	Addr string // Of its rpc endpoint.
}
