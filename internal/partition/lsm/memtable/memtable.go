// Package memtable holds a range's recent writes: a skiplist for order, with a
// hash index for point reads, in arenas that the garbage collector need not scan.
//
// Invariants:
//  1. There is one writer at a time, and its sequence numbers never fall.
//  2. Readers take no locks. Nothing is linked in until it is complete, and
//     nothing is ever unlinked, moved or overwritten.
//  3. A key has one node, with its versions chained newest first, so a scan costs
//     the same however often a key was written.
package memtable

import (
	"bytes"
	"math/bits"
	"sync/atomic"
)

const (
	maxHeight = 12
	wordBytes = 8
)

// A node is these words, and then one link for each level of its height.
const (
	nodeKey = iota
	nodeKeyLength
	nodeNewest
	nodeLinks
)

// A version is these words.
const (
	versionSeq   = iota
	versionValue // Zero for a tombstone.
	versionValueLength
	versionOlder
	versionWords
)

type words = []atomic.Uint64

// Table is a sorted map from keys to their versions. Callers pass each key's
// hash, which may be any well mixed function of the key alone.
type Table struct {
	words  arena[atomic.Uint64]
	keys   arena[byte] // Apart from the values, so that a search touches little memory.
	values arena[byte]
	index  hashIndex
	head   [nodeLinks + maxHeight]atomic.Uint64
	bytes  atomic.Int64
}

// New returns an empty table.
func New() *Table {
	t := &Table{}
	t.index.resize(firstIndexSlots)
	return t
}

// Bytes is the memory that the table's contents occupy: zero if it is empty.
func (t *Table) Bytes() int64 { return t.bytes.Load() }

// Put adds a version of key with a copy of value.
func (t *Table) Put(seq uint64, key []byte, hash uint64, value []byte) {
	at, stored := t.values.allocate(len(value))
	copy(stored, value)
	t.addVersion(seq, key, hash, at, len(value))
}

// Delete adds a tombstone for key.
func (t *Table) Delete(seq uint64, key []byte, hash uint64) { t.addVersion(seq, key, hash, 0, 0) }

func (t *Table) addVersion(seq uint64, key []byte, hash uint64, value address, valueLength int) {
	at, version := t.words.allocate(versionWords)
	version[versionSeq].Store(seq)
	version[versionValue].Store(uint64(value))
	version[versionValueLength].Store(uint64(valueLength))
	if node := t.find(key, hash); node != nil {
		version[versionOlder].Store(node[nodeNewest].Load())
		node[nodeNewest].Store(uint64(at))
	} else {
		t.addNode(key, hash, at)
	}
	t.bytes.Store(int64(t.keys.reserved + t.values.reserved + wordBytes*(t.words.reserved+t.index.size())))
}

func (t *Table) addNode(key []byte, hash uint64, version address) {
	height := min(1+bits.TrailingZeros64(hash)/2, maxHeight) // A quarter reach each next level.
	keyAt, stored := t.keys.allocate(len(key))
	copy(stored, key)
	at, node := t.words.allocate(nodeLinks + height)
	node[nodeKey].Store(uint64(keyAt))
	node[nodeKeyLength].Store(uint64(len(key)))
	node[nodeNewest].Store(uint64(version))

	var before [maxHeight]words
	t.descend(key, &before)
	for level := range height {
		link := &before[level][nodeLinks+level]
		node[nodeLinks+level].Store(link.Load())
		link.Store(uint64(at))
	}
	t.index.add(hash, at)
}

// descend returns the first node at or after key, and notes the last node before
// key at each level.
func (t *Table) descend(key []byte, before *[maxHeight]words) address {
	node := t.head[:]
	var bound address // The nearest node known to be at or after key.
	for level := maxHeight - 1; level >= 0; level-- {
		for {
			at := address(node[nodeLinks+level].Load())
			if at == bound {
				break
			}
			next := t.words.from(at)
			if bytes.Compare(t.keyOf(next), key) >= 0 {
				bound = at
				break
			}
			node = next
		}
		before[level] = node
	}
	return bound
}

func (t *Table) seek(key []byte) address {
	var before [maxHeight]words
	return t.descend(key, &before)
}

func (t *Table) find(key []byte, hash uint64) words {
	at := t.index.find(hash, func(at address) bool { return bytes.Equal(t.keyOf(t.words.from(at)), key) })
	if at == 0 {
		return nil
	}
	return t.words.from(at)
}

func (t *Table) keyOf(node words) []byte {
	length := node[nodeKeyLength].Load()
	return t.keys.from(address(node[nodeKey].Load()))[:length:length]
}

// versionAt returns a node's newest version that is no newer than seq, or nil.
func (t *Table) versionAt(node words, seq uint64) words {
	for at := node[nodeNewest].Load(); at != 0; {
		version := t.words.from(address(at))
		if version[versionSeq].Load() <= seq {
			return version
		}
		at = version[versionOlder].Load()
	}
	return nil
}

func (t *Table) valueOf(version words) []byte {
	at, length := version[versionValue].Load(), version[versionValueLength].Load()
	if at == 0 {
		return nil
	}
	return t.values.from(address(at))[:length:length]
}

// Get returns key's value as of seq. A value is nil only if it is a tombstone.
func (t *Table) Get(seq uint64, key []byte, hash uint64) (value []byte, found bool) {
	if node := t.find(key, hash); node != nil {
		if version := t.versionAt(node, seq); version != nil {
			return t.valueOf(version), true
		}
	}
	return nil, false
}

// ChangedSince reports whether any key from start up to end has a version newer than seq.
func (t *Table) ChangedSince(seq uint64, start, end []byte) bool {
	for at := t.seek(start); at != 0; {
		node := t.words.from(at)
		if bytes.Compare(t.keyOf(node), end) >= 0 {
			break
		}
		if t.words.from(address(node[nodeNewest].Load()))[versionSeq].Load() > seq {
			return true
		}
		at = address(node[nodeLinks].Load())
	}
	return false
}
