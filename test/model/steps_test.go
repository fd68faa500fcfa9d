//go:build !race

package model

import (
	"slices"

	"strake/internal/stream"
	"strake/internal/stream/manager"
)

// bounds is how much one owner may do. The last owner needs no extents: nobody
// replays its log, so its writes go straight to the root.
type bounds struct{ records, extents int8 }

// protocol is the rules of one search.
type protocol struct {
	owners []bounds
	splits bool // Owners may also checkpoint, release and split.
	flaw   flaw
}

// step names what happened, with the owner or extent, and the replica, that it happened to.
type step struct {
	verb         string
	who, replica int8
}

// turn offers the steps that can follow one state.
type turn struct {
	*protocol
	from  *state
	visit func(step, *state, violation)
}

func (t turn) take(verb string, who, replica int8, change func(*state) violation) {
	next := *t.from
	wrong := change(&next)
	next.simplify()
	t.visit(step{verb, who, replica}, &next, wrong)
}

func (t turn) do(verb string, who int8, change func(*state)) {
	t.take(verb, who, none, func(s *state) violation { change(s); return "" })
}

func (t turn) all() {
	for o := range int8(len(t.owners)) {
		switch t.from.owners[o].phase {
		case unassigned:
			t.assign(o)
		case acquiring:
			t.replay(o)
		case securing:
			t.checkpoint(o)
		case serving:
			t.read(o)
			t.write(o)
			t.keepLog(o)
			if t.splits && !t.isLast(o) {
				t.checkpoint(o)
				t.release(o)
			}
		}
	}
	for x := range int8(maxExtents) {
		if t.from.extents[x].status != unallocated {
			t.replicate(x)
			t.lease(x)
			t.sealByWriter(x)
			t.sealByManager(x)
			t.endDoubt(x)
		}
	}
}

func (t turn) isLast(o int8) bool { return int(o) == len(t.owners)-1 }

// assign is Manager.raise, perhaps after Manager.Relink.
func (t turn) assign(o int8) {
	if o > 0 && t.from.owners[o-1].phase == unassigned {
		return
	}
	raise := func(s *state) {
		s.epoch, s.released, s.owners[o] = o, false, owner{phase: acquiring, tail: none, spare: none}
	}
	t.do("%s raises the epoch", o, raise)
	if o > 0 && t.splits && (t.from.released || t.flaw == splitWithoutRelease) {
		t.do("the range splits, and %s acquires a child", o, func(s *state) {
			for x := range s.extents {
				// A takeover fences only what its own set wrote.
				if e := &s.extents[x]; e.status == open {
					e.status = dropped
				}
			}
			raise(s)
		})
	}
}

// replay is the end of Manager.acquire, and Range.open up to its checkpoint.
func (t turn) replay(o int8) {
	if !t.from.owns(o) {
		return
	}
	var logs []extent
	for _, e := range t.from.extents {
		switch {
		case e.status == open && e.sent == 0 && t.flaw == sparesNotFenced:
		case e.status == open, e.status == sealed && e.copies(0, e.length) == 0:
			return
		case e.status == sealed && e.length > 0:
			logs = append(logs, e)
		}
	}
	slices.SortStableFunc(logs, func(a, b extent) int { return int(a.start - b.start) })
	t.take("%s replays the log", o, none, func(s *state) violation {
		log, doubtful := s.root, false
		for _, e := range logs {
			if e.start > log.length {
				return gapInLog
			}
			for i := e.start; i < e.start+e.length; i++ {
				if i == log.length || t.flaw == replayRepeats && i >= s.root.length && log.length < maxRecords {
					log = log.with(s.owners[e.writer].log.writers[i])
				}
			}
			doubtful = doubtful || e.doubtful
		}
		me := &s.owners[o]
		me.log, me.durable, me.phase = log, log.length, serving
		if doubtful && log != s.root && t.flaw != tailNotSecured {
			me.phase = securing
		}
		return ""
	})
}

// checkpoint is Range.checkpoint. Its tables are on three racks, and its commit checks the epoch.
func (t turn) checkpoint(o int8) {
	if !t.from.owns(o) && t.flaw != commitIgnoresEpoch {
		return
	}
	t.do("%s commits a checkpoint", o, func(s *state) {
		me := &s.owners[o]
		me.phase, s.root = serving, me.log.first(me.durable)
		for x := range s.extents {
			if e := &s.extents[x]; e.listed() && (e.writer < o || e.retired) {
				e.status = dropped
			}
		}
	})
}

