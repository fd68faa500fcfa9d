package credit

import "time"

const (
	// An account that holds less than this fraction of the budget is admitted even if the budget is spent.
	assuredDivisor = 4

	// All the windows for an account come to this many times what it admits, so that the next request is always at hand.
	overcommitment = 3

	// The bodies that have been asked for may take so long that the link must be full of requests which did not ask.
	// They then count for nothing, or the server would stand idle beside those.
	floodedTransit = 500 * time.Millisecond

	// answerOverheadBytes is what an answer is charged besides its size. Its processor time has been spent.
	answerOverheadBytes = 256

	// A calm account's limit has never been tried, and a surge uses all the windows at once. Each router has a connection of its own,
	// so many would put them in the link ahead of every probe and order. They share only what has been served in maxUnaskedTime.
	manyRouters, maxUnaskedTime = 16, 100 * time.Millisecond

	// sweepInterval is how often overdue claims and old reports are looked for.
	sweepInterval = 100 * time.Millisecond
)

// Budget is a server's credit. It bounds the bytes of the requests that the server has admitted, and of the answers
// that are on their way. It shrinks when even the quickest round trip that routers report is delayed, since what
// delays them all is the server's own link or processors.
type Budget struct {
	limit    ownerLink
	inFlight int64
	uploads  int64 // The part of inFlight that is of that class.
	awaited  int64 // The part that is of other bodies which have been asked for, and have yet to come.
	answers  answers

	queue           queue
	waitingAccounts int
	heldBytes       int64    // The memory of the requests that wait.
	overdue         []*Claim // They have left the queue, and Next has yet to return them.
	sweptAt         time.Duration

	routers routerCount
}

// NewBudget returns a budget that never grows beyond maxBytes.
func NewBudget(maxBytes int64) *Budget { return &Budget{limit: newOwnerLink(maxBytes)} }

// NoteProcessorDelay takes a sample of how long work waits for the server's processors. Call it every few milliseconds while requests come.
func (b *Budget) NoteProcessorDelay(delay time.Duration) { b.limit.noteProcessorDelay(delay) }

// Accounts are those of one range, by Class.
type Accounts [Classes]Account

// NewAccounts returns the accounts of a range, which need no closing. It reads nothing that changes.
func (b *Budget) NewAccounts() *Accounts {
	accounts := new(Accounts)
	for class := range accounts {
		accounts[class] = Account{class: Class(class), limit: newLimit(serviceTolerance, b.limit.most), backlogs: map[uint32]backlog{}}
		accounts[class].limit.unloaded = serviceTolerance // The first answer brings this down.
	}
	accounts[LongReads].limit.bytes = b.limit.most
	accounts[Uploads].turns = KeptTurns{}
	return accounts
}

func (b *Budget) used(now time.Duration) int64 {
	return b.inFlight + b.answers.undelivered(b.limit.deliveryTime(), now)
}

func (b *Budget) fits(c *Claim, now time.Duration) bool {
	a := c.account
	if !a.fits(c) {
		return false
	}
	used := b.used(now)
	if a.class != Uploads { // One upload may be many times the budget.
		used -= max(0, b.uploads-b.limit.bytes/4)
	}
	if b.limit.delay > floodedTransit {
		used -= b.awaited
	}
	if used < b.limit.bytes {
		return true
	}
	if c.Size > MaxUnaskedBytes && b.inFlight > b.limit.most+b.limit.most/4 { // A large body for every account would not fit in memory.
		return false
	}
	// Half of the budget is left to be shared by tenant, however many accounts wait.
	assured := b.limit.bytes / int64(max(assuredDivisor, 2*b.waitingAccounts))
	return a.inFlight.bytes+a.undelivered(&b.answers) <= assured || a.hasCrowdPlace(c)
}

func (b *Budget) count(a *Account, bytes int64) {
	b.inFlight += bytes
	if a.class == Uploads {
		b.uploads += bytes
	}
}

func (b *Budget) admit(c *Claim, now time.Duration) {
	a := c.account
	a.admit(c, now)
	b.count(a, c.cost)
	c.isAwaited = c.Asks && a.class != Uploads
	if c.isAwaited {
		b.awaited += c.cost
	}
	b.limit.noteAdmitted(c)
	b.limit.peak = max(b.limit.peak, b.used(now))
}

