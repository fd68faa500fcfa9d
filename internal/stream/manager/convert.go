package manager

import (
	"time"

	"strake/internal/retry"
	"strake/internal/stream"
)

// An extent passes between its two forms by way of having both:
//
//	replicas --(build, prove)--> both --(overlap, secure)--> fragments
//	replicas <--(overlap, secure)-- both <--(decode)-- fragments
//
// Each arrow is one change to the extent's record. Nothing is recorded of a conversion until it has succeeded, so what
// one leaves behind when it fails, or its term ends, is deleted like anything else that is not on record.

const (
	// sweepSteps bounds how many replicas or fragments one pass looks at for extents to convert.
	sweepSteps = 2048

	// maxConversionMisses ends a pass that finds no nodes for the extents that are due.
	maxConversionMisses = 8
)

// conversionBackoff paces the attempts to convert one extent.
var conversionBackoff = retry.Backoff{First: time.Second, Limit: 10 * time.Minute}

// converter gives blob extents the form that the policy wants. The leadership's lock guards its fields.
type converter struct {
	*leadership
	meta      *metadata
	assessor  *assessor
	sealer    *sealer
	repairer  *repairer
	fragments *fragmentRepairer

	running  map[*extent]bool
	setbacks map[*extent]setback
	sweep    sweep
	freedAt  time.Duration // When the nodes will have reported the space from the last overlap that ended.
}

// setback follows conversions of an extent that have failed.
type setback struct {
	failures int
	retryAt  time.Duration
}

// sweep goes round and round all that the nodes hold. So no list of extents to convert is kept, or made by a new term.
type sweep struct{ node, position int }

// next returns the next position among a node's holdings, or a nil node when it passes on to another.
func (s *sweep) next(nodes nodeSet, holdings func(*node) int) (n *node, position int) {
	n, position = nodes[s.node%len(nodes)], s.position
	if position >= holdings(n) {
		s.node, s.position = s.node+1, 0
		return nil, 0
	}
	s.position++
	return n, position
}

func (cv *converter) isConverting(e *extent) bool { return cv.running[e] }

func (cv *converter) mayTry(e *extent) bool {
	return !cv.running[e] && cv.setbacks[e].retryAt <= cv.now
}

// racks counts those with a node that is staying. One that is down for a while does not change the code.
func (cv *converter) racks() int {
	return cv.meta.nodes.countAllRacks(func(n *node) bool { return n.isMember() && n.staying() })
}

// code is the one that extents are given now.
func (cv *converter) code() stream.Code { return cv.meta.policy.Mode.CodeFor(cv.racks()) }

// isDue reports whether an extent should be coded.
func (cv *converter) isDue(e *extent) bool {
	policy := cv.meta.policy
	codable := e.kind == stream.Blobs && e.sealed && !e.unconfirmed && !e.forced && e.id < stream.CodableBelow
	return codable && e.coding == nil && e.listings > 0 && e.length >= policy.MinBytes && cv.now-e.sealedAt >= policy.After && e.secure()
}

// startConversions leaves half of the nodes out at any time, so that placement has a choice.
func (cv *converter) startConversions() {
	code, off := cv.code(), cv.meta.policy.Mode == stream.ErasureOff
	width, holdings := code.Width(), func(n *node) int { return len(n.replicas) }
	if off {
		width, holdings = stream.Replicas, func(n *node) int { return len(n.fragments) }
	}
	if off && cv.meta.codedBytes == 0 || !off && code == stream.NoCode || !cv.mirror.IsLatest() {
		return
	}
	if !off && len(cv.running) == 0 && cv.isScarce(code) {
		if e := cv.mostRelieving(); e != nil && (cv.start(conversion{extent: e, code: code}, width) || len(cv.meta.overlapping) > 0 || cv.now < cv.freedAt) {
			return
		}
	}
	limit, lastNode := max(1, len(cv.meta.nodes)/width/2), cv.sweep.node+len(cv.meta.nodes)
	for steps, misses := 0, 0; len(cv.running) < limit && steps < sweepSteps && misses < maxConversionMisses && cv.sweep.node <= lastNode; steps++ {
		n, position := cv.sweep.next(cv.meta.nodes, holdings)
		if n == nil {
			continue
		}
		var e *extent
		var due bool
		if off {
			e = cv.meta.extents[n.fragments[position].Whole()]
			due = !e.hasReplicas() && !e.dropped && e.coding.readable()
		} else {
			e = n.replicas[position]
			due = cv.isDue(e)
		}
		if due && cv.mayTry(e) && !cv.start(conversion{extent: e, code: code}, width) {
			misses++
		}
	}
}

