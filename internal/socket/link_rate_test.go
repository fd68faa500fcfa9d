package socket

import (
	"math/rand/v2"
	"testing"
	"time"
)

// modelLink carries so many endless bursts at the pace that its linkRate gives them.
type modelLink struct {
	linkRate
	now time.Time
}

// carry returns the mean rate, and the part of the time for which the bursts were sent faster than the link carries.
func (m *modelLink) carry(bursts int, capacity float64, span time.Duration, jitters func() bool) (rate, overfull float64) {
	const step = 10 * time.Millisecond
	steps := float64(span / step)
	for range span / step {
		offered := float64(bursts * m.pace(bursts))
		full := offered == 0 || offered > capacity
		if full {
			offered, overfull = capacity, overfull+1/steps
		}
		m.now, rate = m.now.Add(step), rate+offered/steps
		m.observe(linkSample{step, int64(offered * step.Seconds()), full || jitters()}, m.now)
	}
	return rate, overfull
}

func never() bool { return false }

func TestBurstsLeaveRoomOnANarrowLink(t *testing.T) {
	for bursts := 1; bursts <= maxSharers; bursts++ {
		for _, capacity := range []float64{2e6, 5e6, 12e6} {
			rate, overfull := new(modelLink).carry(bursts, capacity, time.Minute, never)
			if rate < capacity/2 || overfull > 0.05 {
				t.Errorf("%d bursts got %.0f of %.0f bytes a second, and filled the queue for %.2f of the time", bursts, rate, capacity, overfull)
			}
		}
	}
}

func TestAFastLinkIsNotPacedForASlowPeerOrForJitter(t *testing.T) {
	const fast = 1e9
	random := rand.New(rand.NewPCG(1, 1))
	if rate, _ := new(modelLink).carry(2, fast, time.Minute, func() bool { return random.IntN(2) == 0 }); rate < 0.999*fast {
		t.Errorf("with jitter, bursts got %.0f bytes a second", rate)
	}
	for _, peerRate := range []float64{1e5, 2e6} {
		var link modelLink
		link.carry(1, peerRate, time.Second, never)
		link.carry(2, fast, 3*time.Second, never)
		if pace := link.pace(2); pace != 0 {
			t.Errorf("3 s after a peer took %.0f bytes a second, the pace is %d", peerRate, pace)
		}
	}
}

func TestJitterDoesNotLowerThePace(t *testing.T) {
	const capacity = 5e6
	if rate, _ := new(modelLink).carry(2, capacity, time.Minute, func() bool { return true }); rate < 0.75*capacity {
		t.Errorf("bursts got %.0f bytes a second", rate)
	}
}
