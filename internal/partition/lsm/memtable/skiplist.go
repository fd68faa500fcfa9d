package memtable

import (
	"bytes"
	"math/bits"
	"unsafe"
)

const (
	maxHeight  = 12
	heightBits = 8
	wordBytes  = 8
)

// node is a row or a partition key in its skiplist. It is the words below, one
// link for each level of its height, and then its key, which a search thus finds
// in the memory that it has just touched.
type node words

const (
	nodeShape   = iota // The key's length, above the height.
	nodeContent        // A row's newest version, or the head of a partition key's rows.
	nodeLinks

	// A list's head is a node of full height. Having no key and no content, it uses
	// those words for the two nodes that were added last.
	headLatest, headEarlier = nodeShape, nodeContent
	headWords               = nodeLinks + maxHeight
)

// node returns the node at an address, or nil for nowhere.
func (t *Table) node(at address) node {
	if at == 0 {
		return nil
	}
	return t.words.from(at)
}

func (n node) content() address       { return address(n[nodeContent].Load()) }
func (n node) height() int            { return int(n[nodeShape].Load() % (1 << heightBits)) }
func (n node) link(level int) address { return address(n[nodeLinks+level].Load()) }

func (n node) key() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&n[nodeLinks+n.height()])), n[nodeShape].Load()>>heightBits)
}

// initialize fills words that no reader looks at, or not yet. An atomic store
// would wait for each line of this memory to arrive.
func initialize(w words, values ...uint64) {
	copy(unsafe.Slice((*uint64)(unsafe.Pointer(&w[0])), len(w)), values)
}

// insert adds a node to the list at head, whose keys all share skip bytes with key.
func (t *Table) insert(head node, key []byte, skip int, hash uint64, content address) address {
	height := min(1+bits.TrailingZeros64(hash)/2, maxHeight) // A quarter reach each next level.
	at, fresh := t.words.allocate(nodeLinks + height + len(key)/wordBytes + 1)
	initialize(fresh, uint64(len(key)<<heightBits|height), uint64(content))
	copy(node(fresh).key(), key)

	var before [maxHeight]node
	if previous := t.guess(head, key, skip, height); previous == nil {
		t.descend(head, key, skip, &before)
	} else {
		for level := range height {
			before[level] = previous
		}
	}
	for level, previous := range before[:height] {
		initialize(fresh[nodeLinks+level:], uint64(previous.link(level)))
	}
	for level, previous := range before[:height] {
		previous[nodeLinks+level].Store(uint64(at))
	}
	initialize(head, uint64(at), head[headLatest].Load())
	return at
}

// guess returns the node that key follows at all its levels, if that is one of the
// likely ones. Keys often come in order: newest first, or at the end of one or two
// series, as a queue's messages and holds do.
func (t *Table) guess(head node, key []byte, skip, height int) node {
	above := func(n node) bool { return n == nil || bytes.Compare(n.key()[skip:], key[skip:]) > 0 }
	if above(t.node(head.link(0))) {
		return head
	}
	for _, word := range [...]int{headLatest, headEarlier} {
		if n := t.node(address(head[word].Load())); !above(n) && n.height() >= height && above(t.node(n.link(0))) {
			return n
		}
	}
	return nil
}

// descend returns the first node at or after key, and notes the last node before
// key at each level.
func (t *Table) descend(n node, key []byte, skip int, before *[maxHeight]node) address {
	var bound address // The nearest node known to be at or after key.
	for level := maxHeight - 1; level >= 0; level-- {
		for at := n.link(level); at != bound; at = n.link(level) {
			next := t.node(at)
			if bytes.Compare(next.key()[skip:], key[skip:]) >= 0 {
				bound = at
				break
			}
			n = next
		}
		before[level] = n
	}
	return bound
}

func (t *Table) seek(head node, key []byte, skip int) node {
	var before [maxHeight]node
	return t.node(t.descend(head, key, skip, &before))
}