// release is Range.release. If its commit is fenced, the owner has merely stopped.
func (t turn) release(o int8) {
	if me := t.from.owners[o]; !t.from.owns(o) || me.durable < me.log.length {
		return
	}
	t.do("%s releases the set", o, func(s *state) {
		s.released, s.root = true, s.owners[o].log
		if t.flaw != releaseKeepsServing {
			s.owners[o].phase = closed
		}
		for x := range s.extents {
			if e := &s.extents[x]; e.listed() {
				e.status = dropped
			}
		}
	})
}

// read is job.answerIfOwner: by a lease, or else by the manager's word.
func (t turn) read(o int8) {
	me := t.from.owners[o]
	leased := false
	for _, e := range t.from.extents {
		leased = leased || e.leased && e.writer == o
	}
	if !leased && !t.from.owns(o) && t.flaw != readsUnguarded {
		return
	}
	t.take("%s answers a read", o, none, func(s *state) violation {
		seen := me.log.first(me.durable)
		if t.flaw == readsSeeUndurable {
			seen = me.log
		}
		if !seen.extends(s.shown) {
			return wrongRead
		}
		s.shown = seen
		return ""
	})
}

// write is Log.Append and Log.send.
func (t turn) write(o int8) {
	me := t.from.owners[o]
	switch {
	case me.written == t.owners[o].records || me.log.length == maxRecords:
	case t.isLast(o):
		t.take("%s writes, and acknowledges it", o, none, func(s *state) violation {
			me := &s.owners[o]
			me.log, me.durable, me.written = me.log.with(o), me.durable+1, me.written+1
			s.root = me.log
			return s.acknowledge(me.log)
		})
	case me.tail != none:
		t.do("%s sends a record", o, func(s *state) {
			s.owners[o].log, s.owners[o].written = me.log.with(o), me.written+1
			s.extents[me.tail].sent++
		})
	}
}

// acknowledge may come late, when a next owner has already shown more.
func (s *state) acknowledge(log records) violation {
	if log.extends(s.shown) {
		s.shown = log
	} else if !s.shown.extends(log) {
		return forkedHistory
	}
	return ""
}

// keepLog is Log.acknowledgeLocked, Log.allocateAhead and Log.switchToLocked.
func (t turn) keepLog(o int8) {
	me := t.from.owners[o]
	needed := stream.Replicas
	if t.flaw == twoSyncsSuffice {
		needed--
	}
	if me.tail != none && t.from.extents[me.tail].copies(0, t.from.extents[me.tail].acknowledged+1) >= needed {
		t.take("%s acknowledges a record", o, none, func(s *state) violation {
			s.extents[me.tail].acknowledged++
			s.owners[o].durable++
			return s.acknowledge(me.log.first(me.durable + 1))
		})
	}
	if me.spare == none && me.allocated < t.owners[o].extents && (t.from.owns(o) || t.flaw == allocationIgnoresEpoch) {
		t.do("%s allocates an extent", o, func(s *state) {
			x := me.allocated
			for _, earlier := range t.owners[:o] {
				x += earlier.extents
			}
			s.extents[x] = extent{status: open, writer: o}
			s.owners[o].spare, s.owners[o].allocated = x, me.allocated+1
		})
	}
	if me.spare != none {
		t.do("%s switches to its spare", o, func(s *state) {
			if me.tail != none {
				old := &s.extents[me.tail]
				old.retired, old.leased = true, old.leased && t.flaw == leaseKeptAtSwitch
			}
			next := &s.extents[me.spare]
			next.start, next.sent = me.durable, me.log.length-me.durable
			if t.flaw == switchDoesNotResend {
				next.start, next.sent = me.log.length, 0
			}
			s.owners[o].tail, s.owners[o].spare = me.spare, none
		})
	}
}

