package manager

import (
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
)

// metadata is the stored state in memory, with the indexes and counts that follow from it. A Standby
// builds it from records and hands it to the Manager, and both change it by the same methods.
// It does no I/O and has no lock: in a Manager, the leadership's lock guards it and all that it points to.
type metadata struct {
	nodes       nodeSet // In order of number. It is empty until the term begins.
	nodesByID   map[string]*node
	nodeChanges int // How often a node has been added, or has changed its rack or address.

	sets    map[stream.SetID]*set
	extents map[stream.ExtentID]*extent
	deleted deletedIDs
	ids     idSource
	pins    pins
	keys    keyring.Ring

	codedMetadata

	hasHardDisks  bool           // Some node used them at the last tick.
	hardRoomBytes int64          // What could move to them then.
	hardAfter     *time.Duration // It is stored. Nil for stream.DefaultHardAfter.

	counts       stream.ExtentCounts
	plainExtents int64
	bytesToCopy  int64 // What repair must copy for every extent to have three sound replicas.
}

func newMetadata() *metadata {
	return &metadata{
		nodesByID: map[string]*node{}, sets: map[stream.SetID]*set{}, extents: map[stream.ExtentID]*extent{}, deleted: newDeletedIDs(), pins: pins{},
		codedMetadata: codedMetadata{overlapping: map[*extent]time.Duration{}},
	}
}

func (md *metadata) insertNode(n *node) {
	md.nodes = append(md.nodes, n)
	md.nodesByID[n.ID] = n
	md.nodeChanges++
}

// moveNode gives a node another rack or address.
func (md *metadata) moveNode(n *node, to rpc.Node) {
	n.Node = to
	md.nodeChanges++
}

func (md *metadata) named(ids []string) (nodes []*node) {
	for _, id := range ids {
		if n := md.nodesByID[id]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// addExtent takes an extent that is new to the record.
func (md *metadata) addExtent(e *extent) {
	md.extents[e.id] = e
	md.index(e)
}

// removeExtent takes out an extent whose deletion is recorded.
func (md *metadata) removeExtent(e *extent) {
	md.unindex(e)
	delete(md.extents, e.id)
	e.deleted = true
}

// index adds an extent to the counts, and to its nodes' lists of replicas.
func (md *metadata) index(e *extent) {
	for slot := range e.holders() {
		e.attach(slot)
	}
	e.eachFragment(md.attachFragment)
	md.noteOverlap(e, 0)
	md.account(e, +1)
}

// unindex undoes index.
func (md *metadata) unindex(e *extent) {
	md.account(e, -1)
	for slot := range e.holders() {
		e.detach(slot)
	}
	e.eachFragment(md.detachFragment)
	delete(md.overlapping, e)
}

// setSealed gives an extent its sealed length.
func (md *metadata) setSealed(e *extent, length int64, unconfirmed bool) {
	e.checkSeal(length)
	md.account(e, -1)
	for _, n := range e.holders() {
		n.account(e, -1)
	}
	e.sealed, e.length, e.unconfirmed = true, length, unconfirmed
	for _, n := range e.holders() {
		n.account(e, +1)
	}
	md.account(e, +1)
}

// moveReplica records that the replica in a slot is now on another node, or another class of disk.
func (md *metadata) moveReplica(e *extent, slot int, to *node, hard bool) {
	if to != e.nodes[slot] {
		e.checkMove(to)
	}
	e.detach(slot)
	e.nodes[slot] = to
	e.hard.set(slot, hard)
	e.attach(slot)
}

// account adds an extent to the counts, or takes it out.
func (md *metadata) account(e *extent, sign int64) {
	md.accountCoding(e, sign)
	md.counts.Total += sign
	md.counts.Bytes += sign * e.length
	md.bytesToCopy += sign * e.length * int64(e.tally.copiesToMake)
	if e.key == nil {
		md.plainExtents += sign
	}
	if !e.sealed {
		md.counts.Open += sign
	}
	if e.tally.short {
		md.counts.UnderReplicated += sign
	}
	if e.tally.lost {
		md.counts.Lost += sign
	}
	if e.tally.unsealable {
		md.counts.Unsealable += sign
	}
}

// standing says whether a replica or a fragment is recorded on n, and if so whether it is known to be broken.
func (md *metadata) standing(id stream.ExtentID, n *node) (recorded, broken bool) {
	e := md.extents[id.Whole()]
	if index, recorded := e.fragmentOn(id, n); recorded {
		return true, e.coding.broken.has(index)
	}
	recorded = e != nil && e.id == id && e.slot(n) >= 0
	return recorded, recorded && e.broken[e.slot(n)]
}

// unrecorded reports whether an earlier term gave out the ID, and no record tells what became of it.
func (md *metadata) unrecorded(id stream.ExtentID) bool {
	return id < md.ids.first && md.extents[id] == nil && !md.deleted.has(id)
}
