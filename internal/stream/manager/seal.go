package manager

import (
	"slices"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// sealDelay gives the writer of a troubled extent time to close it, which
	// needs no fence and leaves no unconfirmed tail. It is also the pause between tries.
	sealDelay = 2 * time.Second

	maxSealsPerBatch = 1024
	maxSealBatches   = 8
)

// sealer chooses sealed lengths. It fences extents (fence.go), seals those that must close, and confirms or
// truncates unconfirmed tails (truncate_tail.go). The leadership's lock guards its fields.
type sealer struct {
	*leadership
	meta     *metadata
	assessor *assessor
	repairer *repairer

	sealAt      map[*extent]time.Duration // When to seal each open extent that must close, or to truncate a lost tail.
	unconfirmed map[*extent]bool          // The sealed extents whose lengths are not yet final.
	sealBatches int                       // How many batches of seals are in flight.
}

func newSealer(l *leadership, meta *metadata, a *assessor, r *repairer) *sealer {
	return &sealer{leadership: l, meta: meta, assessor: a, repairer: r, sealAt: map[*extent]time.Duration{}, unconfirmed: map[*extent]bool{}}
}

// noteAssessed follows every assessment of an extent.
func (sl *sealer) noteAssessed(e *extent) {
	if e.unconfirmed {
		sl.unconfirmed[e] = true
	}
	if !e.sealed || e.unconfirmed {
		sl.scheduleSeal(e)
	}
}

// forget follows the deletion of an extent.
func (sl *sealer) forget(e *extent) {
	delete(sl.sealAt, e)
	delete(sl.unconfirmed, e)
}

// seal records an extent's final length in memory, and has its nodes told.
func (sl *sealer) seal(e *extent, length int64, unconfirmed bool) {
	sl.meta.setSealed(e, length, unconfirmed)
	e.sealedAt = sl.now
	for _, n := range e.holders() {
		n.settleSeal(e.id)
	}
	delete(sl.sealAt, e)
	sl.assessor.assess(e)
}

// sealFenced seals as many of the fenced extents as can be, and fails if that is not
// all. The seals are submitted, and not yet synced.
func (sl *sealer) sealFenced(f *fencing) (err error) {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	for _, described := range f.extents {
		e := sl.meta.extents[described.ID]
		switch {
		case e == nil:
		case e.tailMayBeLost():
			sl.truncateTail(e, f.evidence[e.id])
		case e.sealed: // The first seal stands.
		case !sl.sealByRule(e, f.evidence[e.id]):
			err = rpc.Errorf(rpc.Unavailable,
				"extent %d cannot be sealed until more of %s, %s and %s answer with the replicas that they had",
				e.id, e.nodes[0].ID, e.nodes[1].ID, e.nodes[2].ID)
		}
	}
	return err
}

// sealByRule seals an open extent, and reports false if the evidence is not enough.
func (sl *sealer) sealByRule(e *extent, heard *evidence) bool {
	r, ok := SealRule(heard.reports)
	if !ok || r.lone && !sl.canCopyTail(e, heard) {
		e.stuck = e.stuck || sl.isFenced(e, heard)
		e.unsealable = e.stuck
		sl.assessor.assess(e)
		return false
	}
	if !r.Certain && sl.mayHaveBeenForced(e) {
		sl.meta.markForced(e)
	}
	sl.sealAs(e, r, heard)
	return true
}

// isFenced reports whether an open extent can take no more appends: a replica has answered the fence, or none ever will.
// A node is shut out only once it holds nothing, so then a recovery has brought back the record of an extent that was sealed.
func (sl *sealer) isFenced(e *extent, heard *evidence) bool {
	return len(heard.reports) > 0 || !slices.ContainsFunc(e.nodes[:], func(n *node) bool { return !sl.shutOut(n.ID) })
}

func (sl *sealer) sealAs(e *extent, r Ruling, heard *evidence) {
	e.acknowledged = r.Acknowledged
	sl.seal(e, r.Length, r.Unconfirmed)
	sl.term.Submit(e.op())
	for i, report := range heard.reports {
		if !covers(report, r.Length) {
			sl.assessor.markBroken(e, sl.meta.nodesByID[heard.from[i]])
		}
	}
}

