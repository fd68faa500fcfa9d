package credit

import "time"

const (
	// Requests are refused by the rate at which a queue drains only once it has drained for paceSpan, with no pause of
	// maxPacePause. One of many routers may get only two answers a second, and unevenly. A handover or a failover ends the pace.
	paceSpan, maxPacePause = time.Second, 3 * time.Second

	minPaced = 8 // Fewer answers say too little of the rate.
)

// pace says that an owner has served so many requests between two times, and had a queue throughout.
type pace struct {
	served   int
	from, to time.Duration
}

func (p *pace) noteServed(queueing bool, now time.Duration) {
	switch span := p.to - p.from; {
	case !queueing:
		*p = pace{}
		return
	case !p.hasServedWithin(maxPacePause, now):
		p.served, p.from = 0, now
	case span > 4*paceSpan && p.served >= 4*minPaced: // Forget the older half.
		p.served, p.from = (p.served+1)/2, p.from+span/2
	}
	p.served++
	p.to = now
}

func (p *pace) hasServedWithin(span, now time.Duration) bool { return p.served > 0 && now-p.to < span }

func (p *pace) isKnown(now time.Duration) bool {
	return p.to-p.from >= paceSpan && p.served >= minPaced && p.hasServedWithin(maxPacePause, now)
}

// timeToServe needs a pace that is known.
func (p *pace) timeToServe(requests int) time.Duration {
	return (p.to - p.from) / time.Duration(p.served) * time.Duration(requests)
}
