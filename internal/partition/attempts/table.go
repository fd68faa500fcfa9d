package attempts

import (
	"bytes"

	"strake/internal/partition"
	"strake/internal/wire"
)

// table holds attempts that were applied. Every write adds to one and few are ever looked up, so it
// is a run of bytes, which is indexed only when asked.
type table struct {
	entries []byte  // For each: its ID, its sequence number and its reply.
	horizon Horizon // Covers them all.

	index   map[partition.AttemptID]int // Offsets in entries, as far as indexed.
	indexed int
}

func (t *table) add(id partition.AttemptID, sequence uint64, reply []byte, at Horizon) {
	t.entries = wire.AppendBytes(wire.AppendUint(id.AppendTo(t.entries), sequence), reply)
	t.horizon = t.horizon.Join(at)
}

// find returns a reply in memory of its own.
func (t *table) find(id partition.AttemptID) (sequence uint64, reply []byte, found bool) {
	t.extendIndex()
	offset, found := t.index[id]
	if !found {
		return 0, nil, false
	}
	r := wire.NewReader(t.entries[offset:])
	_, sequence, reply = readEntry(&r)
	return sequence, bytes.Clone(reply), true
}

func (t *table) extendIndex() {
	if t.index == nil {
		t.index = map[partition.AttemptID]int{}
	}
	for r := wire.NewReader(t.entries[t.indexed:]); r.Len() > 0; t.indexed = len(t.entries) - r.Len() {
		id, _, _ := readEntry(&r)
		t.index[id] = t.indexed
	}
}

func readEntry(r *wire.Reader) (id partition.AttemptID, sequence uint64, reply []byte) {
	return partition.ReadAttemptID(r), r.Uint(), r.Bytes()
}
