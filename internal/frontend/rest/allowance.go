package rest

import (
	"context"
	"slices"
	"sync"
)

// An account gets more only while it holds at most holdingRatio times what would be left free.
const holdingRatio = 3

// allowance shares memory, or connections, between accounts. The more an account holds, the more
// it must leave free, so one that holds little always finds room beside one that
// takes all it can, and accounts that all press hard end up with equal shares.
type allowance struct {
	mu      sync.Mutex
	free    int64
	held    map[string]int64
	waiting []*claim // In order of arrival.
}

type claim struct {
	account string
	amount  int64
	granted chan struct{}
}

func newAllowance(amount int64) *allowance { return &allowance{free: amount, held: map[string]int64{}} }

// acquire waits behind the account's earlier claims, and nobody else's.
func (a *allowance) acquire(ctx context.Context, account string, amount int64) error {
	a.mu.Lock()
	if len(a.waiting) == 0 && a.take(account, amount) {
		a.mu.Unlock()
		return nil
	}
	c := &claim{account, amount, make(chan struct{})}
	a.waiting = append(a.waiting, c)
	a.grant()
	a.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.Index(a.waiting, c)
	if i < 0 { // It was granted at the last moment.
		return nil
	}
	a.waiting = slices.Delete(a.waiting, i, i+1)
	a.grant()
	return ctx.Err()
}

// tryAcquire is for an allowance at which nobody ever waits.
func (a *allowance) tryAcquire(account string, amount int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.take(account, amount)
}

func (a *allowance) release(account string, amount int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.free += amount
	a.held[account] -= amount
	if a.held[account] == 0 {
		delete(a.held, account)
	}
	a.grant()
}

func (a *allowance) take(account string, amount int64) bool {
	if a.held[account] > holdingRatio*(a.free-amount) {
		return false
	}
	a.free -= amount
	a.held[account] += amount
	return true
}

func (a *allowance) grant() {
	var blocked []string
	a.waiting = slices.DeleteFunc(a.waiting, func(c *claim) bool {
		if slices.Contains(blocked, c.account) {
			return false
		}
		if !a.take(c.account, c.amount) {
			blocked = append(blocked, c.account)
			return false
		}
		close(c.granted)
		return true
	})
}
