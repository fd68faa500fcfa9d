package coordinator_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestALongPollSearchesOnlyWhenTheLeaderFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longPoll := rpc.Method{ID: 0x01ff, Name: "long-poll"}
		network := rpctest.NewNetwork()
		leading, standby := network.Endpoint(t, "leading"), network.Endpoint(t, "standby")
		var state coordinatortest.Memory
		coordinator.Announce(leading, state.Begin(t.Context()))
		leading.Handle(longPoll, func(rpc.Call, []byte) {})
		var searches atomic.Int64
		coordinator.AskIfLeading.Serve(standby, func(context.Context, rpc.None) (coordinator.Epoch, error) {
			searches.Add(1)
			return 0, rpc.Errorf(rpc.NotLeader, "standing by")
		})

		const healthyFor = 10 * time.Second
		time.AfterFunc(healthyFor, func() {
			network.Isolate("leading")
			coordinator.Announce(standby, state.Begin(t.Context()))
		})
		began := time.Now()
		leader := coordinator.NewLeader(network.Endpoint(t, "client"), []string{"leading", "standby"})
		_, err := leader.Call(t.Context(), longPoll, nil, nil)
		if n := searches.Load(); n > 1 {
			t.Errorf("%d searches while the leader was well", n)
		}
		if took := time.Since(began) - healthyFor; rpc.CodeOf(err) != rpc.Unknown || took > 2*coordinator.SuspectAfter {
			t.Errorf("%v after the leader fell silent: %v", took, err)
		}
		time.Sleep(time.Minute) // Lets the probes end.
	})
}

func TestASlowLeaderIsAskedOnlyOnceAtATimeWhetherItLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowness = 2 * time.Second
		slow := rpc.Method{ID: 0x01ff, Name: "slow"}
		network := rpctest.NewNetwork()
		leading := network.Endpoint(t, "leading")
		leading.Handle(slow, func(call rpc.Call, _ []byte) { time.AfterFunc(slowness, func() { call.Reply(nil) }) })
		var asked atomic.Int64
		coordinator.AskIfLeading.Serve(leading, func(context.Context, rpc.None) (coordinator.Epoch, error) {
			if asked.Add(1) > 1 {
				time.Sleep(slowness)
			}
			return 1, nil
		})
		_, err := coordinator.NewLeader(network.Endpoint(t, "client"), []string{"leading"}).Call(t.Context(), slow, nil, nil)
		if err != nil || asked.Load() != 2 {
			t.Errorf("the call ended with %v, and the leader was asked %d times", err, asked.Load())
		}
		time.Sleep(time.Minute) // Lets the probes end.
	})
}

type termAt struct {
	coordinator.Term
	epoch coordinator.Epoch
}

func (t termAt) Epoch() coordinator.Epoch { return t.epoch }

// What its process remembers is of the first's history, though the second has the higher epoch.
func TestNoLeaderIsFollowedWhoseRecoveryIsARivalOfTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		leader := coordinator.NewLeader(network.Endpoint(t, "client"), []string{"first", "rival", "later"})
		var state coordinatortest.Memory
		for _, next := range []struct {
			addr, want      string
			recovery, place uint64
		}{{"first", "first", 70, 1 << 30}, {"rival", "first", 70, 1 << 35}, {"later", "later", 71, 0}} {
			coordinator.Announce(network.Endpoint(t, next.addr), termAt{state.Begin(t.Context()), coordinator.Epoch(next.recovery*coordinator.RecoveryStride + next.place)})
			time.Sleep(time.Minute)
			_, _ = coordinator.Incarnation.CallWithin(t.Context(), time.Second, leader, rpc.None{}) // It has it search.
			if time.Sleep(time.Minute); leader.Addr() != next.want {
				t.Errorf("once %s leads, it follows %q", next.addr, leader.Addr())
			}
		}
	})
}
