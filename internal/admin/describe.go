package admin

import (
	"cmp"
	"slices"
	"strconv"

	"strake/internal/coordinator"
	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Describe joins the managers' accounts into a status, which has no verdict yet.
func Describe(nodes []Node, membership coordinator.Membership, streams stream.ClusterStatus, partitions partition.ClusterStatus) *Status {
	return &Status{
		Nodes: describeNodes(nodes, membership, streams.Nodes, partitions), Ranges: DescribeRanges(partitions.Ranges),
		Extents: ExtentCounts(streams.Extents), Repair: describeRepair(streams.Repair), Space: describeSpace(streams), Balancing: partitions.Balancing,
		Erasure: DescribeErasure(streams.Erasure), Streams: streams, Partitions: partitions,
		EventBacklogs: describeBacklogs(partitions.Backlogs), Sites: describeSites(partitions.Backlogs),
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
			SizeUnknown: r.Unsized || r.RowBytes+r.BlobBytes == 0 && r.Condition != partition.RangeServing,
		}
	}
	return described
}

// describeNodes lists the described nodes and any others that a manager knows.
// A node comes out Up if no manager has anything against it.
func describeNodes(described []Node, membership coordinator.Membership, disks []stream.NodeStatus, partitions partition.ClusterStatus) []NodeStatus {
	c := nodeList{byID: map[string]*NodeStatus{}, rolesUp: map[string][]Role{}}
	for _, n := range described {
		for _, role := range n.Roles {
			c.note(rpc.Node{ID: n.ID, Rack: n.Rack, Addr: n.Addr}, role, role == Frontend) // No manager hears from front-ends.
		}
	}
	for _, member := range membership.Members {
		c.note(rpc.Node{ID: member.ID, Addr: member.Addr}, Coordinator, true)
	}
	// The managers remember a coordinator's earlier machine by the same name, if that had other roles too.
	isReplaced := func(n rpc.Node) bool { return len(membership.Predecessors(n.ID)) > 0 }
	relieved := map[string]int{}
	for _, server := range partitions.Servers {
		if server.Drained && !server.Up && isReplaced(server.Node) {
			continue
		}
		relieved[server.Node.Addr] = server.Relieved
		n := c.note(server.Node, Partition, server.Up || server.Presumed)
		n.presumed = server.Presumed
		n.Ranges, n.RequestsPerSecond = server.Ranges, server.RequestsPerSecond
		if server.Drained {
			n.AdminState = stream.Draining.String()
		}
	}
	for _, disk := range disks {
		if disk.AdminState == stream.Removed && !disk.Up && isReplaced(disk.Node) {
			continue
		}
		n := c.note(disk.Node, Extent, disk.Up || disk.Presumed || disk.Twinned)
		n.presumed, n.twinned = n.presumed || disk.Presumed, disk.Twinned
		n.Replicas, n.UsedBytes, n.FreeBytes = disk.Replicas, disk.UsedBytes, disk.FreeBytes
		for _, d := range disk.Disks {
			n.Disks = append(n.Disks, DiskStatus{Path: d.Name, Class: classOf(d), UsedBytes: d.UsedBytes, FreeBytes: d.FreeBytes, Failure: d.Failure, ScrubbedAt: timeOrZero(d.ScrubbedAt)})
		}
		if disk.AdminState != stream.Serving {
			n.AdminState = disk.AdminState.String()
		}
		if disk.Failed {
			n.Note = "it has no disk that takes writes"
		} else if len(failuresOf(disk)) > 0 {
			n.Note = "some of its disks have failed"
		} else if disk.Full {
			n.Note = "its disk is full"
		}
	}
	verdicts := map[string]health.Status{}
	for _, v := range partitions.Health {
		verdicts[v.Node.Addr] = v
	}
	for _, n := range c.order {
		if v, ailing := verdicts[n.Addr]; ailing {
			n.Health = describeHealth(v, relieved[n.Addr])
			n.Note = cmp.Or(n.Note, n.Health.String())
			if v.State == health.Unreachable {
				n.State = Down
			}
		}
	}
	return slices.DeleteFunc(c.nodes(), func(n NodeStatus) bool { return membership.Removes(n.ID) })
}

// nodeList gathers what is known of each node, role by role.
type nodeList struct {
	order   []*NodeStatus
	byID    map[string]*NodeStatus
	rolesUp map[string][]Role
}

// note records that member plays role, and returns its entry.
func (c *nodeList) note(member rpc.Node, role Role, up bool) *NodeStatus {
	n := c.byID[member.ID]
	if n == nil {
		n = &NodeStatus{ID: member.ID, State: Up, AdminState: stream.Serving.String()}
		c.byID[member.ID], c.order = n, append(c.order, n)
	}
	n.Rack, n.Addr = cmp.Or(member.Rack, n.Rack), cmp.Or(member.Addr, n.Addr)
	if !slices.Contains(n.Roles, role) {
		n.Roles = append(n.Roles, role)
	}
	if up {
		c.rolesUp[n.ID] = append(c.rolesUp[n.ID], role)
	}
	return n
}

// nodes lists them in the order of their first mention. One is down unless all its roles are up.
func (c *nodeList) nodes() []NodeStatus {
	nodes := make([]NodeStatus, len(c.order))
	for i, n := range c.order {
		if slices.ContainsFunc(n.Roles, func(role Role) bool { return !slices.Contains(c.rolesUp[n.ID], role) }) {
			n.State, n.Note = Down, cmp.Or(n.Note, "the managers do not hear from it, or it is still catching up")
		}
		n.twinned = n.twinned && n.State == Up
		if n.twinned {
			n.State, n.Note = Unready, "it is running twice"
		}
		n.presumed = n.presumed && n.State == Up
		if n.presumed {
			n.State, n.Note = Unready, cmp.Or(n.Note, presumedNote)
		}
		nodes[i] = *n
	}
	return nodes
}
