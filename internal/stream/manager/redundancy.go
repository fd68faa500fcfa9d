package manager

import (
	"slices"

	"strake/internal/stream"
)

// condition is how one replica stands.
type condition uint8

// Conditions, from the worst to the best.
const (
	broken  condition = iota // Known to be missing, short or damaged.
	gone                     // Its node has been absent for too long.
	away                     // Its node is absent, and may only be restarting.
	leaving                  // Good, on a node that is being removed.
	sound
)

// urgency orders the copies that repair makes.
type urgency uint8

const (
	needless urgency = iota
	orderly          // Three copies, not all of which can stay.
	pressing         // Two copies, and no hope of the third.
	critical         // One copy at most.
)

// redundancy is the condition of each replica of an extent.
type redundancy [stream.Replicas]condition

func (h redundancy) count(atLeast condition) (n int) {
	for _, c := range h {
		if c >= atLeast {
			n++
		}
	}
	return n
}

func (h redundancy) copies() int { return h.count(leaving) }

func (h redundancy) copiesToMake() uint8 { return uint8(stream.Replicas - h.count(sound)) }

func (h redundancy) urgency() urgency {
	switch {
	case h.copies() <= 1:
		return critical
	case h.count(away) < stream.Replicas:
		return pressing
	case slices.Contains(h[:], leaving):
		return orderly
	}
	return needless
}

// keeps reports whether a replica is worth more than a new one would be. One
// that is away is waited for, unless the extent is down to its last copy.
func (h redundancy) keeps(slot int) bool {
	return h[slot] == sound || h[slot] == away && h.copies() > 1
}

// victim is the replica that a good copy in the given rack should replace: the
// one in that rack, or else the worst. There is none if that one is worth keeping.
func (h redundancy) victim(racks [stream.Replicas]string, rack string) (slot int, ok bool) {
	slot = slices.Index(racks[:], rack)
	if slot >= 0 {
		return slot, !h.keeps(slot)
	}
	for i := range h {
		if !h.keeps(i) && (slot < 0 || h[i] < h[slot]) {
			slot = i
		}
	}
	return slot, slot >= 0
}
