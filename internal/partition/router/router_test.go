package router_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/loop"
	"strake/internal/loop/looptest"
	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/partition/keys"
	"strake/internal/partition/partitiontest"
	"strake/internal/partition/router"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

var (
	read  = &partition.Command{Effect: partition.Reads}
	write = &partition.Command{Effect: partition.Writes}
)

// maps is a manager that hands out whatever maps are sent on it.
type maps chan []partition.Route

func (m maps) Call(ctx context.Context, _ rpc.Method, _, _ []byte) ([]byte, error) {
	select {
	case routes := <-m:
		return partition.MapUpdate{Version: 1, Changes: [][]partition.Route{routes}}.Encode(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func ownedBy(addr string, epoch stream.Epoch) []partition.Route {
	return []partition.Route{{Assignment: partition.Assignment{Range: 1, Epoch: epoch}, Addr: addr}}
}

func start(t testing.TB, endpoint *rpc.Endpoint) (*router.Router, maps) {
	manager := make(maps)
	r := router.New(router.Config{Endpoint: endpoint, Leader: manager, Log: slog.New(slog.DiscardHandler)})
	go r.Run(t.Context())
	return r, manager
}

// newOwner is an endpoint that tells the time, and executes with the given handler.
func newOwner(t testing.TB, network *rpctest.Network, addr string, execute rpc.Handler) *rpc.Endpoint {
	endpoint, started := network.Endpoint(t, addr), time.Now()
	partition.ServeClock(endpoint, func() partition.ClockReport {
		return partition.ClockReport{Reading: partition.ClockReading{ProcessIncarnation: 1, Uptime: time.Since(started)}}
	})
	endpoint.Handle(partition.Execute, execute)
	partitiontest.ConfirmReads(endpoint)
	return endpoint
}

// granting gives an answer the grant of an owner at which nothing waits.
func granting(call rpc.Call) rpc.Call { return call.WithCredit(uint64(credit.NewGrant(1<<20, false))) }

func succeed(call rpc.Call, _ []byte) { granting(call).Reply(nil) }
func ignore(rpc.Call, []byte)         {}

func failWith(code rpc.Code) rpc.Handler {
	return func(call rpc.Call, _ []byte) { call.Fail(rpc.Errorf(code, "as scripted")) }
}

// resolving gives one verdict on every doubt, and leaves other commands to execute.
func resolving(verdict partition.Outcome, execute rpc.Handler) rpc.Handler {
	return func(call rpc.Call, body []byte) {
		if envelope, _ := partition.ParseEnvelope(body); envelope.Op == partition.Resolve.Op {
			call.Reply(append([]byte{byte(verdict)}, "recalled"...))
		} else {
			execute(call, body)
		}
	}
}

func succeedAfter(delay time.Duration) rpc.Handler {
	return func(call rpc.Call, _ []byte) { time.AfterFunc(delay, func() { succeed(call, nil) }) }
}

func TestOutcomes(t *testing.T) {
	testOutcomes(t, func(ctx context.Context, send func(context.Context)) { send(ctx) })
}

func TestOutcomesAreTheSameFromALoop(t *testing.T) {
	testOutcomes(t, func(ctx context.Context, send func(context.Context)) {
		looptest.Call(ctx, loop.New(), func(ctx context.Context) {
			began := time.Now()
			send(ctx)
			if stayed := loop.HandleOf(ctx).OnLoop(); stayed && time.Since(began) > 100*time.Millisecond {
				t.Errorf("a request is still on the loops after %v", time.Since(began))
			}
		})
	})
}

func testOutcomes(t *testing.T, call func(context.Context, func(context.Context))) {
	const never, limit = time.Duration(0), 7 * time.Second
	for name, tc := range map[string]struct {
		command    *partition.Command
		owner      rpc.Handler // Nil if it is dead.
		replacedAt time.Duration
		want       rpc.Code
		within     time.Duration
		resent     bool // To the new owner.
	}{
		"served":                     {write, succeed, never, 0, 0, false},
		"slow":                       {write, succeedAfter(5 * time.Second), never, 0, 5 * time.Second, false},
		"held through a handover":    {write, failWith(rpc.NotOwner), time.Second, 0, time.Second, true},
		"held through a failover":    {write, nil, 2 * time.Second, 0, 2 * time.Second, true},
		"never served again":         {write, failWith(rpc.Unavailable), never, rpc.Unavailable, limit, false},
		"shed":                       {write, failWith(rpc.Busy), time.Second, rpc.Busy, 0, false},
		"stale guard":                {read, failWith(rpc.Stale), time.Second, rpc.Stale, 0, false},
		"write of unknown outcome":   {write, failWith(rpc.Unknown), time.Second, rpc.Unknown, time.Second, false},
		"read of unknown outcome":    {read, failWith(rpc.Unknown), time.Second, 0, time.Second, true},
		"write to a stalled owner":   {write, ignore, time.Second, rpc.Unknown, 1250 * time.Millisecond, false},
		"read from a stalled owner":  {read, ignore, time.Second, 0, time.Second, true},
		"answer within the grace":    {write, succeedAfter(1100 * time.Millisecond), time.Second, 0, 1100 * time.Millisecond, false},
		"write that is not answered": {write, ignore, never, rpc.Unknown, limit, false},
		"read that is not answered":  {read, ignore, never, rpc.Unavailable, limit, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := rpctest.NewNetwork()
				if tc.owner != nil {
					newOwner(t, network, "old", tc.owner)
				}
				var resent atomic.Bool
				newOwner(t, network, "new", resolving(partition.Forgotten, func(call rpc.Call, _ []byte) {
					resent.Store(true)
					succeed(call, nil)
				}))
				r, manager := start(t, network.Endpoint(t, "front"))
				manager <- ownedBy("old", 1)
				if tc.replacedAt != never {
					time.AfterFunc(tc.replacedAt, func() { manager <- ownedBy("new", 2) })
				}
				synctest.Wait()

				began := time.Now()
				var err error
				call(t.Context(), func(ctx context.Context) { _, err = r.Execute(ctx, tc.command, partition.Request{Key: []byte("k")}) })
				took := time.Since(began)
				time.Sleep(time.Minute)
				if rpc.CodeOf(err) != tc.want || took > tc.within || resent.Load() != tc.resent {
					t.Errorf("code %d (%v) after %v, resent %t; want %d within %v, resent %t",
						rpc.CodeOf(err), err, took, resent.Load(), tc.want, tc.within, tc.resent)
				}
			})
		})
	}
}