// replicate is Node.receiveAppend, Node.fence and a node's restart. An append may
// arrive at any time, even after its writer has moved on.
func (t turn) replicate(x int8) {
	e := t.from.extents[x]
	for i, r := range e.replicas {
		change := func(verb string, to replica) {
			t.take(verb, x, int8(i), func(s *state) violation { s.extents[x].replicas[i] = to; return "" })
		}
		if !r.stopped && r.synced < e.sent {
			change("%s replica of extent %d syncs a record", replica{synced: r.synced + 1})
		}
		if !r.stopped && e.listed() {
			change("%s replica of extent %d is fenced, or restarts", replica{r.synced, true})
		}
		if r.stopped && t.flaw == writableAfterRestart {
			change("%s replica of extent %d restarts, and knows of no fence", replica{synced: r.synced})
		}
	}
}

// lease is Log.askReplicas. The three answers can be one step: a fence between
// them changes nothing, since its seal must wait for the first to run out.
func (t turn) lease(x int8) {
	e := t.from.extents[x]
	vouchers := 0
	for _, r := range e.replicas {
		if !r.stopped {
			vouchers++
		}
	}
	me := t.from.owners[e.writer]
	switch {
	case e.leased:
		t.do("the lease on extent %d runs out", x, func(s *state) { s.extents[x].leased = false })
	case me.phase == serving && me.tail == x && (vouchers == stream.Replicas || vouchers == 2 && t.flaw == twoVouchersSuffice):
		t.do("the replicas of extent %d grant a lease", x, func(s *state) { s.extents[x].leased = true })
	}
}

// sealByWriter is Set.seal, which is committed some time after a switch.
func (t turn) sealByWriter(x int8) {
	if e := t.from.extents[x]; e.status == open && e.retired && t.from.owns(e.writer) {
		t.do("the writer seals extent %d", x, func(s *state) { s.extents[x].status, s.extents[x].length = sealed, e.acknowledged })
	}
}

// sealByManager is Manager.fenceAndSeal, for a takeover or for a troubled node,
// and Manager.forfeitTail.
func (t turn) sealByManager(x int8) {
	e := t.from.extents[x]
	if e.status != open && (e.status != sealed || !e.doubtful || t.flaw == tailNeverForfeited) {
		return
	}
	for _, r := range t.rulings(e) {
		if e.status == open || int8(r.Length) < e.length {
			t.do("the manager seals extent %d", x, func(s *state) {
				to := &s.extents[x]
				to.status, to.length, to.doubtful = sealed, int8(r.Length), r.Doubtful || e.doubtful
			})
		}
	}
}

// endDoubt is repair, followed by Manager.endDoubts.
func (t turn) endDoubt(x int8) {
	if e := t.from.extents[x]; e.status == sealed && e.doubtful {
		t.do("all three replicas get the tail of extent %d", x, func(s *state) {
			whole := replica{e.length, true}
			s.extents[x].replicas, s.extents[x].doubtful = [...]replica{whole, whole, whole}, false
		})
	}
}

// rulings lists what the seal rule makes of all the reports that it could be given.
func (t turn) rulings(e extent) (rulings []manager.Ruling) {
	reports := make([]stream.FenceReport, 0, stream.Replicas)
	var gather func(next int, reports []stream.FenceReport)
	gather = func(next int, reports []stream.FenceReport) {
		if next == stream.Replicas {
			if r, ok := t.rule(reports); ok && !slices.Contains(rulings, r) {
				rulings = append(rulings, r)
			}
			return
		}
		gather(next+1, reports) // It does not answer in time.
		t.reportsOf(e, next, func(report stream.FenceReport) {
			if !e.leased || t.flaw == leaseNotAwaited || t.flaw == restartForgetsLease && report.Standing != stream.Continuous {
				gather(next+1, append(reports, report))
			}
		})
	}
	gather(0, reports)
	return rulings
}

// reportsOf is what Node.fence may have said, at any time since the replica stopped.
func (t turn) reportsOf(e extent, i int, report func(stream.FenceReport)) {
	r := e.replicas[i]
	if !r.stopped && t.flaw != lengthBeforeFence {
		return
	}
	for heard := range int64(e.acknowledged) + 1 {
		report(stream.FenceReport{Standing: stream.Continuous, Length: int64(r.synced), Acknowledged: heard})
	}
	report(stream.FenceReport{Standing: stream.Restarted, Length: int64(r.synced)})
	if i == forgetful {
		report(stream.FenceReport{Standing: stream.Missing})
		for kept := range int64(r.synced) {
			report(stream.FenceReport{Standing: stream.Restarted, Length: kept})
			report(stream.FenceReport{Standing: stream.Damaged, Length: kept})
		}
	}
}
