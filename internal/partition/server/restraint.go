package server

import (
	"time"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/lsm"
)

const (
	// frugalAfterOpen keeps a busy range from rewriting the tables that it shares with
	// its siblings just as the load that split them arrives, and again at each further split.
	frugalAfterOpen = 2 * time.Minute

	// A server's ranges flush in the same period, so they all want compacting at about
	// the same time. It spreads that work out if it logged busyLoggedBytes between its last
	// two surveys, and no range's compaction is more urgent than maxLeisurelyUrgency.
	busyLoggedBytes     = 256 << 10
	maxLeisurelyUrgency = 0.6
)

// restraint is how far a range's flushes and compactions hold back for the sake of requests.
type restraint struct {
	mode                      lsm.Mode // Which compactions are worth doing.
	flushPace, compactionPace lsm.Pace // How much of a processor each may take.
}

// conditions are what a restraint depends on.
type conditions struct {
	// Of the range.
	changingHands     bool // It is opening or closing, and its requests are waiting.
	checkpointAwaited bool // By the manager, which is about to split, merge or move it.
	idle              bool
	age               time.Duration // Since it began to open here.
	tree              lsm.Stats

	// Of its server.
	appendsSlow   bool
	memtableBytes int64
	lastSurvey    findings
}

func chooseRestraint(c conditions, b budget) restraint {
	mode := lsm.Needed
	switch {
	case c.appendsSlow:
		mode = lsm.Pressing
	case c.idle:
		mode = lsm.Idle
	case c.age < frugalAfterOpen:
		mode = lsm.Frugal
	}

	// Each of these is well short of the point at which writes would have to wait.
	fallingBehind := c.tree.Runs >= maxRuns/2 || c.tree.ActiveBytes >= b.flushBytes || c.memtableBytes > b.memtableBytes*3/4
	switch {
	case c.changingHands:
		return restraint{mode, lsm.Urgent, lsm.Urgent}
	case c.checkpointAwaited:
		return restraint{mode, lsm.Hasty, lsm.Hasty}
	case fallingBehind:
		return restraint{mode, lsm.Brisk, lsm.Brisk}
	case c.lastSurvey.loggedBytes >= busyLoggedBytes && c.lastSurvey.urgency <= maxLeisurelyUrgency:
		return restraint{mode, lsm.Gentle, lsm.Leisurely}
	}
	return restraint{mode, lsm.Gentle, lsm.Gentle}
}

// conditions leaves out idle, which only the mode depends on. The paces are asked
// for in inner loops, which must not contend with writes for r.mu.
func (r *Range) conditions() conditions {
	s := r.server
	return conditions{
		changingHands:     r.state() != partition.Serving,
		checkpointAwaited: r.upkeep.awaited.Load() > 0,
		age:               s.clock.uptime() - r.upkeep.began,
		tree:              r.tree.Stats(),
		appendsSlow:       s.config.Streams.Strained(),
		memtableBytes:     s.memtableBytes.Load(),
		lastSurvey:        *s.lastSurvey.Load(),
	}
}

func (r *Range) compactionMode() lsm.Mode {
	c := r.conditions()
	r.mu.Lock()
	defer r.mu.Unlock()
	c.idle = r.unflushed.idle(r.server.clock.uptime())
	return chooseRestraint(c, r.server.budget).mode
}

func (r *Range) flushPace() lsm.Pace {
	return chooseRestraint(r.conditions(), r.server.budget).flushPace
}

func (r *Range) compactionPace() lsm.Pace {
	return chooseRestraint(r.conditions(), r.server.budget).compactionPace
}

func (r *Range) flushClass() admission.Class {
	return raisedIfNeeded(admission.Flush, admission.Command, r.flushPace())
}

func (r *Range) compactionClass() admission.Class {
	return raisedIfNeeded(admission.Compaction, admission.Flush, r.compactionPace())
}

func raisedIfNeeded(usual, raised admission.Class, pace lsm.Pace) admission.Class {
	if pace == lsm.Gentle || pace == lsm.Leisurely {
		return usual
	}
	return raised
}
