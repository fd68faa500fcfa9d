package dashboard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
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

	introduceEvery = 10 * time.Second
	forgetAfter    = time.Hour
)

var (
	fetch     = rpc.Procedure[int64, []byte]{ID: 0x0610, Name: "dashboard.fetch", Lane: rpc.Bulk}
	introduce = rpc.Procedure[coordinator.Member, rpc.None]{ID: 0x0611, Name: "dashboard.introduce"}
)

// Introduce keeps a front-end that plays no other role known to the recorder,
// until ctx ends. All other nodes are known through a manager.
func Introduce(ctx context.Context, leader rpc.Caller, self coordinator.Member) {
	for ctx.Err() == nil {
		_, _ = introduce.Call(ctx, leader, self) // There is always the next time.
		_ = wait.Sleep(ctx, introduceEvery)
	}
}

// Service answers for whichever Recorder this coordinator has at present.
type Service struct {
	client *admin.Client
	office coordinator.Office[Recorder]
}

// NewService registers the procedures on the client's endpoint.
func NewService(client *admin.Client) *Service {
	s := &Service{client: client}
	coordinator.Serve(client.Endpoint, &s.office, fetch, (*Recorder).fetch)
	coordinator.Serve(client.Endpoint, &s.office, introduce, (*Recorder).meet)
	return s
}

// Start records until the term ends. Ranges is the partition manager's status, read in this process.
func (s *Service) Start(term coordinator.Term, ranges func() partition.ClusterStatus) {
	r := &Recorder{client: *s.client, turn: make(chan struct{}, 1), frontends: map[string]acquaintance{}}
	s.office.Occupy(term, r)
	go func(ctx context.Context) {
		for wait.Sleep(ctx, interval) == nil {
			if busy(ranges().Servers) {
				_ = r.withHistory(ctx, func(*History) {}) // A gap in the history says as much.
			}
		}
	}(term.Context())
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
	if r := s.office.Holder(); r != nil {
		_ = r.withHistory(ctx, func(h *History) { status = h.status }) // It fails if the term is ending.
	}
	return status
}

// Recorder keeps the History of one term.
type Recorder struct {
	turn    chan struct{} // Guards the next two, across calls to other nodes.
	client  admin.Client
	history History

	mu        sync.Mutex
	frontends map[string]acquaintance
}

type acquaintance struct {
	coordinator.Member
	heard time.Time
}

// withHistory brings the history up to date, if it is not, and shows it to read.
func (r *Recorder) withHistory(ctx context.Context, read func(*History)) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(r.history.at) >= freshFor {
		r.client.Cluster = &admin.Cluster{Nodes: r.introduced()}
		asked := time.Now()
		status, err := r.client.Status(ctx)
		if err != nil {
			return err
		}
		r.history.Add(asked, status)
	}
	read(&r.history)
	return nil
}

func (r *Recorder) fetch(ctx context.Context, after int64) ([]byte, error) {
	var overview Overview
	err := r.withHistory(ctx, func(h *History) { overview = h.Overview(after) })
	return encode(overview), err
}

func (r *Recorder) meet(_ context.Context, frontend coordinator.Member) (rpc.None, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.frontends, func(_ string, a acquaintance) bool { return time.Since(a.heard) > forgetAfter })
	r.frontends[frontend.ID] = acquaintance{frontend, time.Now()}
	return rpc.None{}, nil
}

func (r *Recorder) introduced() (nodes []admin.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.frontends)) {
		if f := r.frontends[id]; time.Since(f.heard) <= forgetAfter {
			nodes = append(nodes, admin.Node{ID: f.ID, Rack: f.Rack, Addr: f.Addr, Roles: []admin.Role{admin.Frontend}})
		}
	}
	return nodes
}
