package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/coordinator"
	"strake/internal/frontend/rest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	statusTimeout = 10 * time.Second
	retryPause    = 100 * time.Millisecond
)

// AskHealth asks any node about itself.
var AskHealth = rpc.Procedure[rpc.None, Health]{ID: 0x0601, Name: "node.health"}

// Health is a node's own view of itself.
type Health struct {
	ID, Rack string
	Roles    []Role
	Version  string
	Waiting  string                   // What some role has yet to do before it serves.
	Traffic  map[rest.Kind]rest.Stats // Nil but on a front-end.
}

// Status is the state of a cluster, in the form that strake status --json prints.
type Status struct {
	Verdict   Verdict       `json:"verdict"`
	Leaders   Leaders       `json:"leaders"`
	Nodes     []NodeStatus  `json:"nodes"`
	Ranges    []RangeStatus `json:"ranges"`
	Extents   ExtentCounts  `json:"extents"`
	Repair    Repair        `json:"repair"`
	Balancing bool          `json:"balancing"`

	// The managers' own accounts, which say more.
	Streams    stream.ClusterStatus    `json:"-"`
	Partitions partition.ClusterStatus `json:"-"`
}

// Leaders names the nodes that run the managers.
type Leaders struct {
	StreamManager    string `json:"stream_manager"`
	PartitionManager string `json:"partition_manager"`
}

// NodeState says whether all of a node's roles have caught up and serve.
type NodeState string

// Node states.
const (
	Up   NodeState = "up"
	Down NodeState = "down"
)

// NodeStatus describes a node.
type NodeStatus struct {
	ID                string    `json:"id"`
	Rack              string    `json:"rack"`
	State             NodeState `json:"state"`
	Roles             []Role    `json:"roles"`
	Addr              string    `json:"address"`
	Version           string    `json:"version,omitempty"`
	Duty              string    `json:"duty"`
	Note              string    `json:"note,omitempty"` // Why it is down, or what else is amiss.
	Ranges            int       `json:"ranges"`
	RequestsPerSecond float64   `json:"requests_per_second"`
	Replicas          int64     `json:"replicas"`
	UsedBytes         int64     `json:"used_bytes"`
	FreeBytes         int64     `json:"free_bytes"`

	Traffic map[rest.Kind]rest.Stats `json:"-"` // As in Health.
}

// IsStorage reports whether the node is anything but a coordinator.
func (n NodeStatus) IsStorage() bool { return !slices.Equal(n.Roles, []Role{Coordinator}) }

// IsRemoved reports whether the cluster can do without the node for good.
func (n NodeStatus) IsRemoved() bool { return n.Duty == stream.Removed.String() }

// RangeStatus describes a range. Its bounds are as keys.Format writes them, and
// an empty End is past every key.
type RangeStatus struct {
	ID                string              `json:"id"`
	Start             string              `json:"start"`
	End               string              `json:"end"`
	Owner             string              `json:"owner"`
	Epoch             uint64              `json:"epoch"`
	State             partition.Condition `json:"state"`
	RequestsPerSecond float64             `json:"requests_per_second"`
	RowBytes          int64               `json:"row_bytes"`
	BlobBytes         int64               `json:"blob_bytes"`
}

// ExtentCounts is stream.ExtentCounts with names for JSON.
type ExtentCounts struct {
	Total           int64 `json:"total"`
	Open            int64 `json:"open"`
	UnderReplicated int64 `json:"under_replicated"`
	Lost            int64 `json:"lost"`
	Unsealable      int64 `json:"unsealable"`
	Bytes           int64 `json:"bytes"`
}

// Node finds a node by its ID. One that is unknown is down.
func (s *Status) Node(id string) NodeStatus {
	if i := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.ID == id }); i >= 0 {
		return s.Nodes[i]
	}
	return NodeStatus{ID: id, State: Down}
}

// Serving reports whether every range takes reads and writes.
func (s *Status) Serving() bool {
	return len(s.Ranges) > 0 && !slices.ContainsFunc(s.Ranges, func(r RangeStatus) bool {
		return r.State != partition.RangeServing || s.Node(r.Owner).State != Up
	})
}

// AllUp reports whether every node is up, but for those that have been removed.
func (s *Status) AllUp() bool {
	return !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.State != Up && !n.IsRemoved() })
}

// Status asks both managers, and then each node that they think is up.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	if err := c.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var streams stream.ClusterStatus
	var partitions partition.ClusterStatus
	var asking errgroup.Group
	asking.Go(func() (err error) { streams, err = ask(ctx, c, stream.Status, rpc.None{}); return err })
	asking.Go(func() (err error) { partitions, err = ask(ctx, c, partition.Status, rpc.None{}); return err })
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	roster := c.Roster.Current()
	s := Describe(c.Cluster.Nodes, roster, streams, partitions)
	if i := slices.Index(roster.Addrs(), c.Leader.Addr()); i >= 0 {
		s.Leaders = Leaders{roster.Seats[i].ID, roster.Seats[i].ID}
	}
	if c.probe(ctx, s.Nodes); ctx.Err() != nil { // The nodes' silence would then be our own doing.
		return nil, fmt.Errorf("asking the nodes how they are: %w", ctx.Err())
	}
	s.Verdict = Judge(s)
	return s, nil
}

