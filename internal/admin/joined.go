package admin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const recallTimeout = 5 * time.Second

// Joined names the nodes that the cluster knows, which the description may lack, and hears the latest membership.
// If nothing runs, it names none.
func (c *Client) Joined(ctx context.Context) (ids []string, err error) {
	if !slices.ContainsFunc(c.Coordinators(ctx), func(s CoordinatorState) bool { return s.Condition.Voting }) {
		return c.recalled(ctx), nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, n := range status.Nodes {
		ids = append(ids, n.ID)
	}
	return ids, nil
}

// recalled names the nodes in the node lists of the extent nodes that answer.
func (c *Client) recalled(ctx context.Context) (ids []string) {
	nodes := c.Cluster.With(Extent)
	nodeLists := make([][]stream.NodeList, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			nodeLists[i], _ = stream.RecallNodeList.CallWithin(ctx, recallTimeout, n.Member().Peer(c.Endpoint), rpc.None{})
		})
	}
	asking.Wait()
	for _, nodeList := range slices.Concat(nodeLists...) {
		for _, n := range nodeList.Nodes {
			ids = append(ids, n.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// HearMembership learns the latest membership, which the description may lack. If too few coordinators answer to be sure of it, it asks every node.
// It fails if none answers.
func (c *Client) HearMembership(ctx context.Context) error {
	if answering(c.Coordinators(ctx)) >= c.Membership.Current().Quorum() || c.exchangeMemberships(ctx, c.Cluster.Nodes) {
		return nil
	}
	return errors.New("no node answers, so this directory may be out of date and nothing would show it; start the storage nodes first")
}

// TellOfCoordinators gives the membership to every described node, if a coordinator has ever been replaced. One whose
// every known coordinator is gone has nobody to ask, and the leader reminds only those that it has on record.
func (c *Client) TellOfCoordinators(ctx context.Context) { c.remind(ctx, c.Cluster.Nodes) }

func (c *Client) remind(ctx context.Context, nodes []Node) {
	if c.Membership.Current().Version > 1 {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout+time.Duration(len(nodes))*probeTimePerNode)
		defer cancel()
		c.exchangeMemberships(ctx, nodes)
	}
}

// unreminded picks the nodes that the stream manager may not remind of the membership: it knows only extent nodes that have joined.
func unreminded(statuses []NodeStatus) (nodes []Node) {
	for _, n := range statuses {
		if n.IsStorage() && (!slices.Contains(n.Roles, Extent) || n.State == Down && n.Replicas == 0) {
			nodes = append(nodes, Node{ID: n.ID, Addr: n.Addr})
		}
	}
	return nodes
}

func (c *Client) exchangeMemberships(ctx context.Context, nodes []Node) (someAnswered bool) {
	var asking sync.WaitGroup
	var answered atomic.Bool
	for _, n := range nodes {
		asking.Go(func() {
			if heard, err := coordinator.TellMembership.CallWithin(ctx, recallTimeout, n.Member().Peer(c.Endpoint), c.Membership.Current()); err == nil {
				c.Membership.Adopt(heard)
				answered.Store(true)
			}
		})
	}
	asking.Wait()
	return answered.Load()
}
