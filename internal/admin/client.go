package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/partition/router"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// probeTimeout is how long a node has to answer before it counts as down.
	probeTimeout = time.Second

	// leaderTimeout outlasts a failover, and a comparison of logs that waits for a straggler.
	leaderTimeout        = 12 * time.Second
	leaderAttemptTimeout = 2 * time.Second

	spreadTimeout = 30 * time.Second
)

// Client talks to a cluster over its internal ports. For what it has no method,
// call the managers' procedures on Leader.
type Client struct {
	Cluster    *Cluster
	Endpoint   *rpc.Endpoint
	Leader     *coordinator.Leader
	Membership *coordinator.MembershipKeeper
}

// Open connects to the cluster that is described in dir.
func Open(dir string) (*Client, error) {
	cluster, err := Load(dir)
	if err != nil {
		return nil, err
	}
	return Connect(cluster)
}

// Connect makes a client with an endpoint of its own, which dials when first used.
func Connect(cluster *Cluster) (*Client, error) {
	var network rpc.TCP
	if cluster.CAFile != "" {
		in := func(name string) string { return filepath.Join(cluster.Dir, name) }
		authority, authorityErr := certs.Read(in(NodeAuthorityFile(cluster.Dir)))
		operator, operatorErr := certs.Open(in(OperatorCertFile), in(OperatorKeyFile))
		if err := cmp.Or(authorityErr, operatorErr); err != nil {
			return nil, err
		}
		network.TLS = operator.Mutual(authority, cluster.Coordinators.Refuses)
	}
	return ConnectOver(network, cluster), nil
}

// ConnectOver is Connect for a network of the caller's.
func ConnectOver(network rpc.Network, cluster *Cluster) *Client {
	endpoint := rpc.NewEndpoint("", network, slog.New(slog.DiscardHandler))
	endpoint.Identify(rpc.Identity{Cluster: WireID(cluster.ID + cluster.Move)})
	endpoint.SetFormat(format.NewGate(cluster.Coordinators.Format))
	leader := coordinator.NewLeader(endpoint, cluster.Coordinators.Addrs())
	membership := coordinator.NewMembershipKeeper(cluster.Coordinators, func(r coordinator.Membership) {
		endpoint.Format().Hear(r.Format)
		leader.SetCoordinators(r.Addrs())
	})
	return &Client{Cluster: cluster, Endpoint: endpoint, Leader: leader, Membership: membership}
}

// Close ends the client's connections.
func (c *Client) Close() { c.Endpoint.Close() }

// Executor sends commands to the owners of their keys, until ctx ends.
func (c *Client) Executor(ctx context.Context) partition.Executor {
	routes := router.New(router.Config{Endpoint: c.Endpoint, Leader: c.Leader, Log: slog.New(slog.DiscardHandler)})
	go routes.Run(ctx)
	return routes
}

// CoordinatorState is what one coordinator said of itself, or why it said nothing.
type CoordinatorState struct {
	Member    coordinator.Member
	Condition coordinator.Condition
	Err       error
}

// Coordinators asks every coordinator how it is. It needs no leader.
func (c *Client) Coordinators(ctx context.Context) []CoordinatorState {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	membership := c.Membership.Current()
	states := make([]CoordinatorState, len(membership.Members))
	var asking sync.WaitGroup
	for i, member := range membership.Members {
		asking.Go(func() {
			condition, err := coordinator.Hello.Call(ctx, member.Peer(c.Endpoint), membership)
			c.Membership.Adopt(condition.Membership)
			states[i] = CoordinatorState{member, condition, err}
		})
	}
	asking.Wait()
	return states
}

// DescribeCoordinators is Coordinators for display. It tells one that is down from one that only cannot store the membership.
func (c *Client) DescribeCoordinators(ctx context.Context) []CoordinatorState {
	states := c.Coordinators(ctx)
	var asking sync.WaitGroup
	for i, state := range states {
		if state.Err == nil {
			continue
		}
		asking.Go(func() {
			if condition, err := coordinator.Hello.CallWithin(ctx, probeTimeout, state.Member.Peer(c.Endpoint), coordinator.Membership{}); err == nil {
				condition.Trouble = cmp.Or(condition.Unready(), "it was slow to confirm the membership; if that lasts, check the disk of its data_dir")
				states[i] = CoordinatorState{state.Member, condition, nil}
			}
		})
	}
	asking.Wait()
	return states
}

