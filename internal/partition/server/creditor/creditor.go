// Package creditor is where a request waits until its owner has capacity for it. It gives package credit's budget a lock and a timer.
package creditor

import (
	"math/rand/v2"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/wait"
)

const processorSampleInterval = 5 * time.Millisecond

// Waiter is the Waiter of a claim. Its method is called once the claim is admitted or overdue, and must not block.
type Waiter interface{ CreditDecided() }

// Creditor drives a server's credit.Budget. It calls waiters with no lock held.
type Creditor struct {
	uptime         func() time.Duration
	processorDelay func() time.Duration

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

func New(maxBytes int64, uptime, processorDelay func() time.Duration) *Creditor {
	c := &Creditor{uptime: uptime, processorDelay: processorDelay, budget: credit.NewBudget(maxBytes), reservations: map[partition.Reservation]reservation{}}
	c.timer = time.AfterFunc(time.Hour, func() {
		now := c.lock()
		c.timerAt = 0
		c.wakeAndUnlock(now)
	})
	c.timer.Stop()
	return c
}

// NewAccounts returns the accounts of a range, which the creditor guards.
func (c *Creditor) NewAccounts() *credit.Accounts { return c.budget.NewAccounts() }

func (c *Creditor) lock() (now time.Duration) {
	now = c.uptime()
	c.mu.Lock()
	return now
}

func (c *Creditor) wakeAndUnlock(now time.Duration) {
	if !c.budget.HasWaiters() {
		c.mu.Unlock()
		return
	}
	decided := make([]Waiter, 0, 4)
	for claim := c.budget.Next(now); claim != nil; claim = c.budget.Next(now) {
		decided = append(decided, claim.Waiter.(Waiter))
	}
	if at, needed := c.budget.NextTick(now); needed && (c.timerAt == 0 || at < c.timerAt) {
		c.timerAt = at
		c.timer.Reset(at - now)
	}
	c.mu.Unlock()
	for _, waiter := range decided {
		waiter.CreditDecided()
	}
}

// Enter admits, queues or refuses a claim that has just been made. The waiter of one that is queued is called later, perhaps before enter returns.
func (c *Creditor) Enter(claim *credit.Claim, account *credit.Account, demand credit.Demand) credit.Verdict {
	now := claim.Since
	c.mu.Lock()
	defer c.wakeAndUnlock(now)
	if now-c.sampledAt >= processorSampleInterval {
		c.sampledAt = now
		c.budget.NoteProcessorDelay(c.processorDelay())
	}
	return c.budget.Enter(claim, account, demand, now)
}

// Leave returns whatever credit a claim that has entered holds, and gives the grant for its answer.
func (c *Creditor) Leave(claim *credit.Claim, outcome credit.Outcome, replyBytes int, now time.Duration) credit.Grant {
	c.mu.Lock()
	defer c.wakeAndUnlock(now)
	if claim.IsAdmitted() {
		c.budget.Leave(claim, outcome, replyBytes, now)
	}
	return c.budget.Grant(claim, now)
}

// Reserve keeps an admitted claim until its body comes, is cancelled, or has had the time that a slow link would take.
// That is short, since each router that dies with a request waiting here keeps others out for so long.
func (c *Creditor) Reserve(claim *credit.Claim) (partition.Reservation, credit.Grant) {
	const roundTrip = 200 * time.Millisecond
	id, now := partition.Reservation(rand.Uint64()|1), c.lock()
	defer c.mu.Unlock()
	life := roundTrip + partition.TransferTime(claim.Size) - partition.TransferTime(0)
	c.reservations[id] = reservation{*claim, time.AfterFunc(life, func() { c.Cancel(id) })}
	return id, c.budget.Grant(claim, now)
}

// Redeem gives a body's claim the credit that was reserved for it, unless that has lapsed.
func (c *Creditor) Redeem(id partition.Reservation, claim *credit.Claim, demand credit.Demand) bool {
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

// HearEcho takes a router's receipt.
func (c *Creditor) HearEcho(echo credit.Grant) {
	now := c.lock()
	defer c.wakeAndUnlock(now)
	c.budget.HearEcho(echo, now)
}

func (c *Creditor) Cancel(id partition.Reservation) {
	now := c.lock()
	defer c.wakeAndUnlock(now)
	if kept, ok := c.reservations[id]; ok {
		delete(c.reservations, id)
		kept.lapse.Stop()
		c.budget.Leave(&kept.claim, credit.Failed, 0, now)
	}
}

func (c *Creditor) Queue(accounts *credit.Accounts) (credit.Queue, bool) {
	now := c.lock()
	defer c.mu.Unlock()
	return c.budget.Queue(accounts, now)
}
