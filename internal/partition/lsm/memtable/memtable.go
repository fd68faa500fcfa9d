// Package memtable holds a range's recent writes, in arenas that the garbage
// collector need not scan.
//
// The partition keys form a skiplist, and each has a skiplist of its own rows.
// Hash indexes lead straight to a row and to a partition key. So a point read
// searches no list, and a new row or a scan searches only among its neighbours,
// where one list of all rows would cost some twenty cache misses.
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
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"strake/internal/partition/keys"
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
	words      arena[atomic.Uint64]
	values     arena[byte]
	rows       hashIndex
	partitions hashIndex
	head       [headWords]atomic.Uint64 // Of the list of partition keys.
	bytes      atomic.Int64
}

// New returns an empty table.
func New() *Table {
	t := &Table{}
	t.rows.resize(firstIndexSlots)
	t.partitions.resize(firstIndexSlots)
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
	initialize(version, seq, uint64(value), uint64(valueLength))
	if row := t.find(&t.rows, key, hash); row != nil {
		initialize(version[versionOlder:], row[nodeContent].Load())
		row[nodeContent].Store(uint64(at))
	} else {
		boundary := keys.Boundary(key)
		t.rows.add(hash, t.insert(t.rowsFor(boundary), key, len(boundary), hash, at))
	}
	size := int64(t.values.reserved + wordBytes*(t.words.reserved+t.rows.size()+t.partitions.size()))
	if size != t.bytes.Load() {
		t.bytes.Store(size)
	}
}

// rowsFor returns the head of a partition key's rows, and adds it if it is new.
func (t *Table) rowsFor(boundary []byte) node {
	hash := xxh3.Hash(boundary)
	if partition := t.find(&t.partitions, boundary, hash); partition != nil {
		return t.rowsOf(partition)
	}
	at, head := t.words.allocate(headWords)
	t.partitions.add(hash, t.insert(t.head[:], boundary, 0, hash, at))
	return head
}

func (t *Table) rowsOf(partition node) node { return t.node(partition.content()) }

func (t *Table) find(index *hashIndex, key []byte, hash uint64) node {
	return t.node(index.find(hash, func(at address) bool { return bytes.Equal(t.node(at).key(), key) }))
}

// versionAt returns a row's newest version that is no newer than seq, or nil.
func (t *Table) versionAt(row node, seq uint64) words {
	for at := row.content(); at != 0; {
		version := t.words.from(at)
		if version[versionSeq].Load() <= seq {
			return version
		}
		at = address(version[versionOlder].Load())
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
	if row := t.find(&t.rows, key, hash); row != nil {
		if version := t.versionAt(row, seq); version != nil {
			return t.valueOf(version), true
		}
	}
	return nil, false
}

// ChangedSince reports whether any key from start up to end has a version newer than seq.
func (t *Table) ChangedSince(seq uint64, start, end []byte) bool {
	c := t.Cursor(Newest, false)
	for more := c.Seek(start); more && bytes.Compare(c.Key(), end) < 0; more = c.Next() {
		if c.version[versionSeq].Load() > seq {
			return true
		}
	}
	return false
}
