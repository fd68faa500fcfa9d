package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/membership/nodes"
	"strake/internal/rpc"
)

// Upgrade is the cluster's format, and how far its nodes could go.
type Upgrade struct {
	Format format.Version `json:"format"`
	Next   format.Version `json:"can_finalize_to,omitempty"` // Zero unless every node has answered, and knows a newer one.
	Nodes  []NodeBuild    `json:"nodes"`
}

// NodeBuild is what a node runs. It has only an ID if the node does not answer.
type NodeBuild struct {
	ID           string         `json:"id"`
	Version      string         `json:"version,omitempty"`
	NewestFormat format.Version `json:"newest_format,omitempty"`

	addr            string
	isFrontend      bool
	onlyCoordinates bool
}

// LearnFormat brings the format of the client's endpoint up to date. The cluster's description may be a copy from before a finalize or a migration.
func (c *Client) LearnFormat(ctx context.Context) {
	if !c.Endpoint.Format().AtLeast(format.Newest) {
		c.Coordinators(ctx)
	}
}

// Upgrade asks every node that has not been removed, even one that this copy of the cluster's description lacks.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	if err := c.AwaitLeader(ctx); err != nil {
		return Upgrade{}, err
	}
	recorded, err := nodes.ListWithoutExtents.CallWithin(ctx, statusTimeout, c.Leader, rpc.None{})
	if err != nil {
		return Upgrade{}, fmt.Errorf("asking the leader which nodes there are: %w", err)
	}
	status, err := c.withNodes(recorded).Status(ctx)
	if err != nil {
		return Upgrade{}, err
	}
	c.Coordinators(ctx) // For their memberships.
	return describeUpgrade(c.Membership.Current().Format, status.Nodes), nil
}

// withNodes returns a client whose description also lists these nodes. They are listed as front-ends, which Status always probes for their true roles.
func (c *Client) withNodes(nodes []rpc.Node) *Client {
	client, cluster := *c, *c.Cluster
	client.Cluster = &cluster
	for _, n := range nodes {
		if _, described := cluster.Node(n.ID); !described {
			cluster.Nodes = append(slices.Clip(cluster.Nodes), Node{ID: n.ID, Rack: n.Rack, Addr: n.Addr, Roles: []Role{Frontend}})
		}
	}
	return &client
}

func describeUpgrade(current format.Version, nodes []NodeStatus) Upgrade {
	u := Upgrade{Format: current}
	for _, n := range nodes {
		if !n.IsRemoved() {
			u.Nodes = append(u.Nodes, NodeBuild{n.ID, n.Version, n.NewestFormat, n.Addr, slices.Contains(n.Roles, Frontend), slices.Equal(n.Roles, []Role{Coordinator})})
			if len(u.Nodes) == 1 || n.NewestFormat < u.Next {
				u.Next = n.NewestFormat
			}
		}
	}
	u.Next = min(u.Next, format.Newest) // This build lacks the steps of any later one.
	if u.Next <= current {
		u.Next = 0
	}
	return u
}

// Obstacle says why the format cannot be raised, unless it can or no node knows a newer one.
func (u Upgrade) Obstacle() error {
	var silent, behind []string
	for _, n := range u.Nodes {
		if n.NewestFormat == 0 {
			silent = append(silent, n.ID)
		} else if n.NewestFormat <= u.Format {
			behind = append(behind, n.ID)
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("there is no answer from %s; bring each back, or remove it", strings.Join(silent, ", "))
	}
	if len(behind) > 0 && len(behind) < len(u.Nodes) {
		return fmt.Errorf("the build on %s knows no format after %d", strings.Join(behind, ", "), u.Format)
	}
	return nil
}

// Finalize raises the cluster's format as far as every node allows, for good. It succeeds only once every node has
// heard. A node that misses the news hears it by gossip. One that has gone back to an older build meanwhile then stops.
func (c *Client) Finalize(ctx context.Context) (format.Version, error) {
	u, err := c.Upgrade(ctx)
	if err = cmp.Or(err, u.Obstacle()); err != nil {
		return 0, err
	}
	if err := c.checkKeysAgree(ctx, u); err != nil {
		return 0, err
	}
	membership := c.Membership.Current()
	membership.Format = max(membership.Format, u.Next)
	if u.Format < format.V9 && format.V9 <= u.Next {
		if err := c.presumeConfirmed(ctx); err != nil {
			return 0, err
		}
	}
	if err := c.spread(ctx, membership); err != nil {
		return 0, err
	}
	if unheard := c.tellFormat(ctx, u.Nodes, membership); len(unheard) > 0 {
		return 0, fmt.Errorf("the cluster has format %d, but %s may not have heard yet; run strake upgrade finalize again", membership.Format, strings.Join(unheard, ", "))
	}
	return membership.Format, c.awaitKeysStored(ctx, u)
}

// tellFormat returns the nodes that have not confirmed the membership's format.
func (c *Client) tellFormat(ctx context.Context, nodes []NodeBuild, membership coordinator.Membership) []string {
	unheard := make([]string, len(nodes))
	var telling sync.WaitGroup
	for i, n := range nodes {
		telling.Go(func() {
			peer := rpc.Node{ID: n.ID, Addr: n.addr}.Peer(c.Endpoint)
			if _, err := coordinator.TellMembership.CallWithin(ctx, statusTimeout, peer, membership); err != nil {
				unheard[i] = n.ID
			}
		})
	}
	telling.Wait()
	return slices.DeleteFunc(unheard, func(id string) bool { return id == "" })
}
