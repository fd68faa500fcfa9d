package credit

import "time"

const (
	// A partition key may have this many requests waiting. Nothing can spread its load, and it must not use up the router's room.
	maxWaitingPerKey = 4096

	// A router that has no room left still queues a request that has fewer than this many ahead of it.
	shortQueue = 16

	// Long reads may all run for seconds with no answer to widen their window. They are small, and the owner
	// paces their answers. So they have at least this much unless the owner reports a queue.
	longReadWindowBytes = 64 << 10

	// An upload only asks for its turn, which costs the owner little, and only the owner knows whose turn it is. One that
	// waited here could be passed by later ones at other routers, each time that it was tried. So this many may ask at once.
	maxAskingUploads = 4096

	// A window that knows its pace sends no request that has less than lastChance left, which would probably be served in vain.
	lastChance = 4 * serviceTolerance

	// A receipt costs two packets, so it is sent only for an answer of over receiptBytes, and only once in receiptInterval.
	receiptBytes, receiptInterval = 8 << 10, minReviewInterval / 4
)

// Window is a router's credit for one class of one route. Each tenant may have that many bytes in flight.
type Window struct {
	class     Class
	grant     Grant
	grantedAt time.Duration
	isOpen    bool // The owner has answered, and has not failed since.

	inFlight inFlight
	queue    queue

	arrived   int64 // Since the last report.
	echoes    bool  // The grant has yet to be echoed.
	echoedAt  time.Duration
	roundTrip time.Duration // Of the latest answer.

	pace pace
}

// NewWindow returns a window that has yet to hear from its owner.
func NewWindow(class Class) Window { return Window{class: class} }

func (w *Window) bytes(now time.Duration) int64 {
	least := int64(initialWindowBytes)
	if w.class == LongReads {
		least = longReadWindowBytes
	}
	switch {
	case now-w.grantedAt > grantLife:
		return least
	case w.grant.queueing():
		return w.grant.windowBytes()
	}
	return max(least, w.grant.windowBytes())
}

func (w *Window) fits(c *Claim, now time.Duration) bool {
	if w.class == Uploads && w.isOpen && w.inFlight.claims < maxAskingUploads {
		return true
	}
	used := w.inFlight.bytesOfTenant(c)
	return used == 0 || w.inFlight.hasRoom(c, used+c.windowCost(), w.bytes(now))
}

func (w *Window) admit(c *Claim, now time.Duration) {
	c.admittedAt = now
	w.inFlight.add(c, c.windowCost())
}

// Count adds a request to the demand that the owner is told of. One that comes again, or from another route, is not counted.
func (w *Window) Count(c *Claim) { w.arrived += c.windowCost() }

// TryEnter admits a claim if it need not wait. It keeps no pointer to it.
func (w *Window) TryEnter(c *Claim, now time.Duration) bool {
	if !w.fits(c, now) {
		return false
	}
	// It may pass only requests that may all wait for their own partition keys, or small requests could starve a larger one.
	if l, _ := w.queue.find(c); l != nil && (l.byKey[c.Key] != nil || !w.inFlight.hasKeyOf(l.first()) || len(l.turns) > w.inFlight.keys) {
		return false
	}
	w.admit(c, now)
	return true
}

// Enter admits, queues or refuses a claim. Crowded says that the router as a whole holds as many requests as it should.
func (w *Window) Enter(c *Claim, crowded bool, now time.Duration) Verdict {
	if w.TryEnter(c, now) {
		return Admitted
	}
	ahead := w.queue.ahead(c)
	if crowded && ahead >= shortQueue || w.queue.waitingForKeyOf(c) >= maxWaitingPerKey {
		return Refused
	}
	if w.pace.isKnown(now) {
		wait := w.pace.timeToServe(ahead)
		if now+wait+wait/3+w.roundTrip > c.Deadline { // With no margin, half of those that were queued would still time out.
			return Refused
		}
	}
	w.queue.push(c)
	return Queued
}

// Next returns a claim that need wait no longer, or nil. If that is not admitted, its turn has come too late.
// Call it until it returns nil, after Hear, Shut and Leave.
func (w *Window) Next(now time.Duration) *Claim {
	c := w.queue.next(func(c *Claim) bool { return w.fits(c, now) })
	switch {
	case c == nil:
	case w.pace.isKnown(now) && now+lastChance > c.Deadline:
		w.queue.remove(c)
	default:
		w.queue.take(c, c.windowCost(), now)
		w.admit(c, now)
	}
	return c
}

// MustAsk reports whether an admitted request has to ask for its turn before its body is sent.
func (w *Window) MustAsk(c *Claim, now time.Duration) bool {
	return c.Size > MaxUnaskedBytes || c.Size > SmallBytes && int64(c.Size) > w.bytes(now)
}

// Report returns what to send with an admitted request.
func (w *Window) Report(c *Claim, router uint32, now time.Duration) Demand {
	d := Demand{Router: router, Arrived: w.arrived, InFlight: w.inFlight.bytes, Backlog: w.queue.bytes, Age: now - w.queue.oldest(nil, c.Since)}
	d.Echo, w.arrived = w.takeEcho(now), 0
	return d
}

func (w *Window) takeEcho(now time.Duration) (echo Grant) {
	const echoLife = 100 * time.Millisecond
	if age := max(0, now-w.grantedAt); w.echoes && age < echoLife {
		echo, w.echoedAt = w.grant.after(age), now
	}
	w.echoes = false
	return echo
}

// Receipt returns an echo to send by itself, or zero. It is for an answer of that length which no request follows.
// An owner whose answers wait for its link would otherwise have to guess how fast they leave.
func (w *Window) Receipt(answerBytes int, now time.Duration) Grant {
	if answerBytes <= receiptBytes || !w.grant.queueing() || now-w.echoedAt < receiptInterval {
		return 0
	}
	return w.takeEcho(now)
}

// Hear takes the grant that came with an answer. Direct says that the answer crossed the owner's link and no third node.
func (w *Window) Hear(g Grant, direct bool, now time.Duration) {
	w.grant, w.grantedAt, w.echoes, w.isOpen = g, now, direct, true
}

// Shut is for an owner that cannot be reached, or does not serve the range. Until the
// next grant, only a few requests are in flight, and no large body is sent unasked.
func (w *Window) Shut(now time.Duration) {
	w.grant, w.grantedAt, w.echoes, w.isOpen = NewGrant(0, true), now, false, false
	w.pace = pace{}
}

// IsDraining reports whether the owner has lately served a request, and said that others wait there.
func (w *Window) IsDraining(now time.Duration) bool { return w.pace.hasServedWithin(paceSpan, now) }

// Leave takes a claim out of the window, or out of its queue.
func (w *Window) Leave(c *Claim, served bool, now time.Duration) {
	if c.IsWaiting() {
		w.queue.remove(c)
		return
	}
	w.inFlight.remove(c)
	if served {
		w.roundTrip = now - c.admittedAt
		w.pace.noteServed(w.grant.queueing(), now)
	}
}