// ShutOut adds nodes that hold nothing any more to the membership's removals. They stop, and the others refuse their keys.
func (c *Client) ShutOut(ctx context.Context, leaving []Node) error {
	membership := c.Membership.Current()
	for _, n := range leaving {
		membership.Removed = append(slices.Clip(membership.Removed), coordinator.Removal{ID: n.ID, KeyID: n.KeyID})
	}
	// They are told first, since afterwards nobody will speak to them. They may well be dead.
	telling, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var told sync.WaitGroup
	for _, n := range leaving {
		told.Go(func() { _, _ = coordinator.TellMembership.Call(telling, n.Member().Peer(c.Endpoint), membership) })
	}
	told.Wait()
	return c.spread(ctx, membership)
}

// spread returns once most coordinators have stored a membership, which on a slow disk takes longer than one probe.
func (c *Client) spread(ctx context.Context, membership coordinator.Membership) error {
	c.Membership.Hear(membership)
	for began := time.Now(); answering(c.Coordinators(ctx)) < membership.Quorum(); {
		if time.Since(began) > spreadTimeout || wait.Sleep(ctx, retryPause) != nil {
			return errors.New("too few coordinators have heard of the change, though some may have; run this again")
		}
	}
	return nil
}

// AwaitLeader returns once a coordinator leads, or else says why none does.
func (c *Client) AwaitLeader(ctx context.Context) error {
	for deadline := time.Now().Add(leaderTimeout); ; {
		attempt, cancel := context.WithTimeout(ctx, leaderAttemptTimeout)
		_, err := ask(attempt, c, coordinator.Incarnation, rpc.None{})
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		states := c.Coordinators(ctx)
		if answering(states) < c.Membership.Current().Quorum() || time.Now().After(deadline) {
			return fmt.Errorf("no coordinator leads: %s", ExplainLeaderless(states))
		}
	}
}

func answering(states []CoordinatorState) (n int) {
	for _, state := range states {
		if state.Err == nil {
			n++
		}
	}
	return n
}

// ExplainLeaderless gives each distinct reason once, after those who have it.
func ExplainLeaderless(states []CoordinatorState) string {
	if answering(states) == 0 {
		return fmt.Sprintf("none of the %d answers, so is the cluster running? (%v)", len(states), states[0].Err)
	}
	var reasons []string
	holders := map[string][]string{}
	for _, state := range states {
		reason := cmp.Or(state.Condition.Trouble, state.Condition.Waiting)
		if state.Err != nil {
			reason = "no answer"
		} else if reason == "" {
			reason = "voting"
		}
		if holders[reason] == nil {
			reasons = append(reasons, reason)
		}
		holders[reason] = append(holders[reason], state.Member.ID)
	}
	for i, reason := range reasons {
		reasons[i] = fmt.Sprintf("%s (%s)", strings.Join(holders[reason], ", "), reason)
	}
	return strings.Join(reasons, "; ")
}

// ask calls a procedure that is safe to repeat, through any change of leader.
func ask[Request, Response any](ctx context.Context, c *Client, p rpc.Procedure[Request, Response], request Request) (Response, error) {
	for {
		response, err := p.Call(ctx, c.Leader, request)
		if rpc.CodeOf(err) != rpc.Unknown || wait.Sleep(ctx, retryPause) != nil {
			return response, err
		}
	}
}

// Accounts returns a registry that works until ctx ends.
func (c *Client) Accounts(ctx context.Context) (account.Registry, error) {
	first, firstErr := base64.StdEncoding.DecodeString(c.Cluster.Key)
	second, secondErr := base64.StdEncoding.DecodeString(c.Cluster.SecondKey)
	if firstErr != nil || secondErr != nil {
		return account.Registry{}, fmt.Errorf("a key in %s is not base64", ClusterFile)
	}
	configured := []account.Account{{Name: c.Cluster.Account, Keys: [][]byte{first, second}}}
	return account.Registry{Executor: c.Executor(ctx), Configured: configured, Random: rand.Reader}, nil
}
