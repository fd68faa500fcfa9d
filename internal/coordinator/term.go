// Package coordinator gives the managers a place to keep state and a way to
// know that they are in charge.
//
// One coordinator leads at a time and runs both managers; the others stand by.
// A manager holds its state in memory and logs each change through its Term.
// A standby follows that log, so it has the state in memory when its turn comes.
//
// Invariants:
//  1. Terms have increasing epochs, and a term's changes commit only while no
//     later term has begun.
//  2. Changes commit atomically, in the order they were submitted.
//  3. A change that cannot be committed ends the term, so a manager's memory
//     is either what is stored or about to be thrown away.
package coordinator

import (
	"context"
	"maps"
	"slices"
)

// Epoch numbers the terms. Nodes refuse commands from an epoch below the
// highest that they have seen.
type Epoch uint64

// RecoveryStride is how far epochs jump each time an operator forces the
// coordinators to go on from state that may be stale.
const RecoveryStride = 1 << 40

// MaxRecovery is the highest number for which a term of the coordinators' log has room.
const MaxRecovery = 1<<20 - 1

// Recovery is the number of the last forced recovery before this term, or 0.
func (e Epoch) Recovery() uint64 { return uint64(e) / RecoveryStride }

// RecoveryBase is above every ID and epoch that a manager can have handed out, and then forgotten in a
// forced recovery. Managers hand out none below it. It is 0 if there has been no such recovery.
func (e Epoch) RecoveryBase() uint64 { return uint64(e) / RecoveryStride * RecoveryStride }

// Next is the epoch of the term after e, once the coordinators have been through the recovery with that number.
func (e Epoch) Next(recovery uint64) Epoch { return max(e+1, Epoch(recovery*RecoveryStride)) }

// Resume says where this term goes on with a series of IDs or epochs that had reached last.
func (e Epoch) Resume(last uint64) uint64 {
	if last < e.RecoveryBase() {
		return uint64(e)
	}
	return last
}

// Op writes one key. A nil Value deletes it.
type Op struct {
	Key   string
	Value []byte
}

// Net returns the last op on each key, in order of key.
func Net(ops []Op) []Op {
	last := make(map[string][]byte, len(ops))
	for _, op := range ops {
		last[op.Key] = op.Value
	}
	net := make([]Op, 0, len(last))
	for _, key := range slices.Sorted(maps.Keys(last)) {
		net = append(net, Op{key, last[key]})
	}
	return net
}

// Follower keeps a manager's state in memory on a coordinator that does not lead.
//
// It is given batches of ops: first all that is stored, and then the Net of one or more whole
// changes at a time. A batch comes in order of key, and the state need make sense only
// between batches. A Follower ignores the keys of other managers.
type Follower interface {
	// Apply must copy what it keeps of the op's value. After an error the Follower is discarded.
	Apply(Op) error
}

// Standby is both managers, waiting for a term.
type Standby struct {
	Followers []Follower

	// Check, if it is set, is called between batches. It fails while Lead would, for a reason that is no fault of the state's.
	Check func() error

	// Lead starts the managers on what the Followers hold, which is all that was stored when
	// the term began. It is called at most once. If it fails, so does the term.
	Lead func(Term) error

	// Pulse, if it is set, is called again and again once Lead has succeeded. It returns when the managers
	// have shown that they are at work, or the term has ended. If it hangs, the term is ended.
	Pulse func()

	// Settle, if it is set, is called when the leader means to resign. Until ctx ends the managers stop
	// nothing that serves clients. It returns once all that they had stopped serves again, or ctx ends.
	Settle func(ctx context.Context)
}

// Apply gives an op to each of the Followers.
func (s Standby) Apply(op Op) error {
	for _, f := range s.Followers {
		if err := f.Apply(op); err != nil {
			return err
		}
	}
	return nil
}

// Term is one coordinator's time as leader.
type Term interface {
	History

	Epoch() Epoch

	// Context ends when the term does.
	Context() context.Context

	// Submit queues ops as one atomic change. It does not block, so a manager
	// can call it under the lock that orders the same change in memory.
	Submit(ops ...Op)

	// Sync returns once everything submitted so far is durable and the term was
	// still the latest at some instant during the call. A manager syncs before it
	// tells anyone what its memory says. The error has code rpc.Unknown.
	Sync(ctx context.Context) error
}
