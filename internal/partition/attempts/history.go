// Package attempts lets a range's owner tell whether an attempt at a write was applied, by itself
// or by an earlier owner. It does no I/O.
//
// Each log record names its attempt and holds its reply, so an attempt that is found was applied.
// One that is not found was not applied, unless its record has been forgotten: dropped from the log
// by a checkpoint, or from memory by age. A Horizon bounds the forgotten ones, and is all that a
// checkpoint keeps.
//
// Invariants:
//  1. Every attempt that was ever applied to the range's keys is in a table or within a horizon.
//  2. An attempt that was said not to be applied never is.
//  3. Neither rests on a clock. Times serve only as labels, and to free memory.
package attempts

import (
	"cmp"
	"maps"
	"time"

	"strake/internal/partition"
)

const (
	// An owner remembers between one and two tables of its own attempts. It begins another when one
	// has this size, or is so old that nobody can still be asking about the one before.
	tableBytes = 256 << 10
	tableAge   = partition.MaxLife

	maxWithdrawn = 1 << 16
)

// Horizon is a point in the order of attempts: by assignment, and within an assignment by when they were sent.
// It covers those at or before it.
type Horizon struct {
	Assignment partition.Assignment `cbor:"Claim"`
	Sent       time.Duration        `cbor:"Sent"`
}

func (h Horizon) covers(other Horizon) bool {
	return cmp.Or(h.Assignment.Compare(other.Assignment), cmp.Compare(h.Sent, other.Sent)) >= 0
}

// Join returns the horizon that covers what either does, as a merge of two ranges needs.
func (h Horizon) Join(other Horizon) Horizon {
	if h.covers(other) {
		return h
	}
	return other
}

// History is what one owner knows of its range's attempts. It is not safe for concurrent use.
type History struct {
	assignment partition.Assignment

	// What earlier owners applied is in inherited or within inheritedBefore. What this one has
	// applied is in current or previous, or within ownBefore.
	inherited, previous, current table
	inheritedBefore, ownBefore   Horizon
	rotatedAt                    time.Duration

	// These cover all that was applied so far, when the memtable was last frozen, and in the tables.
	applied, frozen, flushed Horizon

	withdrawn map[partition.AttemptID]time.Duration // With the deadline of each.
}

// Open begins the history of an assignment, from the horizon of the checkpoint that it starts with.
func Open(assignment partition.Assignment, checkpoint Horizon, now time.Duration) *History {
	return &History{assignment: assignment, inheritedBefore: checkpoint, applied: checkpoint, frozen: checkpoint, flushed: checkpoint, rotatedAt: now}
}

// Inherit takes a record that an earlier owner logged. A record does not say when or to whom its
// attempt was sent, so it counts as the last thing before this assignment.
func (h *History) Inherit(id partition.AttemptID, reply []byte) {
	h.inherited.add(id, 0, reply, Horizon{Assignment: h.assignment})
	h.applied = h.applied.Join(h.inherited.horizon)
}

// Applied covers all that has been applied so far, by this owner and earlier ones.
func (h *History) Applied() Horizon { return h.applied }

// InheritFromSplit follows the last call of Inherit, if some of the records were of a range that was split. Those of its attempts that
// wrote nothing here have been left out. Applied is what the last owner's Applied gave once that had stopped, or nil if it is not known.
func (h *History) InheritFromSplit(applied *Horizon) {
	if applied == nil {
		h.inheritedBefore = h.inheritedBefore.Join(Horizon{Assignment: partition.Assignment{Range: h.assignment.Range}})
		h.applied = h.applied.Join(h.inheritedBefore)
		return
	}
	h.inheritedBefore = h.inheritedBefore.Join(*applied)
	h.inherited.horizon, h.applied = h.inheritedBefore, h.inheritedBefore
}

// Withdrawn reports whether an attempt must be refused, because it was said not to be applied.
func (h *History) Withdrawn(id partition.AttemptID) bool {
	_, found := h.withdrawn[id]
	return found
}

// Add takes an attempt that this owner has just logged, with that sequence number.
func (h *History) Add(attempt partition.Attempt, sequence uint64, reply []byte) {
	if len(h.current.entries) >= tableBytes {
		h.rotate()
	}
	h.current.add(attempt.ID, sequence, reply, Horizon{h.assignment, attempt.Sent.Uptime})
	h.applied = h.applied.Join(h.current.horizon)
}

// Finding is what Resolve has established.
type Finding struct {
	Outcome partition.Outcome

	// For an attempt that was applied. Nobody may be told so before that record is durable.
	Sequence uint64
	Reply    []byte
}

// Resolve says what became of an attempt on one of the range's keys, and sees to it that this
// stays true. It reports false if it cannot do that now.
func (h *History) Resolve(write partition.InDoubtWrite, now time.Duration) (_ Finding, ok bool) {
	attempt, forgotten := write.Attempt, h.inheritedBefore
	switch order := write.Assignment.Compare(h.assignment); {
	case order > 0: // This owner has been deposed, and knows nothing of what followed.
		return Finding{}, false
	case order == 0:
		// Attempts of earlier assignments are fenced off. This one may still be on its way, or in a queue.
		if !h.withdraw(attempt, now) {
			return Finding{}, false
		}
		forgotten = h.ownBefore
	}
	for _, t := range [...]*table{&h.current, &h.previous, &h.inherited} {
		if sequence, reply, found := t.find(attempt.ID); found {
			return Finding{partition.Applied, sequence, reply}, true
		}
	}
	if forgotten.covers(Horizon{write.Assignment, attempt.Sent.Uptime}) {
		return Finding{Outcome: partition.Forgotten}, true
	}
	return Finding{Outcome: partition.NotApplied}, true
}

func (h *History) withdraw(attempt partition.Attempt, now time.Duration) bool {
	deadline := attempt.Sent.Uptime + attempt.Timeout
	switch {
	case now >= deadline:
		return true
	case len(h.withdrawn) >= maxWithdrawn:
		return false
	case h.withdrawn == nil:
		h.withdrawn = map[partition.AttemptID]time.Duration{}
	}
	h.withdrawn[attempt.ID] = deadline
	return true
}

// Freeze notes that the memtable has been set aside to be flushed.
func (h *History) Freeze() { h.frozen = h.applied }

// Flush notes that all that was frozen is in tables.
func (h *History) Flush() { h.flushed = h.frozen }

// Flushed is the horizon for a checkpoint that drops the log as far as it has been flushed.
func (h *History) Flushed() Horizon { return h.flushed }

// Trim frees what nobody can still ask about. It should be called about once a second.
func (h *History) Trim(now time.Duration) {
	maps.DeleteFunc(h.withdrawn, func(_ partition.AttemptID, deadline time.Duration) bool { return now >= deadline })
	if len(h.withdrawn) == 0 {
		h.withdrawn = nil
	}
	if now-h.rotatedAt >= tableAge {
		h.inheritedBefore, h.inherited = h.inheritedBefore.Join(h.inherited.horizon), table{}
		h.rotate()
		h.current.entries, h.rotatedAt = nil, now // A range that has gone quiet gives its memory back.
	}
}

func (h *History) rotate() {
	h.ownBefore = h.ownBefore.Join(h.previous.horizon)
	h.previous, h.current = h.current, table{entries: h.previous.entries[:0]}
}
