package server

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/rpc"
	"strake/internal/trace"
	"strake/internal/wait"
)

const (
	// A server is saturated once a queue for credit has lasted this long.
	saturatedAfter = 150 * time.Millisecond

	processorSampleInterval = 5 * time.Millisecond

	// maxCreditBytes is half of the largest pool that the scheduler has for requests.
	maxCreditBytes = 32 << 20
)

var errTooManyWaiting = rpc.Errorf(rpc.Busy, "too many requests are waiting at the range's owner")

// creditWaiter is the Waiter of a claim. Its method is called once the claim is admitted or overdue, and must not block.
type creditWaiter interface{ creditDecided() }

// creditor drives a server's credit.Budget. It calls waiters with no lock held.
type creditor struct {
	uptime         func() time.Duration
	processorDelay func() time.Duration
	saturated      atomic.Bool // As of the last heartbeat.

	mu           wait.SpinMutex
	budget       *credit.Budget
	reservations map[partition.Reservation]reservation
	sampledAt    time.Duration // When processorDelay was last called.
	timer        *time.Timer
	timerAt      time.Duration // Zero unless the timer is set.
}

// reservation is the credit that is kept for a body on its way.
type reservation struct {
	claim credit.Claim
	lapse *time.Timer
}

func newCreditor(maxBytes int64, uptime, processorDelay func() time.Duration) *creditor {
	c := &creditor{uptime: uptime, processorDelay: processorDelay, budget: credit.NewBudget(maxBytes), reservations: map[partition.Reservation]reservation{}}
	c.timer = time.AfterFunc(time.Hour, func() {
		now := c.lock()
		c.timerAt = 0
		c.wakeAndUnlock(now)
	})
	c.timer.Stop()
	return c
}

func (c *creditor) lock() (now time.Duration) {
	now = c.uptime()
	c.mu.Lock()
	return now
}

func (c *creditor) wakeAndUnlock(now time.Duration) {
	if !c.budget.HasWaiters() {
		c.mu.Unlock()
		return
	}
	decided := make([]creditWaiter, 0, 4)
	for claim := c.budget.Next(now); claim != nil; claim = c.budget.Next(now) {
		decided = append(decided, claim.Waiter.(creditWaiter))
	}
	if at, needed := c.budget.NextTick(now); needed && (c.timerAt == 0 || at < c.timerAt) {
		c.timerAt = at
		c.timer.Reset(at - now)
	}
	c.mu.Unlock()
	for _, waiter := range decided {
		waiter.creditDecided()
	}
}

// enter admits, queues or refuses a claim that has just been made. The waiter of one that is queued is called later, perhaps before enter returns.
func (c *creditor) enter(claim *credit.Claim, account *credit.Account, demand credit.Demand) credit.Verdict {
	now := claim.Since
	c.mu.Lock()
	defer c.wakeAndUnlock(now)
	if now-c.sampledAt >= processorSampleInterval {
		c.sampledAt = now
		c.budget.NoteProcessorDelay(c.processorDelay())
	}
	return c.budget.Enter(claim, account, demand, now)
}

// leave returns whatever credit a claim that has entered holds, and gives the grant for its answer.
func (c *creditor) leave(claim *credit.Claim, outcome credit.Outcome, replyBytes int, now time.Duration) credit.Grant {
	c.mu.Lock()
	defer c.wakeAndUnlock(now)
	if claim.IsAdmitted() {
		c.budget.Leave(claim, outcome, replyBytes, now)
	}
	return c.budget.Grant(claim, now)
}

// reserve keeps an admitted claim until its body comes, is cancelled, or has had the time that a slow link would take.
// That is short, since each router that dies with a request waiting here keeps others out for so long.
func (c *creditor) reserve(claim *credit.Claim) (partition.Reservation, credit.Grant) {
	const roundTrip = 200 * time.Millisecond
	id, now := partition.Reservation(rand.Uint64()|1), c.lock()
	defer c.mu.Unlock()
	life := roundTrip + partition.TransferTime(claim.Size) - partition.TransferTime(0)
	c.reservations[id] = reservation{*claim, time.AfterFunc(life, func() { c.cancel(id) })}
	return id, c.budget.Grant(claim, now)
}

