package router_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/router"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wait"
)

// churningMap is a manager whose map of a thousand ranges changes every churnInterval.
type churningMap struct{ updates atomic.Int64 }

const churnInterval = 10 * time.Millisecond

func (m *churningMap) Call(ctx context.Context, _ rpc.Method, _, _ []byte) ([]byte, error) {
	routes := make([]partition.Route, 1000)
	for i := range routes {
		routes[i] = partition.Route{Assignment: partition.Assignment{Range: partition.RangeID(i + 1), Epoch: 1}, Addr: "owner"}
		if i > 0 {
			routes[i].Bounds.Start = fmt.Appendf(nil, "%04d", i)
			routes[i-1].Bounds.End = routes[i].Bounds.Start
		}
	}
	if m.updates.Add(1) > 1 {
		routes = routes[:1]
	}
	return partition.MapUpdate{Version: 1, Changes: [][]partition.Route{routes}}.Encode(), wait.Sleep(ctx, churnInterval)
}

func TestOnlyARouterWithRequestsHearsOfEachChangeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, manager := rpctest.NewNetwork(), new(churningMap)
		newOwner(t, network, "owner", succeed)
		r := router.New(router.Config{Endpoint: network.Endpoint(t, "router"), Leader: manager, Log: slog.New(slog.DiscardHandler)})
		go r.Run(t.Context())
		time.Sleep(2500 * time.Millisecond)
		idle := manager.updates.Load()
		if _, err := r.Execute(t.Context(), write, partition.Request{Key: []byte("k")}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * churnInterval)
		if busy := manager.updates.Load() - idle; idle > 3 || busy < 15 {
			t.Errorf("it asked %d times while it was idle, and then %d times", idle, busy)
		}
	})
}

func TestAStalledRouterThatKeepsHearingTheManagerAsksNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		var forwarded atomic.Int64
		partition.ForwardWatch.Serve(newOwner(t, network, "owner", failWith(rpc.Unavailable)), func(context.Context, []byte) ([]byte, error) {
			forwarded.Add(1)
			return nil, rpc.Errorf(rpc.Unreachable, "as scripted")
		})
		r := router.New(router.Config{Endpoint: network.Endpoint(t, "router"), Leader: new(churningMap), Log: slog.New(slog.DiscardHandler)})
		go r.Run(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := r.Execute(ctx, write, partition.Request{Key: []byte("k")}); err == nil || forwarded.Load() > 0 {
			t.Errorf("the request ended with %v, and %d watches were forwarded", err, forwarded.Load())
		}
	})
}
