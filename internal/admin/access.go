package admin

import (
	"context"
	"time"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/wait"
)

// Decide has the leader reopen the accounts that the latest loss has closed, as soon as their ranges are served.
func (c *Client) Decide(ctx context.Context, choice account.Choice) (account.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	d, err := ask(ctx, c, account.Decide, choice)
	if isOldLeader(c, err) {
		return decideForOldLeader(ctx, c, choice)
	}
	return d, err
}

// LeastVersion is the leader's, and rises with each loss from now on. A leader of 0.8.0 does not tell it.
func (c *Client) LeastVersion(ctx context.Context) (least uint64, known bool) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	d, err := ask(ctx, c, account.Decide, account.AsBefore)
	return d.LeastVersion, err == nil
}

// AwaitReopened reports whether every account is open, once that is so or the timeout has passed.
func (c *Client) AwaitReopened(ctx context.Context, d account.Decision, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	accounts, err := c.Accounts(ctx)
	if err != nil {
		return false
	}
	for known := (account.Snapshot{}); ; {
		if s, err := account.Load(ctx, accounts.Executor, known); err == nil && s.LeastVersion() >= d.LeastVersion {
			known = s
			if !standIn(ctx, accounts, s, d) && !s.Awaits(d, accounts.Configured) {
				return len(s.Closed(accounts.Configured)) == 0
			}
		}
		if wait.Sleep(ctx, retryPause) != nil { // Access that is kept needs no write, once the leader knows of it.
			return known.Format() >= format.V9 && len(known.Given(d).Closed(accounts.Configured)) == 0
		}
	}
}

func accountsClosed(s *Status) string {
	const cause = " since the cluster accepted a loss of data, which may have undone a withdrawal of access."
	return sentence(s.ClosedAccounts, "The account %s is closed"+cause+" Its requests get 503.", "The accounts %s are closed"+cause+" Their requests get 503.")
}
