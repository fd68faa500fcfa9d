package clustertime

import (
	"errors"
	"math"
	"time"
)

// minFounders is the fewest clocks among which one wrong one is outvoted.
const minFounders = 3

// Errors of Accept.
var (
	ErrNoAgreement = errors.New("most of the machines must be up, with clocks that agree")
	ErrImplausible = errors.New("most of the machines are down, and the clocks of the others disagree with their uptimes or with the stored time;" +
		" mend the clocks, or start or remove the machines that are down")
)

// settle decides what time it is, at the start of a term or after a gap in the leader's calls.
// It reports whether that could be told yet.
func (k *Keeper) settle(c Cluster, p poll, now time.Duration) bool {
	if len(p.votes) == 0 || !k.founded && !c.Writable {
		k.heardFrom = now // The wait is for the other machines, once the first have come.
	}
	if !k.founded {
		return k.found(p, now-k.heardFrom >= VoteTimeout, now)
	}
	// Half of the machines include one that no minority's fault has touched, so the earliest of their uptimes is not ahead.
	// Without this rule, a cluster with two machines could lose neither.
	byHalf := !p.hasMajority() && 2*len(p.dated().votes) == p.machines && now-k.heardFrom >= VoteTimeout
	if byHalf {
		p.machines--
	}
	seen, ok := p.bounds(k.evidence(p))
	if !ok {
		k.majorityFrom = now
		return false
	}
	run := max(k.run, seen.least)
	agreeing := p.dated().where(func(v vote) bool { return (v.run.nearest(run) - run).Abs() <= maxDisagreement })
	confirmed := !byHalf && agreeing.hasMajority()
	// A late heartbeat, such as one that waited for this term, makes the time seem early. Settling by it would
	// lose the difference for good, or else set back any server whose own heartbeat was prompt.
	if !agreeing.prompt().hasMajority() && !byHalf && !p.prompt().isComplete() && now-k.majorityFrom < VoteTimeout {
		return false
	}
	latest := k.run
	for _, v := range p.dated().votes {
		latest = max(latest, v.run.most)
	}
	k.calendar.resume(p, run, latest, confirmed)
	if !confirmed {
		k.calendar.provisional = true
		k.forgetDates()
	}
	k.start(run, now)
	return true
}

func (k *Keeper) start(run, now time.Duration) {
	k.run, k.founded, k.settled, k.calendar.trimmedAt = run, true, true, now
}

// forgetDates is for when run time may have been settled short. The uptimes of machines that are down
// would otherwise make it step forward on their return. Those that are up get new dates at once.
func (k *Keeper) forgetDates() {
	for id, boot := range k.boots {
		k.boots[id] = Boot{Machine: boot.Machine}
	}
}

// found gives a new cluster its time. Only the wall clocks know it.
func (k *Keeper) found(p poll, waited bool, now time.Duration) bool {
	calendar, agreed := p.agreedCalendar()
	if !p.hasMajority() || !agreed && !p.isComplete() || !waited && len(p.votes) < minFounders {
		return false
	}
	k.calendar.provisional = true
	k.start(calendar, now)
	return true
}

// evidence returns what each machine knows of run time. One that has not booted has its uptime. One that has
// booted can only bear out, by its wall clock, what some uptime has seen pass. If every machine has booted,
// a wall clock can tell the length of the outage, provided that it was synchronised both before and after.
func (k *Keeper) evidence(p poll) func(vote) bounds {
	dated, seen := p.dated().votes, time.Duration(math.MaxInt64)
	for _, v := range dated {
		seen = min(seen, v.run.least)
	}
	if len(dated) == 0 {
		seen = k.run
	}
	return func(v vote) bounds {
		if v.dated {
			return v.run
		}
		run := v.wall.least - v.stored.WallOffset
		if v.stored.ID == "" {
			run = k.run
		} else if len(dated) > 0 || !v.synchronised || !v.stored.Synchronised {
			run = min(run, seen)
		}
		return bounds{run, run}
	}
}

// Accept sets the calendar to what the wall clocks say, on an operator's word, and returns by how much it moved.
// If the time is not known, since most machines are down, run time goes on from the least that it can be.
func (k *Keeper) Accept(c Cluster, now time.Duration) (step time.Duration, update *Update, err error) {
	k.advance(now)
	p, wasSettled := k.takePoll(c), k.settled
	byMinority := !wasSettled && !p.hasMajority() && now-k.heardFrom >= VoteTimeout
	if byMinority {
		p.machines = len(p.votes)
	}
	calendar, agreed := p.agreedCalendar()
	switch {
	case !agreed, !wasSettled && !byMinority:
		return 0, nil, ErrNoAgreement
	case byMinority && !k.isPlausible(p, calendar):
		return 0, nil, ErrImplausible
	case byMinority:
		if !k.founded {
			k.run = calendar
		}
		k.start(k.run, now)
		k.forgetDates()
	}
	step = k.calendar.set(calendar - k.run)
	k.dateBoots(c, p, !wasSettled)
	return step, k.update(now, true), nil
}

// isPlausible reports whether it can be so late by the calendar, given the stored time and the uptimes.
func (k *Keeper) isPlausible(p poll, calendar time.Duration) bool {
	run, dated := calendar-k.calendar.offset, p.dated()
	borneOut := dated.where(func(v vote) bool { return run <= v.run.most+Tolerance })
	return len(dated.votes) == 0 || len(borneOut.votes) > 0 && run >= k.run-Tolerance
}
