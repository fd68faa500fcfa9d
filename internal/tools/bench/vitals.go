package bench

import (
	"fmt"
	"sync/atomic"
)

// Vitals say how the generator itself fared, so that its delays are not taken for the servers'.
type Vitals struct {
	Stolen   float64   // The share of its processors' time that a hypervisor took.
	Late     Histogram // How long after their time it began requests. A wait for a free client is not part of that.
	Held     int64     // So many requests had to wait for one.
	InFlight int64     // The most at once.
}

// LateMs is the 99th percentile of Late.
func (v Vitals) LateMs() float64 { return v.Late.quantile(0.99) }

func (v Vitals) String() string {
	return fmt.Sprintf("%.0f%% of its processors' time stolen, requests begun %.2f ms late at p99, at most %d in flight, and %d held at that limit",
		100*v.Stolen, v.LateMs(), v.InFlight, v.Held)
}

// beside combines two generators in the same second. The stolen share is the worse one's.
func (v Vitals) beside(other Vitals) Vitals {
	return Vitals{max(v.Stolen, other.Stolen), Histogram{}.add(v.Late).add(other.Late), v.Held + other.Held, v.InFlight + other.InFlight}
}

// Vitals combines those from one second until another. The stolen share is their mean.
func (s *Stage) Vitals(from, to int) Vitals {
	sum, seconds := Vitals{Late: Histogram{}}, s.span(from, to)
	for _, second := range seconds {
		v := second.Vitals
		sum = Vitals{sum.Stolen + v.Stolen/float64(len(seconds)), sum.Late.add(v.Late), sum.Held + v.Held, max(sum.InFlight, v.InFlight)}
	}
	return sum
}

type liveVitals struct {
	stolen         float64 // Only runner.direct uses it during a stage.
	late           liveHistogram
	held, inFlight atomic.Int64
}

func (l *liveVitals) vitals() Vitals {
	return Vitals{l.stolen, l.late.snapshot(), l.held.Load(), l.inFlight.Load()}
}
