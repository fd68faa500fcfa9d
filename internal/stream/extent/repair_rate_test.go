package extent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/extent/scheduler"
	"strake/internal/wait"
)

// Six nodes share a link that is three fifths full already, and whose delays are those of a queue with random arrivals.
func TestRepairsThatShareABusyLinkAddLittleToItsDelay(t *testing.T) {
	const nodes, linkRate, usualShare, emptyDelay, length = 6, 200e6, 0.6, 4 * time.Millisecond, 2 * time.Minute
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		rates := slices.Repeat([]repairRate{newRepairRate()}, nodes)
		var slowdown, bytesPerSecond float64 // Their means.
		for now := time.Unix(0, 0); now.Before(time.Unix(0, int64(length))); now = now.Add(repairPingInterval) {
			inPause, total := scheduler.PauseLeft(now) > 0, 0.0
			for _, r := range rates {
				if !inPause {
					total += r.bytesPerSecond
				}
			}
			spare := max(0.01, 1-usualShare-total/linkRate)
			for i := range rates {
				rates[i].observe(time.Duration((random.ExpFloat64()+random.ExpFloat64())/2*float64(emptyDelay)/spare), inPause)
			}
			weight := float64(repairPingInterval) / float64(length)
			slowdown, bytesPerSecond = slowdown+weight*(1-usualShare)/spare, bytesPerSecond+weight*total
		}
		if slowdown > 1.75 || bytesPerSecond < 4*nodes*minRepairRate {
			t.Errorf("seed %d: delays were %.2f times as long, at %.1f MB/s", seed, slowdown, bytesPerSecond/1e6)
		}
	}
}

// Its base came from a nearer source, or the others' repairs have filled the link to their own liking.
func TestARepairWhosePingsAreMostlyLateKeepsAShare(t *testing.T) {
	r := repairRate{bytesPerSecond: firstRepairRate, base: 2 * time.Millisecond}
	for ping := range 4000 {
		r.observe([]time.Duration{2, 4, 2, 4, 4}[ping%5]*time.Millisecond, false)
	}
	if r.bytesPerSecond < 6*minRepairRate || r.bytesPerSecond > pivotRate/3 {
		t.Errorf("the rate settled at %.1f MB/s", r.bytesPerSecond/1e6)
	}
}

func TestARepairOnABusyNodeFitsItsLink(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	for linkRate, leastRate := range map[int]float64{5e6: 2e6, 500e6: 110e6} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			source, target := newRig(t, network, "a", 1), newRig(t, network, "b", 1)
			source.create(stream.Rows, 1)
			stored := source.grow(1, nil, slices.Repeat([]int{chunkBytes}, min(8, linkRate/4e6))...)
			source.seal(1, len(stored))
			target.create(stream.Log, 2)
			network.SetLatency(func(_, _ string) time.Duration { return roundTrip / 2 })
			network.SetBandwidth(source.self.Addr, linkRate)
			var log []byte
			repair := func() {
				log = target.grow(2, log, 1)
				extent := stream.Extent{ID: 1, Kind: stream.Rows, Sealed: true, Length: int64(len(stored)), Replicas: []rpc.Node{source.self}}
				call(target, stream.Copy, stream.CopyRequest{Extent: extent, Class: admission.Repair})
			}
			for began := time.Now(); time.Since(began) < 1800*time.Millisecond; {
				repair()
			}

			var copies float64
			began, repaired := time.Now(), make(chan struct{})
			go func() {
				defer close(repaired)
				for ; copies < 32 && int(copies)*len(stored) < 128<<20; copies++ { // The rate wanders from second to second.
					repair()
				}
			}()
			var worst time.Duration
			for !wait.Closed(repaired) {
				asked := time.Now()
				_, _ = stream.Acknowledged.Call(t.Context(), source.self.Peer(target.endpoint), 1) // A refusal takes as long.
				worst = max(worst, time.Since(asked))
			}
			rate := copies * float64(len(stored)) / time.Since(began).Seconds()
			if rate < leastRate || worst > roundTrip+2*repairPieceTime {
				t.Errorf("a link of %d MB/s: %.1f MB/s, and a small call took %v", linkRate/1e6, rate/1e6, worst)
			}
			time.Sleep(time.Second) // The pings end.
		})
	}
}
