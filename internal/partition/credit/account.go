package credit

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// serviceTolerance is how long admitted requests may wait for a range's log, its flushes or the processors.
	serviceTolerance = 100 * time.Millisecond

	// Writes wait for tables side by side, so fewer in flight would wait no less. Only beyond this, which
	// is half the life of an attempt, does such a wait count as a queue. See journal/bugs/cold-writes.md.
	coldTolerance = 500 * time.Millisecond

	// A write that comes during a sync waits for that one too. So if one that found no queue
	// has been slow, twice as long is no sign of a queue either, up to maxAccepted.
	maxAccepted = coldTolerance

	// A router's report of its backlog counts for backlogLife, since its requests may all have timed out.
	backlogLife = 2 * time.Second

	// While routers have a backlog, the owner's own queue may be empty for this long and still count as standing.
	maxQueueBreak = 250 * time.Millisecond
)

// Account is one class of one range in a Budget. It admits about what the range serves in serviceTolerance.
type Account struct {
	class    Class
	limit    limit
	inFlight inFlight

	// At most answerBytes of its answers are in the network, the last of which ends at answersEnd in the count of the Budget.
	answerBytes, answersEnd int64

	replyBytes int64         // The usual length of an answer.
	delays     time.Duration // From admission to answer, summed since the limit's review.
	quickest   time.Duration // The least of those delays.
	answers    int

	waiting              int
	waitingBytes         int64 // Of windowCost.
	heldBytes            int64
	queuedFrom, queuedTo time.Duration // The latest span in which claims waited.

	backlogs        map[uint32]backlog // By router. It has only those that have one.
	backlogBytes    int64
	sweptAt         time.Duration
	offered, served meter // In bytes of windowCost.

	// Only the account of Uploads uses these.
	crowd crowd
	turns KeptTurns
	pace  pace
}

type backlog struct {
	bytes             int64
	since, reportedAt time.Duration
	offered           float64 // The router's bytes a second, once it has been silent for longer than a meter remembers.
}

// admit charges a claim. Half of the limit is for the first requests of partition keys, so what is in flight counts twice.
func (a *Account) admit(c *Claim, now time.Duration) {
	c.isUnloaded = 4*a.inFlight.bytes < a.limit.bytes && now-a.queuedTo > maxQueueBreak
	a.inFlight.add(c, a.cost(c))
	c.admittedAt, c.beganAt = now, now
	a.limit.peak = max(a.limit.peak, 2*a.inFlight.bytes)
}

func (a *Account) fits(c *Claim) bool {
	return a.inFlight.bytesOfTenant(c) == 0 || a.inFlight.hasRoom(c, a.inFlight.bytes, a.limit.bytes/2) || a.hasCrowdPlace(c)
}

func (a *Account) hasCrowdPlace(c *Claim) bool {
	return a.inFlight.claims < int(a.crowd.places) && a.inFlight.bytes+int64(c.Size) <= a.limit.most/2
}

// isTooLate reports whether an upload that has waited would probably pass its deadline while it is served.
func (a *Account) isTooLate(c *Claim, now time.Duration) bool {
	return a.class == Uploads && now+min(a.crowd.took, (now-c.Since)/4, crowdWait) >= c.Deadline
}

func (a *Account) cost(c *Claim) int64 { return int64(c.Size) + overheadBytes + a.replyBytes }

func (a *Account) undelivered(all *answers) int64 {
	return max(0, min(a.answerBytes, a.answersEnd-all.delivered))
}

func (a *Account) hear(d Demand, now time.Duration) {
	a.offered.add(d.Arrived, now)
	if d.Backlog == 0 && len(a.backlogs) == 0 {
		return
	}
	before := a.backlogs[d.Router]
	a.backlogBytes += d.Backlog - before.bytes
	if d.Backlog == 0 {
		delete(a.backlogs, d.Router)
	} else {
		a.backlogs[d.Router] = backlog{d.Backlog, now - d.Age, now, before.offeredAfter(d, now)}
	}
	a.sweep(now)
}

// offeredAfter is the router's rate after a further report. The zero backlog stands for none.
func (b backlog) offeredAfter(d Demand, now time.Duration) float64 {
	const memory = 2 * meterPeriod
	silence := d.Age
	if b.bytes > 0 {
		silence = now - b.reportedAt
	}
	switch {
	case b.offered > 0:
		return (b.offered*memory.Seconds() + float64(d.Arrived)) / (memory + silence).Seconds()
	case silence > memory:
		return float64(d.Arrived) / silence.Seconds()
	}
	return 0
}

