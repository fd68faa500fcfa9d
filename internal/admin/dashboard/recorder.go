package dashboard

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/admin"
	"strake/internal/admin/usage"
	"strake/internal/coordinator"
	"strake/internal/membership/nodes"
	"strake/internal/object/lifecycle"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	interval = 2 * time.Second
	// freshFor is a little less, so that a page that asks once in each interval gets news each time.
	freshFor = interval * 9 / 10

	// Front-ends reload the accounts, so even an idle cluster runs a few commands.
	idleRequestsPerServer = 1
)

var (
	fetch      = rpc.Procedure[int64, []byte]{ID: 0x0610, Name: "dashboard.fetch", Lane: rpc.Bulk, AnyBranch: true}
	fetchUsage = rpc.Procedure[rpc.None, []byte]{ID: 0x0616, Name: "dashboard.fetch-usage", Lane: rpc.Bulk, AnyBranch: true}
)

// Service answers for whichever Recorder this coordinator has at present.
type Service struct {
	self        string
	client      *admin.Client
	outage      atomic.Pointer[Event] // The loss of the majority that this coordinator has just lived through, if any.
	leaderState coordinator.LeaderState[Recorder]
}

// NewService registers the procedures on the client's endpoint.
func NewService(self string, client *admin.Client) *Service {
	s := &Service{self: self, client: client}
	askOutage.Serve(client.Endpoint, func(context.Context, rpc.None) (*Event, error) { return s.outage.Load(), nil })
	coordinator.Serve(client.Endpoint, &s.leaderState, admin.AskNotes, (*Recorder).tellNotes)
	coordinator.Serve(client.Endpoint, &s.leaderState, admin.NoteGoodBackup, (*Recorder).noteBackup)
	coordinator.Serve(client.Endpoint, &s.leaderState, fetchUsage, (*Recorder).fetchUsage)
	coordinator.Serve(client.Endpoint, &s.leaderState, fetch, (*Recorder).fetch)
	return s
}

// Start records until the term ends. Ranges is the partition manager's status, read in this process.
func (s *Service) Start(term coordinator.Term, registry *nodes.Registry, notebook *Notebook, ranges func() partition.ClusterStatus) *Recorder {
	r := &Recorder{client: *s.client, turn: make(chan struct{}, 1), term: term, nodes: registry, notebook: notebook}
	r.accounts.Store(new(usage.Accounts))
	r.usage = usage.NewCollector(term.Context(), s.client, r.knownAccounts)
	s.leaderState.Occupy(term, r)
	go r.recordElection(s.self)
	go func(ctx context.Context) {
		for wait.Sleep(ctx, interval) == nil {
			if busy(ranges().Servers) {
				_ = r.withHistory(ctx, func(*History) {}) // A gap in the history says as much.
			}
		}
	}(term.Context())
	return r
}

func busy(servers []partition.ServerStatus) bool {
	rate := 0.0
	for _, server := range servers {
		rate += server.RequestsPerSecond
	}
	return rate > float64(idleRequestsPerServer*len(servers))
}

// Status returns a recent status, or nil unless this coordinator leads.
func (s *Service) Status(ctx context.Context) (status *admin.Status) {
	if r := s.leaderState.Holder(); r != nil {
		_ = r.withHistory(ctx, func(h *History) { status = h.status }) // It fails if the term is ending.
	}
	return status
}

// Usage returns a recent one, or nil unless this coordinator leads.
func (s *Service) Usage(ctx context.Context) (recent *usage.Usage) {
	if r := s.leaderState.Holder(); r != nil {
		recent, _ = r.recentUsage(ctx) // It fails if the term is ending.
	}
	return recent
}

// Recorder keeps the History of one term.
type Recorder struct {
	turn      chan struct{} // Guards the next three, across calls to other nodes.
	client    admin.Client
	history   History
	hotKeysAt time.Time

	term     coordinator.Term
	nodes    *nodes.Registry
	notebook *Notebook
	usage    *usage.Collector
	accounts atomic.Pointer[usage.Accounts]
	closed   atomic.Pointer[[]string]
	rules    atomic.Pointer[lifecycle.Report]
}

// NoteAccounts tells the recorder what the leader has read of the accounts.
func (r *Recorder) NoteAccounts(accounts usage.Accounts) { r.accounts.Store(&accounts) }

// NoteClosed tells the recorder which accounts a loss has closed.
func (r *Recorder) NoteClosed(names []string) { r.closed.Store(&names) }

// NoteRules tells the recorder which expiry rules do not do their work.
func (r *Recorder) NoteRules(report lifecycle.Report) { r.rules.Store(&report) }

func (r *Recorder) knownAccounts() usage.Accounts { return *r.accounts.Load() }

// withHistory brings the history up to date, if it is not, and shows it to read.
func (r *Recorder) withHistory(ctx context.Context, read func(*History)) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(r.history.at) >= freshFor {
		r.client.Cluster = new(admin.Cluster)
		others, _ := r.nodes.WithoutExtents()
		for _, n := range others {
			r.client.Cluster.Nodes = append(r.client.Cluster.Nodes, admin.Node{ID: n.Node.ID, Rack: n.Node.Rack, Addr: n.Node.Addr, Roles: n.Roles})
		}
		asked := time.Now()
		status, err := r.client.Status(ctx)
		if err != nil {
			return err
		}
		for i, n := range status.Nodes {
			if roles := r.nodes.RolesOf(n.ID); roles != nil && n.State == admin.Down { // The managers know only some of them.
				status.Nodes[i].Roles = roles
			}
		}
		r.history.Add(asked, status)
	}
	read(&r.history)
	return nil
}

func (r *Recorder) fetch(ctx context.Context, after int64) ([]byte, error) {
	var overview Overview
	err := r.withHistory(ctx, func(h *History) {
		if r.hotKeysAt != h.at {
			r.hotKeysAt, h.HotKeys = h.at, askHotKeys(ctx, r.client.Endpoint, h.status.Partitions.Ranges)
		}
		h.Leadership = r.notebook.read().Events
		overview = h.Overview(after)
	})
	return encode(overview), err
}

func (r *Recorder) recentUsage(ctx context.Context) (*usage.Usage, error) {
	var status *admin.Status
	if err := r.withHistory(ctx, func(h *History) { status = h.status }); err != nil {
		return nil, err
	}
	return r.usage.Usage(ctx, status)
}

func (r *Recorder) fetchUsage(ctx context.Context, _ rpc.None) ([]byte, error) {
	recent, err := r.recentUsage(ctx)
	return encode(recent), err
}
