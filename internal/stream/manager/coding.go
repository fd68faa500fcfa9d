package manager

import (
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// coding is the record of an extent's fragments. There is none until they have been proved (convert.go).
type coding struct {
	// These are stored.
	fragments []fragment // By index, so no index can count twice.
	code      stream.Code
	crowded   indexSet // Those that were adopted in a rack that has another, because the extent was otherwise lost.
	hard      indexSet // Those that were made on hard disks.

	broken   indexSet // Those that are known to be missing, short, damaged or wrong.
	wrong    indexSet // Those that have good checksums and not the proved digest, which their nodes cannot tell.
	queued   urgency  // The repair queue that the extent is in.
	failures uint8    // How many repairs have failed since the last that worked.
}

// fragment is kept small, since there may be ten million.
type fragment struct {
	node     *node // Nil if a salvage did not find it.
	digest   uint32
	position int32 // Its index in the node's fragments.
}

// condition looks up the fragment's ID only if it must, since a lost rack has millions of fragments assessed.
func (f fragment) condition() condition {
	if len(f.node.onLeavingDisk) == 0 {
		return f.node.condition
	}
	return f.node.conditionOf(f.node.fragments[f.position])
}

// indexSet is some fragments of one extent.
type indexSet uint16

func (s indexSet) has(index int) bool { return s&(1<<index) != 0 }

func (s *indexSet) set(index int, member bool) {
	*s &^= 1 << index
	if member {
		*s |= 1 << index
	}
}

func (e *extent) hasCode(code stream.Code) bool { return e.coding != nil && e.coding.code == code }

func (e *extent) fragmentID(index int) stream.ExtentID {
	return stream.FragmentID(e.id, e.coding.code, index)
}

func (e *extent) fragmentBytes() int64 { return e.coding.code.FragmentBytes(e.length) }

// fragmentOn reports whether id names a fragment that is recorded on n. The extent may be nil.
func (e *extent) fragmentOn(id stream.ExtentID, n *node) (index int, recorded bool) {
	code, index, ok := id.Fragment()
	return index, ok && e != nil && e.hasCode(code) && e.coding.fragments[index].node == n
}

// discardFragments has the nodes delete the fragments, once the record no longer needs them.
func (e *extent) discardFragments(whole bool) {
	for index, f := range e.coding.fragments {
		if f.node != nil {
			f.node.discard(e.fragmentID(index), whole && !e.coding.broken.has(index))
		}
	}
}

// describe gives the places of the chosen fragments.
func (c *coding) describe(chosen func(index int) bool) *stream.Coding {
	described := &stream.Coding{Code: c.code, Fragments: make([]rpc.Node, len(c.fragments))}
	for index, f := range c.fragments {
		if f.node != nil && chosen(index) {
			described.Fragments[index] = f.node.Node
		}
	}
	return described
}

// isRight reports whether the fragment's good blocks, if it has any, can be trusted.
func (c *coding) isRight(index int) bool { return !c.wrong.has(index) }

// isReachable reports whether some of the fragment may be readable.
func (c *coding) isReachable(index int) bool {
	n := c.fragments[index].node
	return n != nil && n.reachable() && c.isRight(index)
}

// isWhole reports whether all of the fragment should be readable.
func (c *coding) isWhole(index int) bool { return c.isReachable(index) && !c.broken.has(index) }

func (c *coding) count(chosen func(index int) bool) (count int) {
	for index := range c.fragments {
		if chosen(index) {
			count++
		}
	}
	return count
}

// readable is false for a nil coding.
func (c *coding) readable() bool { return c != nil && c.count(c.isWhole) >= c.code.DataFragments() }

// inRack returns a fragment other than the given one that is recorded in a rack, or -1.
func (c *coding) inRack(rack string, except int) int {
	for index, f := range c.fragments {
		if index != except && f.node != nil && f.node.Rack == rack {
			return index
		}
	}
	return -1
}

// fragmentHealth is the condition of each fragment of an extent.
type fragmentHealth struct {
	conditions [stream.MaxFragments]condition
	worst      int // The index with the worst condition.
	missing    int // How many cannot be read at present.
	toMake     int // How many are not sound.
}

func (c *coding) health() (h fragmentHealth) {
	for index, f := range c.fragments {
		condition := broken
		if f.node != nil && !c.broken.has(index) {
			condition = f.condition()
		}
		if c.crowded.has(index) {
			condition = min(condition, leaving)
		}
		h.conditions[index] = condition
		if condition < h.conditions[h.worst] {
			h.worst = index
		}
		if condition < leaving {
			h.missing++
		}
		if condition < sound {
			h.toMake++
		}
	}
	return h
}

// urgency waits for one absent node, as for replicas, and not for two.
func (h fragmentHealth) urgency() urgency {
	switch {
	case h.missing > 1:
		return critical
	case h.conditions[h.worst] < away:
		return pressing
	case h.toMake > h.missing:
		return orderly
	}
	return needless
}

// keeps reports whether a fragment is worth more than a new one would be.
func (h fragmentHealth) keeps(index int) bool {
	return h.conditions[index] == sound || h.conditions[index] == away && h.missing == 1
}

// victim is the fragment that a node in the given rack should make: the one in that rack, or else the worst.
// There is none if that one is worth keeping.
func (c *coding) victim(h fragmentHealth, rack string) (index int, ok bool) {
	index = c.inRack(rack, -1)
	if index >= 0 {
		return index, !h.keeps(index) && !c.crowded.has(index)
	}
	for i := range c.fragments {
		if !h.keeps(i) && (index < 0 || h.conditions[i] < h.conditions[index]) {
			index = i
		}
	}
	return index, index >= 0
}

// mayRecoverByItself reports whether every fragment that is lacking is on a node that may yet return with it.
func (c *coding) mayRecoverByItself() bool {
	return c.broken == 0 && !slices.ContainsFunc(c.fragments, func(f fragment) bool {
		return f.node == nil || !f.node.staying() || f.node.disksAreDead()
	})
}

// hasSpareWithout reports whether the extent could lose one fragment more, after all those on the given nodes.
func (c *coding) hasSpareWithout(lost func(*node) bool) bool {
	left := c.count(func(index int) bool {
		return c.fragments[index].node != nil && !c.broken.has(index) && !lost(c.fragments[index].node)
	})
	return left > c.code.DataFragments()
}
