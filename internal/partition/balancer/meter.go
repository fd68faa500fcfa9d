package balancer

import (
	"math"
	"time"
)

const (
	// smoothing is the time constant of a Meter's average.
	smoothing = 5 * time.Second

	// A report that differs from the average by stepFactor replaces it. One that
	// differs by shiftFactor shortens the time constant to quickSmoothing.
	stepFactor     = 2
	shiftFactor    = 1.3
	quickSmoothing = time.Second

	// surgeTime is how long load may go on rising after a step up.
	// It may well pass again within passingTime.
	surgeTime, passingTime = time.Second, 5 * time.Second

	// guessWorth is how much observation a Meter's first value counts for.
	guessWorth = 250 * time.Millisecond

	// Each of a Meter's peaks covers between one and two of its periods.
	peakPeriod, recentPeakPeriod = 90 * time.Second, 2 * time.Second
)

// Demand is what is asked of a range in a second.
type Demand struct {
	Requests float64
	Load     float64 // Estimated processor seconds.
}

// Plus returns the sum of two demands.
func (d Demand) Plus(other Demand) Demand {
	return Demand{d.Requests + other.Requests, d.Load + other.Load}
}

// Times returns the demand scaled by factor.
func (d Demand) Times(factor float64) Demand { return Demand{d.Requests * factor, d.Load * factor} }

// Reaches reports whether either measure is at least limit's.
func (d Demand) Reaches(limit Demand) bool {
	return d.Requests >= limit.Requests || d.Load >= limit.Load
}

// over returns how many times unit the demand is, by the measure that gives more.
func (d Demand) over(unit Demand) float64 { return max(d.Requests/unit.Requests, d.Load/unit.Load) }

// Meter turns a range's noisy reports into a steady Demand. It averages over
// seconds, so that chance moves nothing, but is quick to follow a change that is
// too large to be chance.
type Meter struct {
	average  Demand
	observed time.Duration // How much the average rests on, up to smoothing.
	passing  time.Duration // What is left of passingTime.

	peak, recentPeak peak
}

// peak is the greatest value in the present period and the one before.
type peak struct {
	latest, earlier float64
	age             time.Duration
}

func (p *peak) observe(value float64, elapsed, period time.Duration) {
	p.age += elapsed
	if p.age >= period {
		*p = peak{earlier: p.latest}
	}
	p.latest = max(p.latest, value)
}

func (p *peak) value() float64 { return max(p.latest, p.earlier) }

// NewMeter starts from a guess, which the first reports soon replace.
func NewMeter(guess Demand) Meter {
	return Meter{average: guess, peak: peak{latest: guess.Requests}, recentPeak: peak{latest: guess.Requests}}
}

// Observe takes a report that came elapsed after the one before.
func (m *Meter) Observe(reported Demand, elapsed time.Duration) {
	m.passing = max(0, m.passing-elapsed)
	if factor := significantFactor(m.average.Requests, reported.Requests); factor > stepFactor {
		if reported.Requests > m.average.Requests {
			m.passing = passingTime
		}
		m.average, m.observed = reported, 0
	} else {
		if factor > shiftFactor {
			m.observed = min(m.observed, quickSmoothing)
		}
		weight := elapsed.Seconds() / (max(m.observed, guessWorth) + elapsed).Seconds()
		m.average = m.average.Times(1 - weight).Plus(reported.Times(weight))
		m.observed = min(m.observed+elapsed, smoothing)
	}
	m.peak.observe(m.average.Requests, elapsed, peakPeriod)
	m.recentPeak.observe(reported.Requests, elapsed, recentPeakPeriod)
}

// Demand returns the present estimate.
func (m *Meter) Demand() Demand { return m.average }

// Surging reports whether the load has just leapt, so that Demand may show only the start of it.
func (m *Meter) Surging() bool { return m.passing > passingTime-surgeTime }

// MayPass reports whether the load has leapt so lately that it may be a brief one.
func (m *Meter) MayPass() bool { return m.passing > 0 }

// Peak returns the most requests a second that Demand has lately shown.
func (m *Meter) Peak() float64 { return m.peak.value() }

// RecentPeak returns the most requests a second that were reported in the last few seconds.
func (m *Meter) RecentPeak() float64 { return m.recentPeak.value() }

// significantFactor returns how many times one rate is the other, or 1 if a
// second's count of independent requests could differ that much by chance.
func significantFactor(a, b float64) float64 {
	const deviations = 6
	low, high := min(a, b), max(a, b)
	if high-low <= deviations*math.Sqrt(high) {
		return 1
	}
	return high / low
}
