package admin

import (
	"context"
	"time"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/rpc"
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

// Propose is Decide, unless the choice has been overtaken. Earlier releases cannot tell that.
func (c *Client) Propose(ctx context.Context, p account.Proposal) (account.Decision, error) {
	asking, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	d, err := ask(asking, c, account.Propose, p)
	if isUnknownMethod(err) {
		return c.Decide(ctx, p.Choice)
	}
	return d, err
}

// LeastVersion is the leader's, and from now on rises with each loss that closes the accounts. It may fail with ErrOldLeader.
func (c *Client) LeastVersion(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	d, err := ask(ctx, c, account.Decide, account.AsBefore)
	if isOldLeader(c, err) {
		err = ErrOldLeader
	}
	return d.LeastVersion, err
}

// LatestDecision is the leader's, and may be of an earlier loss.
func (c *Client) LatestDecision(ctx context.Context) (account.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	return ask(ctx, c, account.AskDecision, rpc.None{})
}

// AwaitReopened returns the accounts' rows and whether every account is open, once that is so or the timeout has passed.
func (c *Client) AwaitReopened(ctx context.Context, d account.Decision, timeout time.Duration) (known account.Snapshot, open bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	accounts, err := c.Accounts(ctx)
	if err != nil {
		return known, false
	}
	for {
		if s, err := account.Load(ctx, accounts.Executor, known); err == nil && s.LeastVersion() >= d.LeastVersion {
			known = s
			if !standIn(ctx, accounts, s, d) && !s.Awaits(d, accounts.Configured) {
				_ = s.ExemptLaterRows(ctx, accounts.Executor) // The leader does so too, but perhaps only after the next command.
				return s, len(s.Closed(accounts.Configured)) == 0
			}
		}
		if wait.Sleep(ctx, retryPause) != nil { // Access that is kept needs no write, once the leader knows of it.
			return known, known.Format() >= format.V9 && len(known.Given(d).Closed(accounts.Configured)) == 0
		}
	}
}

func accountsClosed(s *Status) string {
	const cause = " since the cluster accepted a loss of data, which may have undone a withdrawal of access."
	return sentence(s.ClosedAccounts, "The account %s is closed"+cause+" Its requests get 503.", "The accounts %s are closed"+cause+" Their requests get 503.")
}
