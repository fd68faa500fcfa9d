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

	known map[extent][]ruling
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
	next.simplify(t.flaw != writableAfterRestart)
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
			t.allocate(o)
			t.replay(o)
			t.succeed(o)
		case securing:
			t.secure(o)
		case serving:
			t.read(o)
			t.writeAtOnce(o)
			t.keepLog(o)
			if t.splits && !t.isLast(o) {
				t.checkpoint(o)
				t.handBack(o)
			}
		case handedBack:
			t.commitLast(o)
			t.releaseWithLog(o)
		}
	}
	for x := range int8(maxExtents) {
		if t.from.extents[x].status != unallocated {
			t.restart(x)
			t.sealByWriter(x)
			t.sealByManager(x)
			t.endDoubt(x)
		}
	}
}

func (t turn) isLast(o int8) bool { return int(o) == len(t.owners)-1 }

// assign is Manager.HandOver, or Manager.raise for an owner that acquires its set itself.
func (t turn) assign(o int8) {
	if o > 0 && t.from.owners[o-1].phase == unassigned {
		return
	}
	raise := func(s *state) {
		s.epoch, s.released, s.owners[o] = o, false, owner{phase: acquiring}
		for x := range s.extents {
			if e := &s.extents[x]; e.status == open && e.cameWithOrder && t.flaw == firstLogNotFenced {
				e.status = dropped
			}
		}
	}
	t.do("%s raises the epoch", o, raise)
	if t.owners[o].extents > 0 {
		t.do("the manager raises the epoch for %s, and gives it a log", o, func(s *state) {
			raise(s)
			t.addExtent(s, o).cameWithOrder = t.flaw == firstLogNotFenced // Otherwise it is like any other.
		})
	}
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

// replay is the end of Manager.acquire, and Set.ReplayLog up to where it secures the tail.
func (t turn) replay(o int8) {
	if !t.from.owns(o) {
		return
	}
	var logs []extent
	for _, e := range t.from.extents {
		switch {
		case e.status == open && e.writer == o:
		case e.status == open && e.sent == 0 && t.flaw == sparesNotFenced:
		case e.status == open, e.status == sealed && e.copies(0, e.length) == 0:
			return
		case e.status == sealed && e.length > 0:
			logs = append(logs, e)
		}
	}
	t.take("%s replays the log", o, none, func(s *state) violation {
		log, wrong := t.merge(logs)
		me := &s.owners[o]
		me.log, me.durable, me.phase = log, s.root.length, securing
		for _, e := range logs {
			me.durable = max(me.durable, e.through(e.certain))
		}
		if t.flaw == tailNotSecured {
			me.durable = log.length
		}
		if me.durable == log.length {
			me.phase = serving
		}
		return wrong
	})
}

// succeed is Client.Succeed: the last owner has stopped with its whole log durable, and its extents are still open.
func (t turn) succeed(o int8) {
	if o == 0 || !t.splits {
		return
	}
	last := t.from.owners[o-1]
	if last.phase == handedBack || last.phase == serving && t.flaw == successorDoesNotAsk {
		t.do("%s takes the log from the last owner", o, func(s *state) {
			me := &s.owners[o]
			me.log, me.durable, me.phase, me.carries = last.log, last.durable, serving, last.carries+1
		})
	}
}

// merge is orderRecords: it follows the root with the records of sealed extents, by their numbers.
func (t turn) merge(logs []extent) (log records, wrong violation) {
	log = t.from.root
	repeats := 0
	for place := log.length; place < maxRecords; place++ {
		for _, e := range logs {
			switch writer := t.from.owners[e.writer].log.writers[place]; {
			case !slices.Contains(e.places[:e.length], place):
			case place > log.length:
				return log, gapInLog
			case place == log.length:
				log = log.with(writer)
			case log.writers[place] != writer:
				return log, twoInOnePlace
			default:
				repeats++
			}
		}
	}
	if t.flaw == replayRepeats && repeats > 0 && log.length < maxRecords {
		log = log.with(log.writers[log.length-1])
	}
	return log, ""
}

// secure is Log.Secure: the records in doubt are appended again, under the same numbers.
func (t turn) secure(o int8) {
	t.keepLog(o)
	if t.isLast(o) && t.from.owns(o) {
		t.do("%s secures the tail", o, func(s *state) {
			me := &s.owners[o]
			me.phase, me.durable, s.root = serving, me.log.length, me.log
		})
	}
}

// checkpoint is Range.checkpoint. Its tables are on three racks, and its commit checks the epoch.
func (t turn) checkpoint(o int8) {
	if !t.from.owns(o) && t.flaw != commitIgnoresEpoch {
		return
	}
	t.do("%s commits a checkpoint", o, func(s *state) {
		s.root = s.owners[o].log.first(s.owners[o].durable)
		for x := range s.extents {
			if e := &s.extents[x]; e.listed() && (e.writer < o || e.retired) {
				e.status = dropped
			}
		}
	})
}

// handBack is Range.handBack. The owner stops, and leaves its last commit to the manager.
func (t turn) handBack(o int8) {
	if me := t.from.owners[o]; me.durable < me.log.length {
		return
	}
	t.do("%s stops, and hands the set back", o, func(s *state) { s.owners[o].phase = handedBack })
	if t.flaw == releaseKeepsServing {
		t.commitLast(o)
	}
}

// commitLast is the first part of Manager.HandOver. It may come at any later time, or never.
func (t turn) commitLast(o int8) {
	if !t.from.owns(o) && t.flaw != lastCommitIgnoresEpoch {
		return
	}
	t.do("the manager commits the release by %s", o, func(s *state) {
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

// releaseWithLog is Manager.HandOver for a split whose parts share the log. The last commit only seals, and the root stays as it is.
func (t turn) releaseWithLog(o int8) {
	if !t.from.owns(o) {
		return
	}
	t.do("the manager seals the log of %s, and releases the set with it", o, func(s *state) {
		s.released, s.owners[o].phase = true, closed
		for x := range s.extents {
			switch e := &s.extents[x]; {
			case e.status == open && (e.acknowledged == 0 || t.flaw == sharedLogNotSealed):
				e.status = dropped
			case e.status != open && (e.status != sealed || !e.unconfirmed):
			case e.writer >= o-s.owners[o].carries:
				e.status, e.length, e.certain = sealed, e.acknowledged, e.acknowledged
			default: // The parts do not read a tail that an owner has appended again.
				e.length = e.certain
			}
		}
	})
}

// read is job.answerIfOwner: by the word of one open extent's replicas, or else by the manager's.
// The read and the answers can be one step, since whoever vouches after a read would have done so at the time.
func (t turn) read(o int8) {
	me := t.from.owners[o]
	reachableByPeers := slices.ContainsFunc(t.from.extents[:], func(e extent) bool { return e.writer == o && t.vouches(e) })
	if !reachableByPeers && !t.from.owns(o) && t.flaw != readsUnguarded {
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

// mayWrite reports whether an owner has a record left to take.
func (t turn) mayWrite(o int8) bool {
	me := t.from.owners[o]
	return me.phase == serving && me.written < t.owners[o].records && me.log.length < maxRecords
}

// writeAtOnce is a write by the last owner.
func (t turn) writeAtOnce(o int8) {
	if t.isLast(o) && t.mayWrite(o) {
		t.take("%s writes, and acknowledges it", o, none, func(s *state) violation {
			me := &s.owners[o]
			me.log, me.durable, me.written = me.log.with(o), me.durable+1, me.written+1
			s.root = me.log
			return s.acknowledge(me.log)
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

// allocate is Set.allocate, which need not wait for the takeover to end.
func (t turn) allocate(o int8) {
	me := t.from.owners[o]
	if me.allocated < t.owners[o].extents && (t.from.owns(o) || t.flaw == allocationIgnoresEpoch) {
		t.do("%s allocates an extent", o, func(s *state) { t.addExtent(s, o) })
	}
}

func (t turn) addExtent(s *state, o int8) *extent {
	x := s.owners[o].allocated
	for _, earlier := range t.owners[:o] {
		x += earlier.extents
	}
	s.extents[x] = extent{status: open, writer: o}
	s.owners[o].allocated++
	return &s.extents[x]
}

// keepLog is what Log does with its open extents. It may send to any of them at any time.
func (t turn) keepLog(o int8) {
	t.allocate(o)
	for x, e := range t.from.extents {
		if x := int8(x); e.status != unallocated && e.writer == o && !e.retired {
			t.send(x)
			t.countAnswers(x)
			t.do("the writer retires extent %d", x, func(s *state) { s.extents[x].retired = true })
		}
	}
}

// send is Log.Append and Log.reserve. An extent skips only records that are durable, so no crash leaves a gap.
func (t turn) send(x int8) {
	e := t.from.extents[x]
	me := t.from.owners[e.writer]
	next := max(e.through(e.sent), me.durable)
	if t.flaw == hedgeDoesNotResend {
		for _, other := range t.from.extents {
			if other.writer == e.writer {
				next = max(next, other.through(other.sent))
			}
		}
	}
	if e.status == open && (next < me.log.length || t.mayWrite(e.writer)) {
		t.do("extent %d is sent a record", x, func(s *state) {
			if next == me.log.length {
				s.owners[e.writer].log, s.owners[e.writer].written = me.log.with(e.writer), me.written+1
			}
			s.extents[x].places[e.sent], s.extents[x].sent = next, e.sent+1
		})
	}
}

// countAnswers is Node.receiveAppend and Log.advanceLocked. The model has a replica sync a record
// only when somebody looks: here, or at a seal. Until then nobody could tell.
func (t turn) countAnswers(x int8) {
	e := t.from.extents[x]
	if e.acknowledged == e.sent {
		return
	}
	for i := range e.replicas[:t.syncsNeeded(x)] {
		r := &e.replicas[i]
		if r.synced <= e.acknowledged && r.stopped {
			return
		}
		r.synced = max(r.synced, e.acknowledged+1)
	}
	t.take("the writer hears that extent %d has a record", x, none, func(s *state) violation {
		s.extents[x].replicas = e.replicas
		me := &s.owners[e.writer]
		s.extents[x].acknowledged++
		me.durable = max(me.durable, e.through(e.acknowledged+1))
		if me.phase == serving {
			return s.acknowledge(me.log.first(me.durable))
		}
		if me.durable == me.log.length {
			me.phase = serving
		}
		return ""
	})
}

// syncsNeeded is how many replicas of an extent must have its oldest unacknowledged record.
func (t turn) syncsNeeded(x int8) int {
	e := t.from.extents[x]
	sentElsewhere := false
	for y, other := range t.from.extents {
		sentElsewhere = sentElsewhere || int8(y) != x && other.writer == e.writer && slices.Contains(other.places[:other.sent], e.places[e.acknowledged])
	}
	if t.flaw == twoSyncsSuffice || t.flaw == anyThreeSyncsSuffice && sentElsewhere {
		return stream.Replicas - 1
	}
	return stream.Replicas
}

// restart changes nothing, unless it makes a replica forget its fence.
func (t turn) restart(x int8) {
	for i, r := range t.from.extents[x].replicas {
		if r.stopped && t.flaw == writableAfterRestart {
			t.take("%s replica of extent %d restarts, and knows of no fence", x, int8(i), func(s *state) violation {
				s.extents[x].replicas[i].stopped = false
				return ""
			})
		}
	}
}

// vouches is Log.pollTail and Log.vouched. The leases that come with it are left out, since nothing rests on them.
func (t turn) vouches(e extent) bool {
	if e.status == unallocated || e.retired && t.flaw != retiredExtentVouches {
		return false
	}
	vouchers := 0
	for _, r := range e.replicas {
		if !r.stopped {
			vouchers++
		}
	}
	return vouchers == stream.Replicas || vouchers == 2 && t.flaw == twoVouchersSuffice
}

// sealByWriter is Set.seal, which is committed some time after the extent is retired.
func (t turn) sealByWriter(x int8) {
	if e := t.from.extents[x]; e.status == open && e.retired && t.from.owns(e.writer) {
		t.do("the writer seals extent %d", x, func(s *state) {
			to := &s.extents[x]
			to.status, to.length, to.certain = sealed, e.acknowledged, e.acknowledged
		})
	} else if e.status == sealed && e.unconfirmed && e.retired && t.from.owns(e.writer) && e.acknowledged < e.length {
		t.do("the writer ends the log in extent %d, which the manager has sealed", x, func(s *state) { // Extent.LogEnd.
			to := &s.extents[x]
			to.length, to.certain = e.acknowledged, e.acknowledged
		})
	}
}

// sealByManager is Manager.sealFenced, for a takeover or for a troubled node,
// and Manager.truncateTail.
func (t turn) sealByManager(x int8) {
	e := t.from.extents[x]
	if e.status != open && (e.status != sealed || !e.unconfirmed || t.flaw == tailNeverTruncated) {
		return
	}
	for _, r := range t.cachedRulings(e) {
		if e.status == open || int8(r.Length) < e.length {
			t.do("the manager seals extent %d", x, func(s *state) {
				to := &s.extents[x]
				to.status, to.length, to.unconfirmed = sealed, int8(r.Length), r.Unconfirmed || e.unconfirmed
				to.replicas = r.replicas
				switch {
				case !to.unconfirmed:
					to.certain = to.length
				case e.status == open:
					to.certain = int8(r.Acknowledged)
				}
			})
		}
	}
}

// endDoubt is repair, followed by Manager.confirmTails.
func (t turn) endDoubt(x int8) {
	if e := t.from.extents[x]; e.status == sealed && e.unconfirmed {
		t.do("all three replicas get the tail of extent %d", x, func(s *state) {
			whole := replica{e.length, true}
			to := &s.extents[x]
			to.replicas, to.unconfirmed, to.certain = [...]replica{whole, whole, whole}, false, e.length
		})
	}
}

// ruling is a length, and the replicas as they were left by the fences that led to it. The model
// fences only at a seal. An earlier fence would merely have kept them from what they need not do.
type ruling struct {
	manager.Ruling
	replicas [stream.Replicas]replica
}

// cachedRulings is rulings, which would otherwise take most of the search's time.
func (t turn) cachedRulings(e extent) []ruling {
	e = extent{replicas: e.replicas, sent: e.sent, acknowledged: e.acknowledged}
	rulings, ok := t.known[e]
	if !ok {
		rulings = t.rulings(e)
		t.known[e] = rulings
	}
	return rulings
}

// rulings lists what the seal rule makes of all the reports that it could be given.
func (t turn) rulings(e extent) (rulings []ruling) {
	var gather func(next int, reports []stream.FenceReport, replicas [stream.Replicas]replica)
	gather = func(next int, reports []stream.FenceReport, replicas [stream.Replicas]replica) {
		if next == stream.Replicas {
			if r, ok := t.rule(reports); ok && !slices.Contains(rulings, ruling{r, replicas}) {
				rulings = append(rulings, ruling{r, replicas})
			}
			return
		}
		gather(next+1, reports, replicas) // It does not answer in time.
		was := replicas[next]
		for synced := was.synced; synced == was.synced || synced <= e.sent && !was.stopped; synced++ {
			replicas[next] = replica{synced, t.flaw != lengthBeforeFence}
			reportsOf(next, synced, e.acknowledged, func(report stream.FenceReport) {
				gather(next+1, append(reports, report), replicas)
			})
		}
	}
	gather(0, make([]stream.FenceReport, 0, stream.Replicas), e.replicas)
	return rulings
}

// reportsOf is what Node.fence may say of a replica.
func reportsOf(replica int, synced, acknowledged int8, report func(stream.FenceReport)) {
	for heard := range int64(acknowledged) + 1 {
		report(stream.FenceReport{Standing: stream.Continuous, Length: int64(synced), Acknowledged: heard})
	}
	report(stream.FenceReport{Standing: stream.Restarted, Length: int64(synced)})
	if replica == forgetful {
		report(stream.FenceReport{Standing: stream.Missing})
		for kept := range int64(synced) {
			report(stream.FenceReport{Standing: stream.Restarted, Length: kept})
			report(stream.FenceReport{Standing: stream.Damaged, Length: kept})
		}
	}
}
