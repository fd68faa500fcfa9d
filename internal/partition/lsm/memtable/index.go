package memtable

import "sync/atomic"

const firstIndexSlots = 16

// hashIndex finds a key's node without descending a skiplist. It is an open
// hash table, at most half full. A slot holds the top half of a key's hash above
// its node's address. Growing replaces the whole table; a reader still in the old
// one misses only keys that are newer than its snapshot.
type hashIndex struct {
	slots atomic.Pointer[[]atomic.Uint64]
	used  int
}

const (
	addressBits = 32
	addressMask = 1<<addressBits - 1
)

// home keeps slots in the order of their hashes, so that growing is one sequential pass.
func home(hash uint64, slots int) int { return int(hash >> addressBits * uint64(slots) >> addressBits) }

// find returns the node with the hash for which matches is true, or zero.
func (x *hashIndex) find(hash uint64, matches func(address) bool) address {
	slots := *x.slots.Load()
	for i := home(hash, len(slots)); ; i = (i + 1) & (len(slots) - 1) {
		slot := slots[i].Load()
		node := address(slot & addressMask)
		if slot == 0 || (slot^hash)>>addressBits == 0 && matches(node) {
			return node
		}
	}
}

func (x *hashIndex) add(hash uint64, node address) {
	if node > addressMask {
		panic("memtable: more nodes than the index can address")
	}
	x.used++
	if 2*x.used > x.size() {
		x.resize(2 * x.size())
	}
	place(*x.slots.Load(), hash&^addressMask|uint64(node))
}

func (x *hashIndex) size() int { return len(*x.slots.Load()) }

func (x *hashIndex) resize(size int) {
	slots := make([]atomic.Uint64, size)
	if old := x.slots.Load(); old != nil {
		for i := range *old {
			if slot := (*old)[i].Load(); slot != 0 {
				place(slots, slot)
			}
		}
	}
	x.slots.Store(&slots)
}

func place(slots []atomic.Uint64, slot uint64) {
	i := home(slot, len(slots))
	for slots[i].Load() != 0 {
		i = (i + 1) & (len(slots) - 1)
	}
	slots[i].Store(slot)
}