// canCopyTail reports whether repair could at once give a second rack a tail that
// only one replica has. If not, the seal waits. Were that replica lost meanwhile,
// its range would stay closed until the tail had been given up, whereas an open
// extent can be sealed at the others' length as soon as they return.
func (sl *sealer) canCopyTail(e *extent, heard *evidence) bool {
	return sl.meta.nodes.countRacks(func(n *node) bool {
		silent := e.slot(n) >= 0 && !slices.Contains(heard.from, n.ID)
		return n.eligible() && n.state == liveness.Up && !silent
	}) > 1
}

// mustClose reports whether an open extent has no future. An idle writer would
// never notice, and only a sealed extent can be repaired or moved.
func (e *extent) mustClose() bool {
	return e.isFinished() || slices.ContainsFunc(e.holders(), func(n *node) bool { return n.adminState != stream.Serving || n.onLeavingDisk[e.id] })
}

// isFinished reports whether an open extent takes no more appends.
func (e *extent) isFinished() bool {
	for i, n := range e.holders() {
		if e.broken[i] || n.condition < leaving {
			return true
		}
	}
	return e.stuck || !e.writerLists
}

// scheduleSeal plans the sealing of an extent that must close, or the truncation of
// a lost tail, and calls it off when the need has passed.
func (sl *sealer) scheduleSeal(e *extent) {
	if wanted := !e.sealed && e.mustClose() || e.tailMayBeLost(); !wanted {
		delete(sl.sealAt, e)
	} else if _, scheduled := sl.sealAt[e]; !scheduled {
		sl.sealAt[e] = sl.now + sealDelay
	}
}

// startSeals closes the extents whose writers have not.
func (sl *sealer) startSeals() {
	for sl.sealBatches < maxSealBatches {
		due := sl.due(sl.sealAt, maxSealsPerBatch)
		if len(due) == 0 {
			return
		}
		var closing []*extent
		needed := sl.meta.nodes.needDeparting()
		for _, e := range due {
			if needed && !e.sealed && !e.isFinished() { // Its successor would go to a departing node too.
				sl.sealAt[e] = sl.now + sealDelay
			} else {
				sl.sealAt[e], closing = sl.now+fenceTimeout+sealDelay, append(closing, e)
			}
		}
		if len(closing) > 0 {
			sl.sealBatches++
			go sl.sealBatch(closing, describeAll(closing))
		}
	}
}

func (sl *sealer) sealBatch(extents []*extent, described []stream.Extent) {
	ctx := sl.term.Context()
	err := sl.term.Sync(ctx)
	if err == nil {
		f := sl.fence(ctx, described)
		sl.leaveToWriters(f)
		err = sl.sealFenced(f)
	}
	if err == nil {
		err = sl.term.Sync(ctx)
	}
	if err != nil {
		sl.log.Debug("some open extents could not be sealed", "error", err)
	}
	sl.locked(func() {
		sl.sealBatches--
		for _, e := range extents {
			if _, scheduled := sl.sealAt[e]; scheduled {
				sl.sealAt[e] = sl.now + sealDelay
			}
		}
	})
}

// leaveToWriters takes the extents that were sound until now out of a fencing, if it may have crossed an append. A seal by the rule
// could keep that append, and the replica that refused it would then need a copy of the whole extent. The writer has been refused
// too, and seals at a length that all three have. If it does not, the next try goes by the rule.
func (sl *sealer) leaveToWriters(f *fencing) {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	f.extents = slices.DeleteFunc(f.extents, func(described stream.Extent) bool {
		e := sl.meta.extents[described.ID]
		if r, _ := SealRule(f.evidence[described.ID].reports); !r.Unconfirmed || e == nil || e.sealed || e.isFinished() {
			return false
		}
		e.stuck = true
		sl.assessor.assess(e)
		return true
	})
}