// start reports false if too few racks have a node that is free for the conversion.
func (cv *converter) start(c conversion, width int) bool {
	// Coding frees more than it takes, but only when the overlap ends. So one extent at a time, up to then, may go where only repair could.
	needsHeadroom := c.code == stream.NoCode || len(cv.running)+len(cv.meta.overlapping) > 0
	tolerated := nearlyFull | inReserve
	if len(cv.running) == 0 { // Otherwise one node's probation would stop all conversions where the code needs every rack.
		tolerated |= ejected
	}
	var taken racks
	hard, onSSDs := cv.meta.belongsOnHardDisks(c.extent, cv.now), 0
	for index := range width {
		part := c.part(index)
		takesHardDisk := func(n *node) bool { return hard && n.hard.hasHeadroom(part.Length) }
		target := pick(cv.meta.nodes, func(n *node) objection {
			if !n.takesCopies() || n.copiesIn > 0 || taken.has(n.Rack) || n.barred[part.ID] || objectionTo(n, cv.now)&^tolerated != 0 {
				return ruledOut
			}
			if takesHardDisk(n) {
				return objectionToHardCopy(n, part.Length, cv.now)
			} else if c.extent.isOnHardDisks() {
				// One part may come back to SSDs that are half empty, or one failed disk could stop all conversions.
				if onSSDs > 0 || n.ssd().freeAfterCopying(part.Length) < n.usedBytes {
					return ruledOut
				}
				return objectionToCopy(n, part.Length, true, cv.now) | lacksHardDisk
			}
			if cv.now < cv.freedAt && !n.ssd().hasRoom(part.Length) {
				return ruledOut
			}
			return objectionToCopy(n, spaceToCode(n, c.extent, part.Length), needsHeadroom, cv.now)
		}, cv.random)
		if target == nil {
			return false
		}
		c.hard.set(index, takesHardDisk(target))
		if !c.hard.has(index) {
			onSSDs++
		}
		c.targets, taken = append(c.targets, target), append(taken, target.Rack)
	}
	cv.launch(c)
	return true
}

// end follows every conversion and salvage.
func (cv *converter) end(e *extent, err error) {
	delete(cv.running, e)
	failures := cv.setbacks[e].failures
	delete(cv.setbacks, e)
	if err != nil && !e.deleted {
		cv.log.Info("a conversion failed", "extent", e.id, "error", err)
		cv.setbacks[e] = setback{failures + 1, cv.now + conversionBackoff.Pause(failures)}
	}
	cv.fragments.copyEnded.Notify()
}

// endOverlaps takes from the extents that have both forms the one that the policy does not want. That deletes
// nothing yet: the reconciler does, once the mirror has the change, and only if the extent is secure then too.
//
// An overlap only spares readers a look-up, so it yields to writes and to repair. When those are short of space
// it ends at once, and if only one form is whole then, that one stays.
func (cv *converter) endOverlaps() {
	if len(cv.meta.overlapping) == 0 {
		return
	}
	var due []*extent
	pressed := cv.isPressed()
	for e, since := range cv.meta.overlapping {
		if (pressed || cv.now-since >= cv.meta.policy.Overlap) && len(due) < maxDeletionsPerTick {
			due = append(due, e)
		}
	}
	sortExtents(due)
	for _, e := range due {
		switch off := cv.meta.policy.Mode == stream.ErasureOff; {
		case cv.repairer.copyTarget(e) != nil || cv.fragments.copying[e] != nil:
		case (off || pressed && e.coding.health().missing > 0) && e.secure():
			cv.freedAt = cv.now + timeToFree
			e.discardFragments(false)
			cv.meta.setCoding(e, nil, cv.now)
			cv.record(e)
		case (!off || pressed && e.health().copies() < stream.Replicas) && e.coding.secure(cv.now):
			cv.freedAt = cv.now + timeToFree
			for slot, n := range e.holders() {
				n.discard(e.id, !e.broken[slot] && n.reconciled)
			}
			cv.meta.setReplicas(e, [stream.Replicas]*node{}, 0, cv.now)
			cv.record(e)
		}
	}
}

func (cv *converter) record(e *extent) {
	cv.term.Submit(e.op())
	cv.assessor.assess(e)
}
