package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/frontend/rest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/traffic"
)

const (
	statusTimeout = 10 * time.Second
	retryPause    = 100 * time.Millisecond
)

// Status is the state of a cluster, in the form that strake status --json prints.
type Status struct {
	At        time.Time     `json:"at"`
	Verdict   Verdict       `json:"verdict"`
	Leaders   Leaders       `json:"leaders"`
	Nodes     []NodeStatus  `json:"nodes"`
	Ranges    []RangeStatus `json:"ranges"`
	Extents   ExtentCounts  `json:"extents"`
	Repair    Repair        `json:"repair"`
	Space     Space         `json:"space"`
	Erasure   Erasure       `json:"erasure"`
	Balancing bool          `json:"balancing"`

	LastBackup     Backup   `json:"last_backup,omitzero"`
	FullAccounts   []string `json:"full_accounts,omitempty"`
	ClosedAccounts []string `json:"closed_accounts,omitempty"`
	HeldRules      []string `json:"accounts_with_held_rules,omitempty"`
	StalledRules   []string `json:"stalled_rules,omitempty"`

	EventBacklogs EventBacklogs `json:"event_backlogs"`
	Sites         []SiteStatus  `json:"sites"`

	// The managers' own accounts, which say more.
	Streams    stream.ClusterStatus    `json:"-"`
	Partitions partition.ClusterStatus `json:"-"`

	probed bool // The nodes that are up have said what roles they play.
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
	Up      NodeState = "up"
	Unready NodeState = "unready" // It answers, but some role does not serve, or a new leader has yet to check it.
	Down    NodeState = "down"
)

// NodeStatus describes a node.
type NodeStatus struct {
	ID                string    `json:"id"`
	Rack              string    `json:"rack"`
	State             NodeState `json:"state"`
	Roles             []Role    `json:"roles"`
	Addr              string    `json:"address"`
	Version           string    `json:"version,omitempty"`
	AdminState        string    `json:"duty"`
	Note              string    `json:"note,omitempty"` // Why it is down, or what else is amiss.
	Ranges            int       `json:"ranges"`
	RequestsPerSecond float64   `json:"requests_per_second"`
	Replicas          int64     `json:"replicas"`
	UsedBytes         int64     `json:"used_bytes"`
	FreeBytes         int64     `json:"free_bytes"`

	Disks             []DiskStatus `json:"disks,omitempty"`
	Health            *NodeHealth  `json:"health,omitempty"`
	CertificateExpiry time.Time    `json:"certificate_expiry,omitzero"`
	Dashboard         string       `json:"dashboard,omitempty"`

	// As in Health.
	Traffic      map[rest.Kind]traffic.Stats `json:"-"`
	NewestFormat format.Version              `json:"-"`

	certificateDue time.Time
	exposedKey     string

	nameless bool // DNS says that its name does not exist.
	presumed bool // It is Unready only because the leader is new.
	twinned  bool // It is Unready only because it runs twice.
}

// DiskStatus describes one of a node's disks.
type DiskStatus struct {
	Path       string    `json:"path"`
	Class      string    `json:"class"` // ssd or hdd.
	UsedBytes  int64     `json:"used_bytes"`
	FreeBytes  int64     `json:"free_bytes"`
	Failure    string    `json:"failure,omitempty"`
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
}

// IsStorage reports whether the node is anything but a coordinator.
func (n NodeStatus) IsStorage() bool { return !slices.Equal(n.Roles, []Role{Coordinator}) }

// IsRemoved reports whether the cluster can do without the node for good.
func (n NodeStatus) IsRemoved() bool { return n.AdminState == stream.Removed.String() }

// serves reports whether all the node's roles do. It speaks of its list of disks only if it waits for nothing else.
func (n NodeStatus) serves() bool {
	return n.State == Up || n.State == Unready && (n.twinned || n.Note == DisksAreChanging || strings.HasPrefix(n.Note, DiskListIsUnreadable))
}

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
	SizeUnknown       bool                `json:"size_unknown,omitempty"` // Those two may be far too low.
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
		return r.State != partition.RangeServing || !s.Node(r.Owner).serves()
	})
}

// AllUp reports whether every node is up, but for those that have been removed.
func (s *Status) AllUp() bool {
	return !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.State != Up && !n.IsRemoved() })
}

// hearLeadersMembership makes up for a directory that is out of date. It tells the leader nothing.
func (c *Client) hearLeadersMembership(ctx context.Context) error {
	membership, err := ask(ctx, c, coordinator.TellMembership, coordinator.Membership{})
	c.Membership.Adopt(membership)
	return err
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
	var notes Notes
	var asking errgroup.Group
	asking.Go(func() (err error) { notes, err = c.notes(ctx); return err })
	asking.Go(func() (err error) { streams, err = ask(ctx, c, stream.Status, rpc.None{}); return err })
	asking.Go(func() (err error) { partitions, err = ask(ctx, c, partition.Status, rpc.None{}); return err })
	asking.Go(func() error { return c.hearLeadersMembership(ctx) })
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	membership := c.Membership.Current()
	s := Describe(c.Cluster.Nodes, membership, streams, partitions)
	s.LastBackup, s.FullAccounts, s.ClosedAccounts = notes.LastBackup, notes.FullAccounts, notes.ClosedAccounts
	s.HeldRules, s.StalledRules = notes.HeldRules, notes.StalledRules
	if i := slices.Index(membership.Addrs(), c.Leader.Addr()); i >= 0 {
		s.Leaders = Leaders{membership.Members[i].ID, membership.Members[i].ID}
	}
	var reminding sync.WaitGroup
	mayBeAstray := unreminded(s.Nodes) // They may have been down when the coordinators were replaced.
	reminding.Go(func() { c.remind(ctx, mayBeAstray) })
	c.probe(ctx, s.Nodes)
	reminding.Wait()
	if ctx.Err() != nil { // The nodes' silence would then be our own doing.
		return nil, fmt.Errorf("asking the nodes how they are: %w", ctx.Err())
	}
	if err := c.recheckDisks(ctx, s); err != nil {
		return nil, err
	}
	c.noteClosedForOldLeader(ctx, s)
	s.At, s.probed = time.Now().UTC(), true
	s.Verdict = Detector(s)
	return s, nil
}
