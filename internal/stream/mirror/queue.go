package mirror

import (
	"maps"
	"slices"
	"time"

	"strake/internal/stream"
	"strake/internal/wire"
)

// entry is the unit of a replica, in which each follows its length. It is CBOR.
type entry struct {
	_        struct{}        `cbor:",toarray"`
	Format   uint8           `cbor:"Format"`
	Kind     entryKind       `cbor:"Kind"`
	Sequence uint64          `cbor:"Sequence"` // Of a change, or of the last change in a snapshot that ends.
	Snapshot stream.ExtentID `cbor:"Snapshot"` // Names a snapshot, by the first replica that was made for it.
	Index    int             `cbor:"Index"`    // Of a chunk. At a snapshot's end, the number of its chunks.
	Ops      []byte          `cbor:"Ops"`
}

const entryFormat = 1

func (e entry) encode() []byte {
	e.Format = entryFormat
	return wire.AppendBytes(nil, wire.Marshal(e))
}

type entryKind uint8

// The numbers are stored.
const (
	changeEntry entryKind = 1
	chunkEntry  entryKind = 2
	endEntry    entryKind = 3 // All chunks of a snapshot are durable.

	// branchEntry begins each replica that is made after a recovery that is in the lineage. Its Ops are that recovery's ID.
	branchEntry entryKind = 4
)

// entryOverheadBytes is about what an entry takes in a replica, beyond its ops.
const entryOverheadBytes = 32

// queue holds the entries that some replica lacks. A position counts entries from the start of the term.
type queue struct {
	entries     []queuedEntry
	first       int // The position of entries[0].
	durable     int // Those before it are on enough replicas.
	queuedBytes int
}

type queuedEntry struct {
	encoded []byte
	change  uint64    // Its number, if it is one.
	synced  time.Time // By the first replica to do so.
}

func (q *queue) end() int { return q.first + len(q.entries) }

func (q *queue) push(e entry) {
	queued := queuedEntry{encoded: e.encode()}
	if e.Kind == changeEntry {
		queued.change = e.Sequence
	}
	q.entries, q.queuedBytes = append(q.entries, queued), q.queuedBytes+len(queued.encoded)
}

func (q *queue) from(position int) []queuedEntry { return q.entries[position-q.first:] }

// advanceLocked moves the queue up to what the replicas have.
func (m *Mirror) advanceLocked() {
	needed, byRack := m.end(), map[string]int{}
	for _, r := range m.replicas {
		needed, byRack[r.node.Rack] = min(needed, r.position), max(byRack[r.node.Rack], r.position)
	}
	for durable := quorumPosition(slices.Sorted(maps.Values(byRack)), m.quorum); m.durable < durable; m.durable++ {
		m.mirrored = max(m.mirrored, m.from(m.durable)[0].change)
	}
	for ; m.first < min(needed, m.durable); m.first++ {
		m.queuedBytes -= len(m.entries[0].encoded)
		m.entries[0], m.entries = queuedEntry{}, m.entries[1:]
	}
}

// quorumPosition is how far a quorum of the positions, which are in order, have come.
func quorumPosition(positions []int, quorum int) int {
	if len(positions) < quorum {
		return 0
	}
	return positions[len(positions)-quorum]
}
