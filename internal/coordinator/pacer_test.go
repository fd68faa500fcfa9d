package coordinator_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

const heartbeatInterval = 250 * time.Millisecond

// beatFor sends heartbeats for a time, checks that each keeps the last one's promise, and counts them.
func beatFor(t *testing.T, p *coordinator.Pacer, length time.Duration, isCalm, answerIsCalm bool) (beats int) {
	for end := time.Now().Add(length); time.Now().Before(end); beats++ {
		sentAt, rest := time.Now(), p.Promise(isCalm)
		if p.Wait(t.Context(), answerIsCalm); time.Since(sentAt) > heartbeatInterval+rest {
			t.Fatalf("a heartbeat promised a rest of %v, and the next came after %v", rest, time.Since(sentAt))
		}
	}
	return beats
}

func TestHeartbeatsSlowOnlyWhileNothingHappens(t *testing.T) {
	for name, tc := range map[string]struct {
		isCalm, answerIsCalm bool
		want                 int
	}{
		"idle":       {true, true, 10},
		"in use":     {false, true, 40},
		"unanswered": {true, false, 40},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := coordinator.NewPacer(heartbeatInterval, nil)
			beatFor(t, p, 5*time.Second, true, true)
			if beats := beatFor(t, p, 10*time.Second, tc.isCalm, tc.answerIsCalm); beats != tc.want {
				t.Errorf("%s: %d heartbeats in 10 s, want %d", name, beats, tc.want)
			}
		})
	}
}

func TestLoadOrANewLeaderEndsARestAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		var state coordinatortest.Memory
		coordinator.Announce(network.Endpoint(t, "leading"), state.Begin(t.Context()))
		leader := coordinator.NewLeader(network.Endpoint(t, "node"), []string{"leading"})
		p := coordinator.NewPacer(heartbeatInterval, leader)
		findLeader := func() { _, _ = coordinator.AskIfLeading.Call(context.Background(), leader, rpc.None{}) }
		for _, event := range []func(){p.Wake, findLeader} {
			beatFor(t, p, 5*time.Second, true, true)
			time.AfterFunc(10*time.Millisecond, event)
			if beats := beatFor(t, p, time.Second, true, true); beats < 5 {
				t.Errorf("there were only %d heartbeats in the next second", beats)
			}
		}
		time.Sleep(time.Minute) // Lets the probes end.
	})
}

func TestANewTermsOrderMakesAHeartbeatDueOnceItsLeaderIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		var state coordinatortest.Memory
		term := state.Begin(t.Context())
		coordinator.Announce(network.Endpoint(t, "leading"), term)
		leader := coordinator.NewLeader(network.Endpoint(t, "node"), []string{"leading"})
		p, began := coordinator.NewPacer(heartbeatInterval, leader), time.Now()
		p.Promise(false)
		go p.Greet(t.Context(), term.Epoch())
		if p.Wait(t.Context(), false); time.Since(began) >= heartbeatInterval || leader.Addr() != "leading" {
			t.Errorf("a heartbeat was due after %v, and would go to %q", time.Since(began), leader.Addr())
		}
		time.Sleep(time.Minute) // Lets the probes end.
	})
}
