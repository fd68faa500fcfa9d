package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/format"
	"strake/internal/frontend/rest"
	"strake/internal/health"
	"strake/internal/names"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/traffic"
)

// probeTimePerNode is added to probeTimeout for each node that is asked at once.
const probeTimePerNode = 5 * time.Millisecond

// AskHealth asks any node about itself.
var AskHealth = rpc.Procedure[rpc.None, Health]{ID: 0x0601, Name: "node.health"}

// CallBack has a coordinator call a node at its own address, and fails with NotFound if it cannot.
var CallBack = rpc.Procedure[rpc.Node, rpc.None]{ID: 0x0670, Name: "node.call-back"}

// DisksAreChanging is a node's Waiting from an edit of its list of disks until the manager has heard of the outcome.
const DisksAreChanging = "its disks are changing"

// DiskListIsUnreadable begins a node's Waiting while its node.toml cannot be read. The reason follows.
const DiskListIsUnreadable = "its disks stay as they are, since its configuration cannot be read: "

// Health is a node's own view of itself.
type Health struct {
	ID           string                      `cbor:"ID"`
	Rack         string                      `cbor:"Rack"`
	Roles        []Role                      `cbor:"Roles"`
	Version      string                      `cbor:"Version"`
	NewestFormat format.Version              `cbor:"Reads,omitempty"`
	State        health.State                `cbor:"State"`   // As its callers find it.
	Waiting      string                      `cbor:"Waiting"` // What some role has yet to do before it serves.
	Traffic      map[rest.Kind]traffic.Stats `cbor:"Traffic"` // Nil but on a front-end.

	CertificateExpiry int64 `cbor:"CertificateExpiry"`        // Of the first of its certificates, in Unix seconds; or 0 without TLS.
	CertificateDue    int64 `cbor:"CertificateDue,omitempty"` // Likewise, when the first should have been renewed. 0.8.0 does not say.

	Strained bool `cbor:"Strained,omitempty"` // It is a front-end whose clients had better use others.

	Dashboard string `cbor:"Dashboard,omitempty"` // The URL of its admin port.

	ExposedKey string `cbor:"ExposedKey,omitempty"` // The file of a coordinator's master key, if that is on a disk of its data.

	// These are the newest formats that the node shares with 0.8.0 and with 0.9.0. Each release's finalize goes by its own
	// field alone, and so cannot raise a cluster to a format that it does not know. Their nodes give no NewestFormat.
	SharedWith080 format.Version `cbor:"NewestFormat"`
	SharedWith090 format.Version `cbor:"Knows,omitempty"`
}

// Ready reports whether a load balancer should send the node requests.
func (h Health) Ready() bool { return h.Waiting == "" && h.State < health.FailSlow && !h.Strained }

// probe asks those nodes that seem to be up whether they agree.
func (c *Client) probe(ctx context.Context, nodes []NodeStatus) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+time.Duration(len(nodes))*probeTimePerNode)
	defer cancel()
	var probing sync.WaitGroup
	for i := range nodes {
		if n := &nodes[i]; n.State == Up || n.presumed {
			probing.Go(func() {
				health, err := AskHealth.Call(ctx, c.Endpoint.Peer(n.Addr), rpc.None{})
				if err != nil || health.ID != n.ID {
					n.State, n.Note, n.presumed = Down, "it does not answer", false
					n.checkName(ctx)
					return
				}
				n.Rack, n.Roles, n.Version, n.Traffic = health.Rack, health.Roles, health.Version, health.Traffic
				n.Dashboard, n.NewestFormat, n.CertificateExpiry = health.Dashboard, max(health.NewestFormat, health.SharedWith090, health.SharedWith080), timeOrZero(health.CertificateExpiry)
				n.certificateDue, n.exposedKey = timeOrZero(health.CertificateDue), health.ExposedKey
				if health.Waiting != "" {
					n.State, n.Note, n.presumed = Unready, health.Waiting, false
				}
			})
		} else if !n.IsRemoved() {
			probing.Go(func() { n.checkName(ctx) })
		}
	}
	probing.Wait()
}

// checkName finds out whether a node that seems down may only be missing from DNS.
func (n *NodeStatus) checkName(ctx context.Context) {
	if err := names.System.Check(ctx, n.Addr); names.IsUnknown(err) {
		n.nameless, n.Note = true, "DNS cannot resolve its name: "+err.Error()
	}
}

// RunningCoordinators describes those that answer, as they see themselves. It needs no leader.
func (c *Client) RunningCoordinators(ctx context.Context) (nodes []NodeStatus) {
	for _, member := range c.Membership.Current().Members {
		nodes = append(nodes, NodeStatus{ID: member.ID, Addr: member.Addr, State: Up})
	}
	c.probe(ctx, nodes)
	return slices.DeleteFunc(nodes, func(n NodeStatus) bool { return n.State == Down })
}

// recheckDisks follows a probe. A node may have finished a change of its disks before it answered that, and after the manager had described it.
func (c *Client) recheckDisks(ctx context.Context, s *Status) error {
	later, err := ask(ctx, c, stream.Status, rpc.None{})
	if err == nil {
		s.noteChangedDisks(later)
	}
	return err
}

func (s *Status) noteChangedDisks(later stream.ClusterStatus) {
	before, changed := map[string][]stream.DiskStatus{}, map[string]bool{}
	for _, n := range s.Streams.Nodes {
		before[n.Node.ID] = n.Disks
	}
	for _, n := range later.Nodes {
		changed[n.Node.ID] = !slices.EqualFunc(before[n.Node.ID], n.Disks, func(a, b stream.DiskStatus) bool { return a.Opening == b.Opening })
	}
	for i := range s.Nodes {
		if n := &s.Nodes[i]; n.State == Up && changed[n.ID] {
			n.State, n.Note = Unready, DisksAreChanging
		}
	}
}
