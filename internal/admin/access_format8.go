package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// During an upgrade, nodes of 0.8.0 may run. They close no account, and carry out no decision.

// CheckCanRenew comes before a loss after which access is to be renewed. It needs no leader. A node that is silent may be
// paused or cut off, and of any release, so the operator must name it among those to go on without.
func (c *Client) CheckCanRenew(ctx context.Context, without []string) error {
	c.LearnFormat(ctx)
	if c.Endpoint.Format().AtLeast(format.V9) {
		return nil
	}
	addrs := map[string]string{}
	for _, n := range c.Recovery().extentNodes(ctx) {
		addrs[n.ID] = n.Addr
	}
	for _, n := range c.Cluster.Nodes {
		addrs[n.ID] = n.Addr
	}
	for _, id := range without {
		if addrs[id] == "" {
			return fmt.Errorf("nothing was done, since there is no node %q", id)
		}
	}
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(addrs)), c.Membership.Current().Removes)
	isOld, failures := make([]bool, len(ids)), make([]error, len(ids))
	var asking sync.WaitGroup
	for i, id := range ids {
		asking.Go(func() { isOld[i], failures[i] = c.runsOldRelease(ctx, id, addrs[id]) })
	}
	asking.Wait()
	var old, silent []string
	for i, id := range ids {
		if isOld[i] {
			old = append(old, id)
		} else if failures[i] != nil && !slices.Contains(without, id) {
			silent = append(silent, id)
		}
	}
	if len(old) > 0 {
		return fmt.Errorf("nothing was done, since the release on %s cannot close an account or renew its access: restart those nodes with this program first", strings.Join(old, ", "))
	} else if len(silent) > 0 {
		return fmt.Errorf("nothing was done, since there is no answer from %s, which may run a release that cannot close an account or renew its access: "+
			"bring those nodes back or, if they are switched off or have been upgraded, give --without %s", strings.Join(silent, ", "), strings.Join(slices.Concat(without, silent), ","))
	}
	return nil
}

// runsOldRelease fails unless the node answers, or its machine says that it does not run.
func (c *Client) runsOldRelease(ctx context.Context, id, addr string) (bool, error) {
	const timeout = 5 * time.Second // For one that is starting.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		health, err := AskHealth.Call(ctx, c.Endpoint.Peer(addr), rpc.None{})
		switch {
		case err == nil:
			return health.ID == id && max(health.NewestFormat, health.SharedWith090) < format.V9, nil
		case rpc.CodeOf(err) == rpc.Unreachable && strings.HasSuffix(err.Error(), syscall.ECONNREFUSED.Error()):
			return false, nil
		case wait.Sleep(ctx, retryPause) != nil:
			return false, err
		}
	}
}

// ErrOldLeader is the failure of a question that a leader of 0.8.0 does not know.
var ErrOldLeader = errors.New("the leader runs 0.8.0")

func isOldLeader(c *Client, err error) bool {
	return !c.Endpoint.Format().AtLeast(format.V9) && isUnknownMethod(err)
}

func isUnknownMethod(err error) bool {
	return rpc.CodeOf(err) == rpc.Unavailable && strings.Contains(err.Error(), "does not serve method")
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

// noteClosedForOldLeader names the accounts that the upgraded front-ends refuse, or would, of which that leader knows nothing.
func (c *Client) noteClosedForOldLeader(ctx context.Context, s *Status) {
	isUpgraded := func(n NodeStatus) bool { return n.NewestFormat >= format.V9 }
	if c.Membership.Current().Format >= format.V9 || isUpgraded(s.Node(s.Leaders.StreamManager)) || !slices.ContainsFunc(s.Nodes, isUpgraded) || !s.Serving() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderAttemptTimeout)
	defer cancel()
	if rows, err := account.Load(ctx, c.Executor(ctx), account.Snapshot{}); err == nil {
		s.ClosedAccounts = rows.Closed([]account.Account{{Name: c.Cluster.Account}})
	}
}

// IsFirstUpgraded reports whether the leader and every node but the named one run 0.8.0. It fails while that is not known.
// A coordinator that only follows has no part in access, and may not answer a node after a rebuild.
func (c *Client) IsFirstUpgraded(ctx context.Context, id string) (bool, error) {
	u, err := c.Upgrade(ctx)
	leader := c.Leader.Addr()
	others := slices.DeleteFunc(u.Nodes, func(n NodeBuild) bool { return n.addr != leader && (n.ID == id || n.onlyCoordinates) })
	if err != nil || slices.ContainsFunc(others, func(n NodeBuild) bool { return n.NewestFormat >= format.V9 }) {
		return false, err
	} else if slices.ContainsFunc(others, func(n NodeBuild) bool { return n.NewestFormat == 0 }) {
		return false, errors.New("some nodes do not answer")
	}
	return slices.ContainsFunc(others, func(n NodeBuild) bool { return n.isFrontend }), nil
}
