package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

const patience = time.Minute

// group is some coordinators in one process, with real etcd on real sockets.
type group struct {
	t      testing.TB
	roster coordinator.Roster
	dirs   []string
	stops  []func()
	runs   []*Coordinator
	latest atomic.Pointer[term]
}

// Members must find their ports free again after a restart, so those lie below
// the range that the kernel hands out.
var nextPort = 22000

func freeAddr(t testing.TB) string {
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

func startGroup(t testing.TB, seats int) *group {
	g := &group{t: t, roster: coordinator.Roster{Version: 1}, stops: make([]func(), seats), runs: make([]*Coordinator, seats)}
	for i := range seats {
		g.roster.Seats = append(g.roster.Seats, coordinator.Seat{ID: fmt.Sprintf("c%d", i+1), Addr: freeAddr(t), RaftAddr: freeAddr(t)})
		g.dirs = append(g.dirs, t.TempDir())
	}
	t.Cleanup(func() {
		for i := range seats {
			g.stop(i)
		}
	})
	for i := range seats {
		g.start(i)
	}
	for _, c := range g.runs {
		g.await("every member to vote", func() bool { return c.Condition().Voting })
	}
	return g
}

func (g *group) start(i int) {
	seat := g.roster.Seats[i]
	log := slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("node", seat.ID)
	endpoint := rpc.NewEndpoint(seat.Addr, rpc.TCP{}, log)
	endpoint.Identify(rpc.Identity{Cluster: 1})
	c, err := New(Config{
		ID: seat.ID, Dir: g.dirs[i], Roster: coordinator.NewRosterKeeper(g.roster, nil), Endpoint: endpoint, RaftBind: seat.RaftAddr, Log: log,
		Lead: func(t coordinator.Term) error { g.latest.Store(t.(*term)); return nil },
	})
	if err != nil {
		g.t.Fatal(err)
	}
	g.await("a port", func() bool { return endpoint.Listen(seat.Addr) == nil })
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- c.Run(ctx) }()
	g.runs[i], g.stops[i] = c, func() {
		cancel()
		if err := <-stopped; err != nil {
			g.t.Errorf("%s: %v", seat.ID, err)
		}
		endpoint.Close()
	}
}

func (g *group) stop(i int) {
	if stop := g.stops[i]; stop != nil {
		g.stops[i] = nil
		stop()
	}
}

func (g *group) await(what string, done func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("waited in vain for %s", what)
		}
	}
}

// term waits for one that stands.
func (g *group) term() (t *term) {
	g.t.Helper()
	g.await("a leader", func() bool {
		t = g.latest.Load()
		return t != nil && t.Sync(g.t.Context()) == nil
	})
	return t
}

// commit applies ops in some term.
func (g *group) commit(ops ...coordinator.Op) {
	g.t.Helper()
	g.await("a commit", func() bool {
		t := g.term()
		t.Submit(ops...)
		return t.Sync(g.t.Context()) == nil
	})
}

func (g *group) load(prefix string) (stored map[string]string) {
	g.t.Helper()
	g.await("a load", func() bool {
		stored = map[string]string{}
		return g.term().Load(prefix, func(key string, value []byte) error { stored[key] = string(value); return nil }) == nil
	})
	return stored
}

func (g *group) leader() int { return int(g.term().member.server.MemberID()) - 1 }

func put(key, value string) coordinator.Op { return coordinator.Op{Key: key, Value: []byte(value)} }