// Describe joins the managers' accounts into a status, which has no verdict yet.
func Describe(nodes []Node, roster coordinator.Roster, streams stream.ClusterStatus, partitions partition.ClusterStatus) *Status {
	return &Status{
		Nodes: describeNodes(nodes, roster, streams.Nodes, partitions.Servers), Ranges: DescribeRanges(partitions.Ranges),
		Extents: ExtentCounts(streams.Extents), Repair: describeRepair(streams.Repair), Balancing: partitions.Balancing,
		Streams: streams, Partitions: partitions,
	}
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

// DescribeRanges puts the manager's account of ranges in the form that operators see.
func DescribeRanges(ranges []partition.RangeStatus) []RangeStatus {
	described := make([]RangeStatus, len(ranges))
	for i, r := range ranges {
		described[i] = RangeStatus{
			ID: strconv.FormatUint(uint64(r.ID), 10), Start: keys.Format(r.Bounds.Start), End: keys.Format(r.Bounds.End),
			Owner: r.Owner.ID, Epoch: uint64(r.Epoch), State: r.Condition,
			RequestsPerSecond: r.RequestsPerSecond, RowBytes: r.RowBytes, BlobBytes: r.BlobBytes,
		}
	}
	return described
}

// describeNodes lists the described nodes and any others that a manager knows.
// A node comes out Up if no manager has anything against it.
func describeNodes(described []Node, roster coordinator.Roster, disks []stream.NodeStatus, servers []partition.ServerStatus) []NodeStatus {
	var order []*NodeStatus
	byID, heard := map[string]*NodeStatus{}, map[string][]Role{}
	note := func(member coordinator.Member, role Role, up bool) *NodeStatus {
		n := byID[member.ID]
		if n == nil {
			n = &NodeStatus{ID: member.ID, State: Up, Duty: stream.Serving.String()}
			byID[member.ID], order = n, append(order, n)
		}
		n.Rack, n.Addr = cmp.Or(member.Rack, n.Rack), cmp.Or(member.Addr, n.Addr)
		if !slices.Contains(n.Roles, role) {
			n.Roles = append(n.Roles, role)
		}
		if up {
			heard[n.ID] = append(heard[n.ID], role)
		}
		return n
	}
	for _, n := range described {
		for _, role := range n.Roles {
			note(coordinator.Member{ID: n.ID, Rack: n.Rack, Addr: n.Addr}, role, role == Frontend)
		}
	}
	for _, seat := range roster.Seats {
		note(coordinator.Member{ID: seat.ID, Addr: seat.Addr}, Coordinator, true)
	}
	for _, server := range servers {
		n := note(server.Node, Partition, server.Up)
		n.Ranges, n.RequestsPerSecond = server.Ranges, server.RequestsPerSecond
		if server.Drained {
			n.Duty = stream.Draining.String()
		}
	}
	for _, disk := range disks {
		n := note(disk.Node, Extent, disk.Up)
		n.Replicas, n.UsedBytes, n.FreeBytes = disk.Replicas, disk.UsedBytes, disk.FreeBytes
		if disk.Duty != stream.Serving {
			n.Duty = disk.Duty.String()
		}
		if disk.Failed {
			n.Note = "its disk has failed, and takes no writes until the node restarts"
		} else if disk.Full {
			n.Note = "its disk is full"
		}
	}
	nodes := make([]NodeStatus, len(order))
	for i, n := range order {
		if slices.ContainsFunc(n.Roles, func(role Role) bool { return !slices.Contains(heard[n.ID], role) }) {
			n.State, n.Note = Down, cmp.Or(n.Note, "the managers do not hear from it, or it is still catching up")
		}
		nodes[i] = *n
	}
	return nodes
}

// probe asks those nodes that seem to be up whether they agree.
func (c *Client) probe(ctx context.Context, nodes []NodeStatus) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+time.Duration(len(nodes))*5*time.Millisecond)
	defer cancel()
	var probing sync.WaitGroup
	for i := range nodes {
		if n := &nodes[i]; n.State == Up {
			probing.Go(func() {
				health, err := AskHealth.Call(ctx, c.Endpoint.Peer(n.Addr), rpc.None{})
				if err != nil || health.ID != n.ID {
					n.State, n.Note = Down, "it does not answer"
					return
				}
				n.Rack, n.Roles, n.Version, n.Traffic = health.Rack, health.Roles, health.Version, health.Traffic
				if health.Waiting != "" {
					n.State, n.Note = Down, health.Waiting
				}
			})
		}
	}
	probing.Wait()
}
