package credit

import "time"

// meter measures a rate over the last one or two meterPeriods, or since it was started.
type meter struct {
	current, previous   int64
	turnedAt, startedAt time.Duration
}

const meterPeriod = 250 * time.Millisecond

func (m *meter) add(n int64, now time.Duration) {
	switch elapsed := now - m.turnedAt; {
	case elapsed >= 2*meterPeriod:
		*m = meter{turnedAt: now}
	case elapsed >= meterPeriod:
		*m = meter{previous: m.current, turnedAt: m.turnedAt + meterPeriod, startedAt: m.startedAt}
	}
	m.current += n
}

func (m *meter) perSecond(now time.Duration) float64 {
	m.add(0, now)
	return float64(m.previous+m.current) / max(now-max(m.turnedAt-meterPeriod, m.startedAt), minReviewInterval).Seconds()
}
