package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/links"
	"strake/internal/fault"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const timeout = time.Minute

// group is some coordinators in one process, with real etcd on real sockets.
type group struct {
	t          testing.TB
	membership coordinator.Membership
	dirs       []string
	stops      []func()
	runs       []*Coordinator
	latest     atomic.Pointer[leaderState]
	settle     atomic.Pointer[func(context.Context)]
	faults     [5]struct{ cannotLoad, cannotLead, diskHangs, diskIsSlow, startHangs, managersHang, hindered atomic.Bool }

	memories [5]memory
	files    []tlsFiles // Nil without TLS.

	unpermitted  bool // Its members are not told that they may found a cluster.
	keepsNothing bool // Its standbys have no followers.
}

// leaderState is a term, and what its standby held when it began.
type leaderState struct {
	*term
	records records
}

// records is a manager that only follows.
type records struct {
	stored     map[string]string
	cannotLoad *atomic.Bool
}

func (r records) Apply(op coordinator.Op) error {
	switch {
	case r.cannotLoad.Load():
		return errors.New("this version knows no such record")
	case op.Value == nil:
		delete(r.stored, op.Key)
	default:
		r.stored[op.Key] = string(op.Value)
	}
	return nil
}

func (g *group) newStandby(i int) coordinator.Standby {
	r := records{map[string]string{}, &g.faults[i].cannotLoad}
	followers := []coordinator.Follower{r}
	if g.keepsNothing {
		followers = nil
	}
	return coordinator.Standby{Followers: followers, Lead: func(t coordinator.Term) error {
		if g.faults[i].cannotLead.Load() {
			return errors.New("the stored range map has a hole")
		}
		if g.faults[i].startHangs.Load() {
			<-g.t.Context().Done()
			return g.t.Context().Err()
		}
		g.latest.Store(&leaderState{t.(*term), r})
		return nil
	}, Settle: func(ctx context.Context) {
		if settle := g.settle.Load(); settle != nil {
			(*settle)(ctx)
		}
	}, Pulse: func() {
		for g.faults[i].managersHang.Load() && wait.Sleep(g.t.Context(), 10*time.Millisecond) == nil {
		}
	}}
}

// Members must find their ports free again after a restart, so those lie below
// the range that the kernel hands out.
var (
	nextPort = 22000
	portsMu  sync.Mutex
)

func freeAddr(t testing.TB) string {
	portsMu.Lock()
	defer portsMu.Unlock()
	for ; nextPort < 24000; nextPort++ {
		addr := fmt.Sprintf("127.0.0.1:%d", nextPort)
		if marker, err := net.ListenPacket("udp", addr); err == nil { // Keeps other runs of these tests away.
			t.Cleanup(func() { marker.Close() })
			if listener, err := net.Listen("tcp", addr); err == nil {
				listener.Close()
				return addr
			}
		}
	}
	t.Fatal("no port is free")
	return ""
}

func startGroup(t testing.TB, members int) *group {
	g := newGroup(t, members)
	g.startAll()
	return g
}

func newGroup(t testing.TB, members int) *group {
	if test, ok := t.(*testing.T); ok {
		test.Parallel() // Most of a test's time goes on waiting for elections.
	}
	g := &group{t: t, membership: coordinator.Membership{Version: 1}, stops: make([]func(), members), runs: make([]*Coordinator, members)}
	for i := range members {
		g.membership.Members = append(g.membership.Members, coordinator.Member{ID: fmt.Sprintf("c%d", i+1), Addr: freeAddr(t), RaftAddr: freeAddr(t)})
		g.dirs = append(g.dirs, t.TempDir())
	}
	t.Cleanup(func() {
		for i := range members {
			g.stop(i)
		}
	})
	return g
}

func (g *group) startAll() {
	for i := range g.runs {
		g.start(i)
	}
	for _, c := range g.runs {
		g.await("every member to vote", func() bool { return c.Condition().Voting })
	}
}

func (g *group) start(i int) {
	peer := g.membership.Members[i]
	log := slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("node", peer.ID)
	injector, err := fault.Open(g.faultFile(i), log)
	if err != nil {
		g.t.Fatal(err)
	}
	endpoint := rpc.NewEndpoint(peer.Addr, injector.Network(rpc.TCP{}), log)
	endpoint.Identify(rpc.Identity{Cluster: 1})
	membership := coordinator.NewMembershipKeeper(g.membership, func(coordinator.Membership) {})
	links.Answer(endpoint, membership)
	c, err := New(Config{
		Nodes: func() []string { return nil }, Backlog: func() time.Duration { return 0 },
		ID: peer.ID, Dir: g.dirs[i], Memory: &g.memories[i], Membership: membership, Endpoint: endpoint, RaftBind: peer.RaftAddr, Log: log,
		TLS:      g.tlsOf(i, membership),
		WrapRaft: injector.Raft,
		Standby:  func() coordinator.Standby { return g.newStandby(i) },
		Hindrance: func() string {
			if g.faults[i].hindered.Swap(false) { // As with a real one, it ends with the term.
				return "its changes get nowhere"
			}
			return ""
		},
		StallDisk: func(ctx context.Context) {
			if g.faults[i].diskIsSlow.Load() {
				_ = wait.Sleep(ctx, 900*time.Millisecond)
			}
			for g.faults[i].diskHangs.Load() && wait.Sleep(ctx, 10*time.Millisecond) == nil {
			}
		},
	})
	if err != nil {
		g.t.Fatal(err)
	}
	if !g.unpermitted {
		c.permits.founding.set(coordinator.FoundingPermit{}, time.Hour)
	}
	g.await("a port", func() bool { return endpoint.Listen(peer.Addr) == nil })
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go injector.Run(ctx)
	go func() { stopped <- c.Run(ctx) }()
	g.runs[i], g.stops[i] = c, func() {
		cancel()
		if err := <-stopped; err != nil {
			g.t.Errorf("%s: %v", peer.ID, err)
		}
		endpoint.Close()
	}
}

func (g *group) faultFile(i int) string { return g.dirs[i] + ".faults" }

func (g *group) stop(i int) {
	if stop := g.stops[i]; stop != nil {
		g.stops[i] = nil
		stop()
	}
}

func (g *group) await(what string, done func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("waited in vain for %s", what)
		}
	}
}

// leaderState waits for a term that stands.
func (g *group) leaderState() (o *leaderState) {
	g.t.Helper()
	g.await("a leader", func() bool {
		o = g.latest.Load()
		return o != nil && o.Sync(g.t.Context()) == nil
	})
	return o
}

func (g *group) term() *term { return g.leaderState().term }

// commit applies ops in some term.
func (g *group) commit(ops ...coordinator.Op) {
	g.t.Helper()
	g.await("a commit", func() bool {
		t := g.term()
		t.Submit(ops...)
		return t.Sync(g.t.Context()) == nil
	})
}

// load begins another term, and returns what its standby held.
func (g *group) load(prefix string) map[string]string {
	g.t.Helper()
	g.term().end(errors.New("the test wants another"))
	stored := g.leaderState().records.stored
	maps.DeleteFunc(stored, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
	return stored
}

func (g *group) leader() int { return int(g.term().member.server.MemberID()) - 1 }

func put(key, value string) coordinator.Op { return coordinator.Op{Key: key, Value: []byte(value)} }