// Enter takes a request and the demand that came with it.
func (b *Budget) Enter(c *Claim, a *Account, d Demand, now time.Duration) Verdict {
	c.account = a
	b.Hear(c, d, now)
	if b.fits(c, now) && (!a.hasQueue(now) || b.mayOvertake(c)) {
		b.admit(c, now)
		return Admitted
	}
	if b.heldBytes > b.limit.most && a.heldBytes > b.limit.most/int64(2*b.waitingAccounts) {
		return Refused
	}
	c.Since = a.turns.Resume(c.Key, now-a.headStart(d.Age, now))
	if !c.Finishing && a.pace.isKnown(now) && a.isTooLate(c, now+a.pace.timeToServe(b.queue.aheadByAge(c))) {
		a.turns.Keep(c.Key, c.Since, now) // While it waited in vain, its body would hold memory that uploads to other ranges need.
		return Refused
	}
	a.heldBytes, b.heldBytes = a.heldBytes+c.heldBytes(), b.heldBytes+c.heldBytes()
	if !a.hasQueue(now) {
		a.beginQueue(now)
	}
	if a.waiting == 0 {
		b.waitingAccounts++
	}
	a.waiting++
	a.waitingBytes += c.windowCost()
	b.queue.push(c)
	return Queued
}

// mayOvertake reports whether c's line waits only for another partition key.
func (b *Budget) mayOvertake(c *Claim) bool {
	l, _ := b.queue.find(c)
	return l != nil && l.byKey[c.Key] == nil && !c.account.fits(l.first())
}

// nextInTurn lets no tenant pass the one that waits for the budget, or a tenant's share would grow with its ranges.
func (b *Budget) nextInTurn(now time.Duration) *Claim {
	first := b.queue.next(func(c *Claim) bool { return c.account.fits(c) })
	if first == nil || b.fits(first, now) {
		return first
	}
	return b.queue.next(func(c *Claim) bool { return c.Tenant == first.Tenant && b.fits(c, now) })
}

// Hear takes the demand that came with the body of a request that has entered already.
func (b *Budget) Hear(c *Claim, d Demand, now time.Duration) {
	b.stopAwaiting(c, now)
	c.demand = d.InFlight + d.Backlog
	c.account.hear(d, now)
	b.routers.note(d.Router, now)
	b.HearEcho(d.Echo, now)
}

// HearEcho takes a grant that a router has sent back, with a request or as a receipt. It may be zero.
func (b *Budget) HearEcho(echo Grant, now time.Duration) {
	if echo != 0 {
		b.answers.acknowledge(echo)
		b.limit.noteTransit(time.Duration(1 + clockField.since(echo, int64(now))))
	}
	b.review(now)
}

func (b *Budget) stopAwaiting(c *Claim, now time.Duration) {
	if c.isAwaited {
		c.isAwaited, c.beganAt = false, now
		b.awaited -= c.cost
	}
}

func (b *Budget) review(now time.Duration) {
	if b.limit.isDue(now) {
		b.limit.resize(b.used(now), b.queue.claims > 0, now)
	}
}

// HasWaiters reports whether Next or NextTick has anything to do.
func (b *Budget) HasWaiters() bool { return b.queue.claims > 0 || len(b.overdue) > 0 }

// Next returns a claim that need wait no longer, or nil. If that is not admitted, its deadline has passed, or is too near.
// Call it until it returns nil, after Enter and Leave, and at the time that NextTick gives.
func (b *Budget) Next(now time.Duration) *Claim {
	if b.queue.claims > 0 && now-b.sweptAt >= sweepInterval {
		b.sweptAt = now
		b.review(now)
		for _, c := range b.queue.overdue(now) {
			b.expire(c, now)
			b.overdue = append(b.overdue, c)
		}
	}
	if len(b.overdue) > 0 {
		c := b.overdue[0]
		b.overdue[0], b.overdue = nil, b.overdue[1:]
		return c
	}
	c := b.nextInTurn(now)
	switch {
	case c == nil:
	case c.account.isTooLate(c, now):
		b.expire(c, now)
	default:
		b.queue.take(c, c.account.cost(c), now)
		b.noteDequeued(c, now)
		b.admit(c, now)
	}
	return c
}

func (b *Budget) expire(c *Claim, now time.Duration) {
	b.queue.remove(c)
	b.noteDequeued(c, now)
	if c.account.class == Uploads {
		c.account.turns.Keep(c.Key, c.Since, now)
	}
}