// offeredRate goes by the routers' own rates once a third of them are seldom heard from. A meter would then
// show too little while they are silent, and too much while they catch up.
func (a *Account) offeredRate(routers int, now time.Duration) float64 {
	sum, seldom := 0.0, 0
	for _, b := range a.backlogs {
		if b.offered > 0 {
			sum, seldom = sum+b.offered, seldom+1
		}
	}
	if seldom < max(2, routers/3) {
		return a.offered.perSecond(now)
	}
	return sum * float64(routers) / float64(seldom)
}

// backlogAge is how long requests have been waiting at the routers, or zero unless that is long at a third of them.
// The owner may have no queue of its own then, since its answers are slow to arrive. At fewer, the fault is probably theirs.
func (a *Account) backlogAge(routers int) time.Duration {
	const longWait = 500 * time.Millisecond
	enough := max(2, routers/3)
	if len(a.backlogs) < enough {
		return 0
	}
	var ages []time.Duration
	for _, b := range a.backlogs {
		ages = append(ages, b.reportedAt-b.since)
	}
	slices.Sort(ages)
	if age := ages[len(ages)-enough]; age >= longWait {
		return age
	}
	return 0
}

func (a *Account) sweep(now time.Duration) {
	if now-a.sweptAt < sweepInterval {
		return
	}
	a.sweptAt, a.backlogBytes = now, 0
	a.turns.ForgetOld(now)
	maps.DeleteFunc(a.backlogs, func(_ uint32, b backlog) bool { return now-b.reportedAt > backlogLife })
	for _, b := range a.backlogs {
		a.backlogBytes += b.bytes
	}
}

func (a *Account) noteServed(c *Claim, replyBytes int, now time.Duration) {
	a.served.add(c.windowCost(), now)
	a.replyBytes += (int64(replyBytes) - a.replyBytes) / 4
	took := now - c.beganAt
	if a.class == Uploads {
		waiting := float64(a.waitingBytes+a.backlogBytes)/float64(c.windowCost()) + float64(len(a.turns))
		a.crowd.noteServed(c, took, 1+waiting/waitingPerPlace)
		a.pace.noteServed(a.hasQueue(now), now)
	}
	if a.answers == 0 || took < a.quickest {
		a.quickest = took
	}
	took -= min(c.ColdFor, coldTolerance, took)
	a.delays += took
	a.answers++
	if c.isUnloaded {
		a.limit.accepted = max(a.limit.accepted, min(2*took, maxAccepted))
	}
	if a.limit.isDue(now) {
		before := a.limit.bytes
		a.limit.review(finding{delay: a.delay(), inFlight: 2 * a.inFlight.bytes, maxLeap: math.Inf(1)}, now)
		if a.crowd.places >= minClaims { // The limit would take the delay that they add for the unloaded one, and add as much again.
			a.limit.bytes = min(a.limit.bytes, before)
		}
		a.delays, a.answers = 0, 0
	}
}

// delay is what the answers since the limit's review show of a queue.
func (a *Account) delay() time.Duration {
	switch a.class {
	case LongReads: // They take as long as they are long.
		return 0
	case Reads: // Some wait for disks, side by side. A queue would delay them all.
		return a.quickest
	}
	return a.delays / time.Duration(a.answers)
}

// headStart is how much of a request's age at its router counts in the owner's queue. While that queue is short the
// windows even out the waits, and the full age would keep young requests here for seconds, in which their routers would hear nothing.
func (a *Account) headStart(age, now time.Duration) time.Duration {
	const leastPart, longQueueSeconds = 1.0 / 4, 1.5
	queueSeconds := float64(a.waitingBytes) / max(1, a.served.perSecond(now))
	return time.Duration(float64(age) * min(max(queueSeconds/longQueueSeconds, leastPart), 1))
}

// beginQueue starts the meters afresh after a calm, which would hide how large a surge is.
func (a *Account) beginQueue(now time.Duration) {
	if now-a.queuedTo > 2*meterPeriod {
		a.offered = meter{turnedAt: now, startedAt: now}
		a.served = a.offered
	}
	a.queuedFrom = now
}

func (a *Account) hasQueue(now time.Duration) bool {
	return a.waiting > 0 || a.backlogBytes > 0 && a.queuedTo != 0 && now-a.queuedTo < maxQueueBreak
}

// Queue describes the requests that wait for a range's credit, at its owner and at all routers.
type Queue struct {
	Lasted          time.Duration // How long there has been a queue, without a break.
	Delay           time.Duration // The age of the oldest request in it.
	Bytes           int64
	Offered, Served float64 // In bytes a second. Requests that were waiting before the range came here are not offered.
}
