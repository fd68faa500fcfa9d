package admin

import (
	"context"
	"fmt"
	"strings"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// During an upgrade, nodes of 0.8.0 may run. They close no account, and carry out no decision.

// CheckCanRenew comes before a loss after which access is to be renewed. It needs no leader.
func (c *Client) CheckCanRenew(ctx context.Context) error {
	c.LearnFormat(ctx)
	if c.Endpoint.Format().AtLeast(format.V9) {
		return nil
	}
	var nodes []NodeStatus
	for _, n := range c.Cluster.Nodes {
		nodes = append(nodes, NodeStatus{ID: n.ID, Addr: n.Addr, State: Up})
	}
	c.probe(ctx, nodes)
	var old []string
	for _, n := range nodes {
		if n.State != Down && n.NewestFormat < format.V9 {
			old = append(old, n.ID)
		}
	}
	if len(old) > 0 {
		return fmt.Errorf("nothing was done, since the release on %s cannot close an account or renew its access: restart those nodes with this program first", strings.Join(old, ", "))
	}
	return nil
}

func isOldLeader(c *Client, err error) bool {
	return !c.Endpoint.Format().AtLeast(format.V9) && rpc.CodeOf(err) == rpc.Unavailable && strings.Contains(err.Error(), "does not serve method")
}

// decideForOldLeader returns a decision that only standIn carries out. That leader does not say how far forced seals have raised the least version.
func decideForOldLeader(ctx context.Context, c *Client, choice account.Choice) (account.Decision, error) {
	status, err := ask(ctx, c, stream.Status, rpc.None{})
	least := status.Manager.RecoveryBase()
	return account.Decision{LeastVersion: least, Since: least, Choice: choice}, err
}

// standIn does the work of a leader that may be too old for it, and reports whether it has tried. Keeping access is safe to do twice at once.
func standIn(ctx context.Context, accounts account.Registry, s account.Snapshot, d account.Decision) bool {
	if d.Choice == account.Keep {
		d.LeastVersion, d.Since = s.LeastVersion(), s.LeastVersion()
	}
	if s.Format() >= format.V9 || d.Choice == account.Renew || !s.Awaits(d, accounts.Configured) {
		return false
	}
	_ = accounts.CarryOut(ctx, d) // The caller looks at the outcome.
	return true
}

// presumeConfirmed keeps the losses from before the upgrade from closing the accounts, if no front-end has seen to that yet.
func (c *Client) presumeConfirmed(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return account.PresumeConfirmed(ctx, c.Executor(ctx))
}
