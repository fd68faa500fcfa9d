package socket

import (
	"math"
	"time"
)

const (
	// The link's rate is measured over spans this long, which hold many packets even on a narrow link.
	rateSpan = 40 * time.Millisecond

	// A lower rate than this is taken to be a sick peer's, and a higher one needs no pacing.
	minPacedRate, maxPacedRate = 1 << 20, 32 << 20

	// After this long bursts go unpaced again, until they have measured the link afresh.
	rateLife = 15 * time.Second

	// Bursts together get totalShare of the link, and one gets at most singleShare, since its receiver has other senders.
	// Beyond maxSharers they get more than the link has shown, so that a rate that was measured too low can rise.
	totalShare, singleShare, maxSharers = 0.8, 0.5, 3

	// While bursts meet no queue, their pace doubles in this time.
	doublingTime = 500 * time.Millisecond
)

// linkSample is what a node's bursts did in one short interval.
type linkSample struct {
	took      time.Duration
	delivered int64
	queued    bool // Every burst's packets waited in a queue.
}

// linkRate finds the rate of a node's link, and the pace for its bursts. It does no I/O and reads no clock.
// A delay never lowers the rate, so jitter cannot starve the bursts.
type linkRate struct {
	bytesPerSecond float64 // Zero unless bursts are paced.
	measuredAt     time.Time
	span           linkSample
	unqueuedFor    time.Duration
}

func (l *linkRate) observe(s linkSample, now time.Time) {
	if l.isKnown() && now.Sub(l.measuredAt) >= rateLife {
		*l = linkRate{}
		return
	}
	l.span = linkSample{l.span.took + s.took, l.span.delivered + s.delivered, s.queued}
	l.unqueuedFor += s.took
	if s.queued {
		l.unqueuedFor = 0
	}
	if l.span.took < rateSpan {
		return
	}
	rate := float64(l.span.delivered) / l.span.took.Seconds()
	if l.isKnown() {
		l.bytesPerSecond = max(l.bytesPerSecond, (3*l.bytesPerSecond+rate)/4) // Acknowledgements may come bunched.
	} else if s.queued && rate >= minPacedRate {
		l.bytesPerSecond, l.measuredAt = rate, now
	}
	l.span = linkSample{}
}

// pause follows the end of the last burst.
func (l *linkRate) pause() { l.span, l.unqueuedFor = linkSample{}, l.unqueuedFor/2 }

func (l *linkRate) isKnown() bool { return l.bytesPerSecond > 0 }

// pace returns the bytes a second for each of so many bursts, or zero for no limit.
func (l *linkRate) pace(bursts int) int {
	rate := l.bytesPerSecond * max(1, math.Exp2(float64(l.unqueuedFor)/float64(doublingTime)-1))
	if !l.isKnown() || rate > maxPacedRate {
		return 0
	}
	return int(rate * min(singleShare, totalShare/float64(min(bursts, maxSharers))))
}