// redeem gives a body's claim the credit that was reserved for it, unless that has lapsed.
func (c *creditor) redeem(id partition.Reservation, claim *credit.Claim, demand credit.Demand) bool {
	if id == 0 {
		return false
	}
	now := c.lock()
	defer c.mu.Unlock()
	kept, ok := c.reservations[id]
	if ok {
		delete(c.reservations, id)
		kept.lapse.Stop()
		*claim = kept.claim
		c.budget.Hear(claim, demand, now)
	}
	return ok
}

func (c *creditor) cancel(id partition.Reservation) {
	now := c.lock()
	defer c.wakeAndUnlock(now)
	if kept, ok := c.reservations[id]; ok {
		delete(c.reservations, id)
		kept.lapse.Stop()
		c.budget.Leave(&kept.claim, credit.Failed, 0, now)
	}
}

func (c *creditor) queue(accounts *credit.Accounts) (credit.Queue, bool) {
	now := c.lock()
	defer c.mu.Unlock()
	return c.budget.Queue(accounts, now)
}

// queues describes the ranges whose requests wait for credit.
func (s *Server) queues() (queues []partition.RangeQueue) {
	saturated := false
	for id, r := range s.allRanges() {
		if q, exists := s.credit.queue(r.accounts); exists && r.life.isServing() {
			queues = append(queues, partition.RangeQueue{Range: id, Lasted: q.Lasted, Delay: q.Delay, Bytes: q.Bytes, Offered: q.Offered, Served: q.Served})
			saturated = saturated || q.Lasted >= saturatedAfter
		}
	}
	s.credit.saturated.Store(saturated)
	return queues
}

// awaitCredit has a job begin once it has credit. A sender that reports no demand takes none.
func (j *job) awaitCredit(demand credit.Demand, now time.Duration) {
	if demand.Router == 0 && j.reservation == 0 {
		j.begin()
		return
	}
	j.watch.Start(trace.Credit, now)
	j.claim, j.takesCredit = j.request.Claim(now, j.lapsesAt), true
	if j.r.server.credit.redeem(j.reservation, &j.claim, demand) {
		j.begin()
	} else {
		j.enterBudget(j, demand)
	}
}

// enterBudget calls waiter once the job's claim is admitted or overdue. If too many wait, it fails the job instead.
func (j *job) enterBudget(waiter creditWaiter, demand credit.Demand) {
	j.claim.Waiter, j.claim.Local = waiter, j.call.Local()
	switch j.r.server.credit.enter(&j.claim, &j.r.accounts[j.command.Class(j.claim.Size)], demand) {
	case credit.Admitted:
		j.watch.Relabel(trace.Owner)
		waiter.creditDecided()
	case credit.Refused:
		j.fail(errTooManyWaiting)
	}
}

func (j *job) creditDecided() {
	if j.claim.IsAdmitted() {
		j.begin()
	} else {
		j.fail(errExpired)
	}
}

// returnCredit is for a job that is about to be answered, with its reply or else with err.
func (j *job) returnCredit(err error) {
	if !j.takesCredit {
		return
	}
	outcome, code := credit.Failed, rpc.CodeOf(err)
	switch code {
	case rpc.OK:
		outcome = credit.Served
	case rpc.Busy:
		outcome = credit.Shed
	}
	now := j.r.server.clock.uptime()
	j.watch.Enter(trace.Owner, now)
	j.watch.Explain(trace.Log, j.logTiming)
	grant := j.r.server.credit.leave(&j.claim, outcome, len(j.reply), now)
	j.call = j.call.WithTiming(j.watch.Timing())
	// If the next request would fail too, the answer has no grant, and the router shuts its window.
	if err == nil || j.r.life.serves(j.command) && (code != rpc.Unavailable || j.hasRun || j.command.Effect == partition.Reads) {
		j.call = j.call.WithCredit(uint64(grant))
	}
}
