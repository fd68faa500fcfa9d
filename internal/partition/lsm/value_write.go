package lsm

import (
	"math"

	"strake/internal/partition/lsm/memtable"
	"strake/internal/partition/lsm/sstable"
)

// A cold read of one value must fetch and unpack at most maxLoggedPieceBytes, or else piecePerValue times the value.
const maxLoggedPieceBytes, piecePerValue = 32 << 10, 8

// A log that cannot roll grows without bound. A flush copies the values out of an extent that is beyond these limits,
// since heldValues counts in 32 bits.
const (
	maxSourceBytes  = math.MaxInt32 // Of the extent, and of its values, which are more if it is compressed.
	maxSourceValues = 1 << 24
)

// sourceNeed is what a flush would leave in one extent.
type sourceNeed struct{ extentBytes, valueBytes, values int64 }

func (n sourceNeed) fits() bool {
	return max(n.extentBytes, n.valueBytes) <= maxSourceBytes && n.values <= maxSourceValues
}

// newSource is a source that a flush is making pointers to.
type newSource struct {
	*valueSource
	held heldValues
}

// logSources are the extents of the log that a flush leaves values in.
type logSources map[TableID]*newSource

// chooseLogSources takes the extents of which the memtables' large values make up enough.
func (t *Tree) chooseLogSources(frozen []*buffer) logSources {
	needs := map[TableID]sourceNeed{}
	var m merger
	m.addBuffers(frozen, memtable.Newest, false)
	for m.seek(nil); m.valid(); m.next() {
		if id, extentBytes, _, ok := t.locate(m.seq(), m.value()); ok {
			need := needs[id]
			needs[id] = sourceNeed{extentBytes, need.valueBytes + int64(len(m.value())), need.values + 1}
		}
	}
	chosen := logSources{}
	for id, need := range needs {
		if need.fits() && float64(need.valueBytes) >= t.minLogShare*float64(need.extentBytes) {
			chosen[id] = &newSource{openSource(t.storage.Cache, id, need.extentBytes, 0), heldValues{bytes: make([]byte, 0, need.valueBytes)}}
		}
	}
	return chosen
}

// valueBytes is what the flush need not write.
func (s logSources) valueBytes() (bytes int64) {
	for _, source := range s {
		bytes += int64(cap(source.held.bytes))
	}
	return bytes
}

// locate is Log.Locate for a value that may stay there.
func (t *Tree) locate(seq uint64, value []byte) (id TableID, extentBytes int64, at Place, ok bool) {
	if t.maySeparate(value) {
		id, extentBytes, at, ok = t.values.log.Locate(seq)
	}
	return id, extentBytes, at, ok && at.Length <= min(max(maxLoggedPieceBytes, piecePerValue*int64(len(value))), sstable.MaxReadBytes)
}

// point reports false unless the value stays in one of the extents.
func (s logSources) point(t *Tree, seq uint64, value []byte) (pointer, bool) {
	id, _, at, ok := t.locate(seq, value)
	source := s[id]
	if !ok || source == nil {
		return pointer{}, false
	}
	held := &source.held
	held.starts, held.bytes = append(held.starts, uint32(len(held.bytes))), append(held.bytes, value...)
	source.values++
	return pointer{source.valueSource, source.values - 1, at, len(value)}, true
}

// finish must follow the last call of point. It replaces what a flush that failed has left.
func (s logSources) finish() {
	for _, source := range s {
		source.inMemory.held.Store(&source.held)
	}
}
