package auth

import (
	"context"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/account"
)

// While the rows say that an account is closed, the leader is asked this often what an operator has decided.
const decisionInterval, decisionTimeout = time.Second, 500 * time.Millisecond

var errClosed = rest.Fail("ServerBusy", "The account is closed after a loss of data, until an operator has kept or renewed its access. See strake account reopen.")

func (v *view) checkOpen(account string) error {
	if v.closed[account] {
		return errClosed
	}
	return nil
}

// decisions is the last one that a leader has told of. Only the goroutine that loads the accounts uses it.
type decisions struct {
	ask     func(context.Context) (account.Decision, error)
	latest  account.Decision
	askedAt time.Time
}

// hear reports whether the decision has changed.
func (d *decisions) hear(ctx context.Context) bool {
	if d.ask == nil || time.Since(d.askedAt) < decisionInterval {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	told, err := d.ask(ctx)
	d.askedAt = time.Now()
	if err != nil || told == d.latest {
		return false
	}
	d.latest = told
	return true
}
