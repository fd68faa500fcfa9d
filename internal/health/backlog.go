package health

import (
	"time"

	"strake/internal/wire"
)

// backlog is how long an overloaded process has had to wait for a processor. It is zero for one that
// was not overloaded, whatever else held it up.
type backlog struct {
	// recent covers the last interval or two. It explains slow answers, and must not go on
	// doing so for a node that is paused again and again and was overloaded only once.
	recent time.Duration

	// peak decays slowly. It explains a silence, since long stalls are rare even under overload.
	peak time.Duration
}

// next follows an interval in which the longest wait was worst.
func (b backlog) next(worst time.Duration) backlog {
	const recentDecay = 4
	return backlog{recent: max(b.recent/recentDecay, min(worst, maxPeak)), peak: nextPeak(b.peak, worst)}
}

// with is the longer of the backlogs at the two ends of a call.
func (b backlog) with(other backlog) backlog {
	return backlog{max(b.recent, other.recent), max(b.peak, other.peak)}
}

func (b backlog) appendTo(answer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(answer, uint64(b.recent)), uint64(b.peak))
}

func readBacklog(r *wire.Reader) backlog {
	return backlog{time.Duration(min(r.Uint(), uint64(maxPeak))), time.Duration(min(r.Uint(), uint64(maxPeak)))}
}
