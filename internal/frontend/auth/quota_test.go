package auth

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/coordinator/coordinatortest"
	"strake/internal/object/account"
	"strake/internal/object/quota"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/test/must"
)

// whileLed reaches the leader only while the world has one.
type whileLed struct {
	w      *world
	leader rpc.Caller
}

func (c whileLed) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	if c.w.leaderless.Load() {
		return nil, rpc.Errorf(rpc.Unreachable, "no coordinator leads")
	}
	return c.leader.Call(ctx, method, head, body)
}

// runEnforcer watches a cluster that has so much room, and in which the development account holds so much.
func (w *world) runEnforcer(capacityBytes int64, held *atomic.Int64, adjust ...func(*quota.Fallback)) {
	configured := account.NewConfiguration(w.store, w.registry.Configured, nil, slog.New(slog.DiscardHandler))
	if err := configured.Check(w.t.Context(), must.Get(account.Load(w.t.Context(), w.store, account.Snapshot{}))); err != account.ErrSeeded {
		w.t.Fatal(err)
	}
	endpoint := rpc.NewEndpoint("leader", rpctest.NewNetwork().Host("leader"), nil)
	term := new(coordinatortest.Memory).Begin(w.t.Context())
	quota.ServeFallbacks(endpoint)(term)
	stream.Status.Serve(endpoint, func(context.Context, rpc.None) (stream.ClusterStatus, error) {
		return stream.ClusterStatus{FreeCapacityKnown: true, FreeCapacityBytes: capacityBytes, Nodes: []stream.NodeStatus{{UsedBytes: held.Load()}}}, nil
	})
	partition.Status.Serve(endpoint, func(context.Context, rpc.None) (partition.ClusterStatus, error) {
		r := partition.RangeStatus{Weighed: true, BlobBytes: held.Load()}
		r.Bounds = keys.Prefixed([]byte(development.Name + "/b"))
		return partition.ClusterStatus{Ranges: []partition.RangeStatus{r}}, nil
	})
	estimator := quota.Estimator{Endpoint: endpoint, Leader: whileLed{w, endpoint.Peer("leader")}}
	enforcer := quota.Enforcer{Estimator: estimator, Executor: w, Log: slog.New(slog.DiscardHandler)}
	go enforcer.Run(w.t.Context())

	partition.WeighForQuota.Serve(endpoint, func(context.Context, partition.QuotaRequest) (partition.Weighing, error) {
		return partition.Weighing{Weights: partition.Weights{development.Name: held.Load()}}, nil
	})
	fallback := quota.Fallback{
		Enforcer: enforcer, Has: func([]byte) bool { return true }, FreeCapacityBytes: func() int64 { return capacityBytes },
		Routes: func() []partition.Route { return []partition.Route{{Addr: "leader"}} },
	}
	for _, f := range adjust {
		f(&fallback)
	}
	go fallback.Run(w.t.Context())
}

func TestAnAccountThatPassesItsLimitIsStoppedWithoutALeader(t *testing.T) {
	const capacityBytes, lag = 100, 20 * time.Second
	for story, limit := range map[string]func(*world){
		"it has a quota":           func(w *world) { must.Get(w.registry.SetQuota(w.t.Context(), development.Name, 500)) },
		"it is the largest of two": func(w *world) { must.Get(w.registry.Create(w.t.Context(), "other")) },
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				var held atomic.Int64
				limit(w)
				w.runEnforcer(capacityBytes, &held)
				if time.Sleep(lag); w.Full()[development.Name] {
					t.Fatal("it is stopped though it holds nothing")
				}
				w.leaderless.Store(true)
				held.Store(10 * capacityBytes)
				if time.Sleep(lag); !w.Full()[development.Name] {
					t.Error("it may still write though it has passed its limit")
				}
				w.leaderless.Store(false)
				if time.Sleep(lag); !w.Full()[development.Name] {
					t.Error("it is not stopped though a leader is back")
				}
			})
		})
	}
}

func TestWithoutALeaderTheRoomIsWhatTheNodesHave(t *testing.T) {
	const capacityBytes, lag = 100, 20 * time.Second
	for story, tc := range map[string]struct {
		answers func(round int) (bytes int64, known, complete bool)
		stopped bool
	}{
		"the disks have filled unevenly": {func(int) (int64, bool, bool) { return 10, true, true }, true},
		"they have, and a node is down":  {func(int) (int64, bool, bool) { return 10, true, false }, true},
		"too few racks answer":           {func(int) (int64, bool, bool) { return 0, false, false }, false},
		"the emptiest node is often late": {func(round int) (int64, bool, bool) {
			return []int64{10, capacityBytes}[round%2], true, round%2 == 1
		}, false},
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				var held atomic.Int64
				held.Store(3 * capacityBytes)
				must.Get(w.registry.Create(t.Context(), "other"))
				w.leaderless.Store(true)
				round := 0
				w.runEnforcer(capacityBytes, &held, func(d *quota.Fallback) {
					d.MeasureRoom = func(context.Context) (int64, bool, bool) {
						round++
						return tc.answers(round)
					}
				})
				wasStopped := false
				for range lag / time.Second {
					time.Sleep(time.Second)
					wasStopped = wasStopped || w.Full()[development.Name]
				}
				if wasStopped != tc.stopped {
					t.Errorf("that the account was stopped is %t", wasStopped)
				}
			})
		})
	}
}
