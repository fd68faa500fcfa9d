package bench

import (
	"context"
	"sync"
	"time"

	"strake/internal/wait"
)

// A front-end has stalled, or has been cut off, when it has answered nothing for
// silenceLimit while the others answered many requests each. Silence alone would
// not do: they may all be waiting for the same range. And where all are slow, it must
// have been silent for manyWaits times as long as a request takes on average.
const (
	silenceLimit  = 300 * time.Millisecond
	manyAnswers   = 50
	manyWaits     = 8
	watchInterval = 25 * time.Millisecond
)

// silence follows one front-end since it last answered or had nothing to do.
type silence struct {
	since        time.Time
	own, overall int64 // Answers by then.
}

// watchFrontends does what a load balancer's outlier detection would: it gives up
// the attempts at a stalled front-end, so that they are made elsewhere.
func (r *runner) watchFrontends() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var watching sync.WaitGroup
	watching.Go(func() { r.keepReserves(ctx) })
	watching.Go(func() {
		silences := make([]silence, len(r.frontends))
		for len(silences) > 1 && wait.Sleep(ctx, watchInterval) == nil {
			r.abandonStalled(silences, time.Now())
		}
	})
	return func() { cancel(); watching.Wait() }
}

func (r *runner) abandonStalled(silences []silence, now time.Time) {
	var overall, mostInFlight, inFlight int64
	for _, f := range r.frontends {
		n := f.inFlight.Load()
		overall, mostInFlight, inFlight = overall+f.answers.Load(), max(mostInFlight, n), inFlight+n
	}
	enough := max(int64(manyAnswers*len(silences)), manyWaits*(inFlight-mostInFlight))
	for i, f := range r.frontends {
		s, own := silences[i], f.answers.Load()
		if own == s.own && f.inFlight.Load() > 0 && !s.since.IsZero() {
			if now.Sub(s.since) < silenceLimit || overall-s.overall < enough {
				continue
			}
			f.avoid()
			f.close()
		}
		silences[i] = silence{now, own, overall}
	}
}
