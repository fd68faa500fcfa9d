//go:build !race

package model

import (
	"fmt"
	"slices"
	"strings"

	"strake/internal/stream"
)

const (
	maxOwners  = 4
	maxExtents = 3
	maxRecords = 4

	// forgetful is the replica of every extent that may come back with an old or
	// an empty disk. The others may restart, but keep what they synced.
	forgetful = 0
)

// records is a log. Each record is known by its place and by who wrote it.
type records struct {
	writers [maxRecords]int8
	length  int8
}

func (r records) with(writer int8) records {
	r.writers[r.length] = writer
	r.length++
	return r
}

func (r records) first(n int8) records {
	clear(r.writers[n:])
	r.length = n
	return r
}

func (r records) extends(prefix records) bool {
	return r.length >= prefix.length && r.first(prefix.length) == prefix
}

func (r records) String() string {
	var text strings.Builder
	for _, writer := range r.writers[:r.length] {
		text.WriteString(ownerName(writer))
	}
	return "[" + text.String() + "]"
}

func ownerName(o int8) string { return fmt.Sprintf("%c", 'A'+o) }

// replica does not say whether it has restarted, nor how much it
// has forgotten. Every report that could follow is tried when one is asked for.
type replica struct {
	synced  int8 // Records that it has acknowledged.
	stopped bool // It was fenced.
}

type extentStatus int8

const (
	unallocated extentStatus = iota
	open
	sealed
	dropped
)

type extent struct {
	replicas [stream.Replicas]replica

	// What its writer knows. It holds some of that writer's log, in order.
	writer             int8
	places             [maxRecords]int8 // In the log, of the records that it was sent.
	sent, acknowledged int8
	retired            bool

	// What the manager has recorded.
	status        extentStatus
	length        int8
	unconfirmed   bool
	cameWithOrder bool // Its writer did not ask for it.
	certain       int8 // So much of the length was seen to be on all three replicas.
}

// through is the length of the log that ends with the extent's first n records.
func (e *extent) through(n int8) int8 {
	if n == 0 {
		return 0
	}
	return e.places[n-1] + 1
}

type phase int8

const (
	unassigned phase = iota
	acquiring
	securing
	serving
	handedBack // It has stopped, and its last commit is on its way to the manager.
	closed
)

// none stands for no replica.
const none = -1

// owner never dies, nor learns that it was deposed: it need only take no more steps.
type owner struct {
	phase     phase
	log       records
	durable   int8
	written   int8 // Records, so far.
	allocated int8 // Extents, so far.
	carries   int8 // Its commits have the seals of so many owners before it, which yielded in turn.
}

// state is one moment of the world. A split's children have disjoint keys and
// share nothing that changes, so the model follows one of them.
type state struct {
	owners  [maxOwners]owner
	extents [maxExtents]extent

	// The set, as the manager has it.
	epoch    int8 // The owner that acquired it last.
	released bool
	root     records // What its tables hold.

	shown records // The most that any client has been told.
}

func (s *state) owns(o int8) bool { return s.epoch == o && !s.released }

func (e *extent) listed() bool { return e.status == open || e.status == sealed }

// copies counts the replicas, from the given one on, that synced at least length.
func (e *extent) copies(from int, length int8) (n int) {
	for _, r := range e.replicas[from:] {
		if r.synced >= length {
			n++
		}
	}
	return n
}

// simplify makes equal the states that differ only in ways that can no longer matter.
func (s *state) simplify(fencesHold bool) {
	for x := range s.extents {
		e := &s.extents[x]
		// Once a replica is fenced with nothing more to acknowledge, the writer can do no more.
		if e.status != open && slices.Contains(e.replicas[:], replica{e.acknowledged, true}) && fencesHold {
			e.retired = true
		}
		left := e.retired || s.owners[e.writer].phase >= handedBack
		switch {
		case left && e.status == dropped:
			*e = extent{status: dropped, writer: e.writer, retired: true}
		case left && e.status == sealed && !e.unconfirmed && e.copies(0, e.length) == stream.Replicas:
			whole := replica{e.length, true}
			e.replicas, e.sent, e.acknowledged = [...]replica{whole, whole, whole}, e.length, e.length
			clear(e.places[e.length:])
		case left && e.status == sealed: // What lies beyond the length can only be cut off.
			e.sent, e.acknowledged = e.length, min(e.acknowledged, e.length)
			clear(e.places[e.length:])
			for i := range e.replicas {
				e.replicas[i].synced = min(e.replicas[i].synced, e.length)
			}
		}
		// The two honest replicas are interchangeable.
		if a, b := e.replicas[1], e.replicas[2]; a.synced > b.synced || a.synced == b.synced && a.stopped {
			e.replicas[1], e.replicas[2] = b, a
		}
	}
}