// absentCaller has sent a request that looks new, but does not answer.
type absentCaller struct{}

func (absentCaller) Arrived() time.Time       { return time.Now() }
func (absentCaller) Confirm(time.Time) bool   { return false }
func (absentCaller) Left() bool               { return false }
func (absentCaller) Leaving() <-chan struct{} { return nil }

func TestOnlyWritesNeedTheirCallerToBeThere(t *testing.T) {
	r, manager := start(t, newOwner(t, rpctest.NewNetwork(), "self", succeed))
	manager <- ownedBy("self", 1)
	for command, want := range map[*partition.Command]rpc.Code{read: rpc.OK, write: rpc.Expired} {
		if _, err := r.Execute(partition.WithCaller(t.Context(), absentCaller{}), command, partition.Request{}); rpc.CodeOf(err) != want {
			t.Errorf("a command with effect %v got %v", command.Effect, err)
		}
	}
}

func TestARefusalIsAnAnswer(t *testing.T) {
	refusal := &partition.Refusal{Code: "NoSuchRow", Detail: "k"}
	endpoint := newOwner(t, rpctest.NewNetwork(), "self", func(call rpc.Call, _ []byte) { call.Fail(refusal.AsError()) })
	r, manager := start(t, endpoint)
	go func() { manager <- ownedBy("self", 1) }() // The request waits for the first map.
	_, err := r.Execute(t.Context(), write, partition.Request{})
	if got, ok := errors.AsType[*partition.Refusal](err); !ok || *got != *refusal || !r.Ready() {
		t.Errorf("got %v", err)
	}
}

func TestAWholeMapDoesNotDisturbSettledRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := newOwner(t, rpctest.NewNetwork(), "self", succeedAfter(2*time.Second))
		r, manager := start(t, endpoint)
		manager <- ownedBy("self", 1)
		time.AfterFunc(time.Second, func() { manager <- ownedBy("self", 1) })
		if _, err := r.Execute(t.Context(), write, partition.Request{}); err != nil {
			t.Error(err)
		}
	})
}

func BenchmarkExecute(b *testing.B) {
	const ranges = 10000
	endpoint := rpctest.NewNetwork().Endpoint(b, "self")
	endpoint.Handle(partition.Read, func(call rpc.Call, _ []byte) { call.Give(partition.Confirmation{}.Join(nil)) })
	r, manager := start(b, endpoint)
	routes := make([]partition.Route, ranges)
	for i := range routes {
		routes[i] = partition.Route{Assignment: partition.Assignment{Range: partition.RangeID(i)}, Addr: "self"}
		if i > 0 {
			routes[i].Bounds = keys.Interval{Start: fmt.Appendf(nil, "account/table/depots/%05d", i)}
			routes[i-1].Bounds.End = routes[i].Bounds.Start
		}
	}
	manager <- routes
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if _, err := r.Execute(b.Context(), read, partition.Request{Key: routes[i*7919%ranges].Bounds.Start}); err != nil {
			b.Fatal(err)
		}
	}
}
