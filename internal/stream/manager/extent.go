package manager

import (
	"cmp"
	"context"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
)

// extent is the record of an extent. It is kept small, since there may be millions.
type extent struct {
	// These are stored.
	id           stream.ExtentID
	stamp        uint64
	writer       stream.SetID
	length       int64
	acknowledged int64                  // The bytes of an unconfirmed extent that are known to have been acknowledged.
	logEnd       int64                  // Where its writer left a log that the manager had sealed further on, or else zero.
	nodes        [stream.Replicas]*node // All are nil if it has only fragments.
	coding       *coding                // Nil unless it has fragments.
	key          *keyring.DataKey       // Nil unless it is encrypted.
	kind         stream.Kind
	hard         indexSet // The slots whose replicas were copied to hard disks.
	writerLists  bool     // The writer has not dropped it, though a relink may have retired the writer.
	sealed       bool
	unconfirmed  bool
	dropped      bool // The last set that listed it has dropped it. Nothing else makes it garbage.
	forced       bool // Its length was forced after a recovery, or may have been, so a replica may have acknowledged bytes beyond it.

	sealedAt   time.Duration // Zero if that was before this term.
	deleted    bool
	demoted    bool // An owner has asked in this term that it move to hard disks.
	stuck      bool // It is open, but a replica takes no more appends.
	unsealable bool // It is open, and the last attempt to seal it heard too little.
	broken     [stream.Replicas]bool
	positions  [stream.Replicas]int32 // Its index in each node's replicas.
	listings   int32                  // How many sets list it.
	tally      tally
	queued     urgency // The repair queue that it is in.
	failures   uint8   // How many copies have failed since the last that worked.
}

// tally is what an extent has added to the manager's counts.
type tally struct {
	short, lost, unsealable       bool
	copiesToMake, fragmentsToMake uint8
}

func sortExtents(extents []*extent) {
	slices.SortFunc(extents, func(a, b *extent) int { return cmp.Compare(a.id, b.id) })
}

func (e *extent) hasReplicas() bool { return e.nodes[0] != nil }

// holders are the nodes of the replicas, by slot. An extent that has only fragments has none.
func (e *extent) holders() []*node {
	if !e.hasReplicas() {
		return nil
	}
	return e.nodes[:]
}

// slot is the index of the replica on n, or -1.
func (e *extent) slot(n *node) int { return slices.Index(e.nodes[:], n) }

func (e *extent) health() (h redundancy) {
	for i, n := range e.holders() {
		h[i] = n.conditionOf(e.id)
		if e.broken[i] {
			h[i] = broken
		}
	}
	return h
}

func (e *extent) racks() (racks [stream.Replicas]string) {
	for i, n := range e.holders() {
		racks[i] = n.Rack
	}
	return racks
}

// readable reports whether some whole replica is within reach, or enough fragments.
func (e *extent) readable() bool {
	for i, n := range e.holders() {
		if n.reachable() && !e.broken[i] {
			return true
		}
	}
	return e.sealed && e.length == 0 || e.coding.readable()
}

func (e *extent) describe() stream.Extent {
	members := make([]rpc.Node, len(e.holders()))
	for i, n := range e.holders() {
		members[i] = n.Node
	}
	described := stream.Extent{ID: e.id, Kind: e.kind, Replicas: members, Sealed: e.sealed, Length: e.length, Unconfirmed: e.unconfirmed, LogEnd: e.logEnd}
	described.Key, described.KeyNumber = e.key.Derive(e.id, e.stamp), e.key.Number()
	if e.unconfirmed {
		described.Acknowledged = e.acknowledged
	}
	if c := e.coding; c != nil {
		described.Coding = c.describe(c.isRight)
	}
	return described
}

// attach adds a replica to its node's index.
func (e *extent) attach(slot int) {
	n := e.nodes[slot]
	e.positions[slot] = int32(len(n.replicas))
	n.replicas = append(n.replicas, e)
	n.account(e, +1)
	n.touch(e.id)
}

// detach undoes attach.
func (e *extent) detach(slot int) {
	n, position := e.nodes[slot], e.positions[slot]
	last := len(n.replicas) - 1
	moved := n.replicas[last]
	n.replicas[position], moved.positions[moved.slot(n)] = moved, position
	n.replicas = slices.Delete(n.replicas, last, last+1)
	n.account(e, -1)
	n.touch(e.id)
}

// account adds a replica to the node's counts, or takes it out.
func (n *node) account(e *extent, sign int64) {
	if e.sealed {
		n.hold(sign*e.length, e.hard != 0 && e.hard.has(e.slot(n)))
	} else {
		n.openReplicas += sign
	}
}

func (m *Manager) locate(ctx context.Context, ids []stream.ExtentID) (found []stream.Extent, err error) {
	err = m.consult(ctx, func() error {
		for _, id := range ids {
			if e := m.meta.extents[id]; e != nil {
				described := e.describe()
				described.Stamp = e.stamp
				found = append(found, described)
			}
		}
		return nil
	})
	return found, err
}

func describeAll(extents []*extent) []stream.Extent {
	described := make([]stream.Extent, len(extents))
	for i, e := range extents {
		described[i] = e.describe()
	}
	return described
}
