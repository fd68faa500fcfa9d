package collector

import "time"

const (
	// A range rests between collections for restFactor times the cost of its scan. The cost is
	// estimated from rowCost and byteCost, since timing the scan would count any stall.
	restFactor        = 50
	rowCost, byteCost = time.Microsecond, time.Nanosecond

	// It also rests for at least minRest, with two exceptions: it has emptied extents that can now
	// be dropped, or it has since written minChurnBytes of blobs and 1/churnDivisor of what it
	// holds. The second keeps uncollected garbage from growing with the rate of writes.
	minRest       = 10 * time.Second
	minChurnBytes = 8 << 20
	churnDivisor  = 16

	// recheckAfter is how often to look again at extents that others still use, or that were put off.
	recheckAfter = time.Minute
)

// schedule says when the next collection may run.
type schedule struct {
	// The collector rests until restUntil, or only until affordableAt once the
	// range has written hurryAt bytes of blobs in all.
	restUntil, affordableAt time.Time
	hurryAt                 int64

	recheckAt time.Time // When to look again though nothing has been written, or zero.
}

func (s *schedule) rested(now time.Time, blobsWritten int64) bool {
	return !now.Before(s.restUntil) || !now.Before(s.affordableAt) && blobsWritten >= s.hurryAt
}

func (s *schedule) recheckDue(now time.Time) bool {
	return !s.recheckAt.IsZero() && !now.Before(s.recheckAt)
}

// rest starts the rest that follows a collection. One that failed is not hurried.
func (s *schedule) rest(now time.Time, scanCost time.Duration, hurryAt int64, failed bool) {
	rest := restFactor * scanCost
	s.restUntil, s.affordableAt, s.hurryAt = now.Add(max(rest, minRest)), now.Add(rest), hurryAt
	if failed {
		s.affordableAt = s.restUntil
	}
}
