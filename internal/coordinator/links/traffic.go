package links

import (
	"cmp"
	"slices"
	"time"
)

// A leader's own traffic may fill its link, as it would fill any successor's. A link that has narrowed, or whose round trips
// are long, carries less than it did. So while it carries as much, what delays most of its probes is not held against it.
const (
	// Less than this, which is about a thousand answers a second, fills no sound link.
	leastFillingBytes = 100 << 10

	// The usual traffic is the median of the last usualRounds in which the leader's probes were prompt, and of leastUsualRounds at least.
	usualRounds, leastUsualRounds = 60, windowRounds

	asMuch = 0.9
)

// traffic is what a coordinator sends while it leads.
type traffic struct {
	sent   int64     // So far.
	rates  []float64 // Of the window's rounds, in bytes a second.
	prompt []float64 // Likewise, of the rounds that count for the usual traffic.
}

func (t *traffic) endRound(sent int64, own report) {
	if !own.Leading {
		*t = traffic{sent: sent}
		return
	}
	rate := float64(sent-t.sent) / roundInterval.Seconds()
	t.sent, t.rates = sent, slide(t.rates, rate)
	if len(own.Links) > 0 && !own.isMostlyLate() {
		t.prompt = append(t.prompt[max(0, len(t.prompt)+1-usualRounds):], rate)
	}
}

// ownDelay is how long the leader's own traffic may be holding up each of its probes.
func (t *traffic) ownDelay(targets []*target) time.Duration {
	if len(t.prompt) < leastUsualRounds || len(targets) == 0 || median(t.rates[len(t.rates)-lateRounds:]) < max(leastFillingBytes, asMuch*median(t.prompt)) {
		return 0
	}
	delays := make([]time.Duration, len(targets))
	for i, target := range targets {
		delays[i] = slices.Max(target.answers)
	}
	return median(delays)
}

func median[T cmp.Ordered](values []T) T {
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
