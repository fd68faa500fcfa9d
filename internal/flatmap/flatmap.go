// Package flatmap is a map from numbers for the path of requests, where most entries live for a moment.
// Finding one reads a single line of memory beyond the Map, where Go's own map reads up to five in turn.
package flatmap

import (
	"math/bits"
	"math/rand/v2"
)

const (
	minSlots     = 8
	maxIdleSlots = 256 // An empty map gives up any more.
)

// scatter keeps callers, who choose the names that keys are hashes of, from making those collide.
var scatter = rand.Uint64() | 1

// Map is an open hash table that is at most half full. Its zero value is empty. It has no lock.
type Map[V any] struct {
	slots []slot[V]
	count int
}

type slot[V any] struct {
	key   uint64
	used  bool
	value V
}

// Len is the number of entries.
func (m *Map[V]) Len() int { return m.count }

func (m *Map[V]) home(key uint64) int {
	home, _ := bits.Mul64(key*scatter, uint64(len(m.slots)))
	return int(home)
}

func (m *Map[V]) after(i int) int { return (i + 1) & (len(m.slots) - 1) }

// seek returns the key's slot, or else the free one that it would take.
func (m *Map[V]) seek(key uint64) int {
	i := m.home(key)
	for m.slots[i].used && m.slots[i].key != key {
		i = m.after(i)
	}
	return i
}

// Find returns nil if there is no such entry. The pointer is valid until the next Add or Delete.
func (m *Map[V]) Find(key uint64) *V {
	if m.count > 0 {
		if s := &m.slots[m.seek(key)]; s.used {
			return &s.value
		}
	}
	return nil
}

// Add is Find, but first makes an entry with the zero value if there is none, and reports whether it did.
func (m *Map[V]) Add(key uint64) (value *V, added bool) {
	if 2*m.count >= len(m.slots) {
		m.grow()
	}
	s := &m.slots[m.seek(key)]
	added = !s.used
	if added {
		s.key, s.used = key, true
		m.count++
	}
	return &s.value, added
}

func (m *Map[V]) grow() {
	old := m.slots
	m.slots = make([]slot[V], max(minSlots, 2*len(old)))
	for _, s := range old {
		if s.used {
			m.slots[m.seek(s.key)] = s
		}
	}
}

// Delete removes an entry that exists.
func (m *Map[V]) Delete(key uint64) {
	hole, mask := m.seek(key), len(m.slots)-1
	for i := m.after(hole); m.slots[i].used; i = m.after(i) {
		if (i-m.home(m.slots[i].key))&mask >= (i-hole)&mask { // Its search would stop at the hole.
			m.slots[hole], hole = m.slots[i], i
		}
	}
	m.slots[hole] = slot[V]{}
	m.count--
	if m.count == 0 && len(m.slots) > maxIdleSlots {
		m.slots = nil
	}
}

// Clear removes every entry.
func (m *Map[V]) Clear() {
	if m.count > 0 {
		clear(m.slots)
		m.count = 0
	}
}
