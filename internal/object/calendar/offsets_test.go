package calendar

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAShortHistoryNeverOverstatesAnOffset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var history Offsets
		var truth []time.Duration
		for now := range int64(100) {
			truth = append(truth, time.Duration(10*now+random.Int64N(30)-300*(random.Int64N(50)/49)))
			history = history.EndedAt(time.Unix(0, now)).Join(Offsets{{StillOpen, truth[now]}})
			if len(history) > maxPeriods || history.LeastSince(now) != truth[now] {
				t.Fatalf("%v has become %v", truth, history)
			}
			for since, least := now, truth[now]; since >= 0; since-- {
				least = min(least, truth[since])
				if history.LeastSince(since) > least {
					t.Fatalf("%v has become %v", truth, history)
				}
			}
		}
	}
}
