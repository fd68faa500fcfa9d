package manager

import (
	"slices"

	"strake/internal/health"
)

// An unconfirmed tail may have one copy, and that copy may be lost before repair or
// the next owner has made more. The extent could then be neither replayed nor
// repaired, ever, though all that was acknowledged is still on two replicas. So
// the tail is given up. This is the only way in which a sealed length changes.
//
// Nobody can miss it. No row refers to an unacknowledged blob, and an owner shows
// an unconfirmed log only after appending its tail again, to an extent of its own.

// confirmTails makes final the lengths that all three replicas are now known to have.
func (sl *sealer) confirmTails() {
	for e := range sl.unconfirmed {
		if e.secure() {
			delete(sl.unconfirmed, e)
			e.unconfirmed = false
			sl.term.Submit(e.op())
		}
	}
}

// tailMayBeLost reports whether an unconfirmed extent has at most one whole replica within reach, and another with which
// the seal rule can be tried again. If that lasts for sealDelay, the one may be too slow to be read, however sound it seems.
func (e *extent) tailMayBeLost() bool {
	if !e.unconfirmed {
		return false
	}
	sources := e.sources()
	whole := slices.DeleteFunc(slices.Clone(sources), func(n *node) bool { return e.broken[e.slot(n)] })
	return len(whole) < len(sources) && (len(whole) == 1 || !e.readable())
}

// hasSayInTruncation is false for a node that may get a report through, and yet cannot be relied on to give the tail.
func (e *extent) hasSayInTruncation(n *node) bool {
	slot := e.slot(n)
	return n.reachable() && (n.health < health.FailSlow || slot < 0 || e.broken[slot])
}

// truncateTail cuts a sealed extent back to what the seal rule makes of the
// replicas that are left, unless they lack bytes that are known to have been
// acknowledged: then both disks are old, and only the absent replica can help.
// It does not wait for a copy in flight, which may be waiting for that replica.
func (sl *sealer) truncateTail(e *extent, evidence *evidence) {
	r, ok := SealRule(evidence.reports)
	if !ok || r.Length >= e.length || r.Length < e.acknowledged {
		return
	}
	sl.announce("extent %d has lost the only copy of %d bytes that were never acknowledged, and now ends before them", e.id, e.length-r.Length)
	for i, report := range evidence.reports {
		if slot := e.slot(sl.meta.nodesByID[evidence.from[i]]); slot >= 0 && covers(report, r.Length) {
			e.broken[slot] = false
		}
	}
	sl.repairer.forget(e)
	sl.seal(e, r.Length, true)
	sl.term.Submit(e.op())
}