func (b *Budget) noteDequeued(c *Claim, now time.Duration) {
	a := c.account
	a.waiting--
	a.waitingBytes -= c.windowCost()
	a.heldBytes, b.heldBytes = a.heldBytes-c.heldBytes(), b.heldBytes-c.heldBytes()
	a.queuedTo = now
	if a.waiting == 0 {
		b.waitingAccounts--
	}
}

// NextTick says when time alone may end a claim's wait. It reports false if none waits.
func (b *Budget) NextTick(now time.Duration) (time.Duration, bool) {
	if b.queue.claims == 0 {
		return 0, false
	}
	if b.used(now) > b.inFlight {
		return now + min(b.limit.deliveryTime()/8, sweepInterval), true
	}
	return now + sweepInterval, true
}

// Outcome is how an admitted request has ended.
type Outcome uint8

// The outcomes.
const (
	Served Outcome = iota
	Failed
	Shed // The server had no memory or processor for it, so its account has admitted too much.
)

// Leave returns an admitted claim's credit. ReplyBytes is the length of the answer, if the request was served.
func (b *Budget) Leave(c *Claim, outcome Outcome, replyBytes int, now time.Duration) {
	b.stopAwaiting(c, now)
	a, cost := c.account, c.cost
	a.inFlight.remove(c)
	b.count(a, -cost)
	if outcome == Shed {
		a.limit.bytes = max(minLimitBytes, min(a.limit.bytes, a.inFlight.bytes))
	}
	if outcome != Served {
		return
	}
	if !c.Local {
		bytes := int64(replyBytes+answerOverheadBytes) / markField.unit * markField.unit
		b.used(now)
		b.answers.sent += bytes
		a.answerBytes, a.answersEnd = a.undelivered(&b.answers)+bytes, b.answers.sent
	}
	a.noteServed(c, replyBytes, now)
}

// Grant returns what to send with the answer to a claim that has entered. The windows are divided among routers by their demand,
// so that requests wait about as long at each. While nothing waits, each router also has an equal share for its next burst.
func (b *Budget) Grant(c *Claim, now time.Duration) Grant {
	a := c.account
	admits := min(a.limit.bytes, b.limit.bytes/b.queue.sharers(c))
	admits = max(admits, int64(a.crowd.places)*c.windowCost())
	total := min(overcommitment*admits, b.limit.most/2) * c.windowCost() / (c.windowCost() + a.replyBytes) // Routers do not count answers.
	demand := a.backlogBytes + a.waitingBytes + int64(a.inFlight.claims)*c.windowCost()
	window := total * c.demand / max(demand, c.demand, total/2, 1)
	queueing := a.hasQueue(now)
	if !queueing {
		routers, shared := b.routers.count(), total
		if routers >= manyRouters {
			shared = min(total, int64(a.served.perSecond(now)*maxUnaskedTime.Seconds()))
		}
		window = max(window, shared/int64(routers))
	}
	return NewGrant(window, queueing) | clockField.wrap(int64(now)) | markField.wrap(b.answers.sent)
}

// Queue describes what waits for a range's accounts. It reports false if nothing does.
func (b *Budget) Queue(accounts *Accounts, now time.Duration) (q Queue, exists bool) {
	for i := range accounts {
		a := &accounts[i]
		a.sweep(now)
		q.Offered += a.offeredRate(b.routers.count(), now)
		q.Served += a.served.perSecond(now)
		lasted := a.backlogAge(b.routers.count())
		if a.hasQueue(now) {
			lasted = max(lasted, now-a.queuedFrom)
		} else if lasted == 0 {
			continue
		}
		exists = true
		oldest := b.queue.oldest(a, now)
		for _, reported := range a.backlogs {
			oldest = min(oldest, reported.since+now-reported.reportedAt) // It may have been served since.
		}
		q.Lasted, q.Delay = max(q.Lasted, lasted), max(q.Delay, now-oldest)
		q.Bytes += a.backlogBytes + a.waitingBytes
	}
	return q, exists
}

// routerCount estimates how many routers hold a grant.
type routerCount struct {
	seen              [4096]bool
	current, previous int
	turnedAt          time.Duration
}

func (c *routerCount) note(router uint32, now time.Duration) {
	if now-c.turnedAt > grantLife {
		*c = routerCount{previous: c.current, turnedAt: now}
	}
	if seen := &c.seen[router%uint32(len(c.seen))]; !*seen {
		*seen = true
		c.current++
	}
}

func (c *routerCount) count() int { return max(1, c.current, c.previous) }
