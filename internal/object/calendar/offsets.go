// Package calendar has the history of a cluster's calendar, by which a rule tells an entity's age.
package calendar

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Offsets is a history of how far timestamps have been ahead of run time. An entity has only a timestamp,
// so this tells how old it is at least. Both fields rise from each period to the next.
type Offsets []Period

// Period says that no timestamp was less than Least ahead of run time, from the end of the one before until a run time.
type Period struct {
	Until int64         `cbor:"Until"` // In Unix nanoseconds, or StillOpen.
	Least time.Duration `cbor:"Least"`
}

// StillOpen is the end of a period that has none yet.
const StillOpen = math.MaxInt64

// Beyond maxPeriods, those that differ least are joined. Rows then go later by that difference.
const maxPeriods = 16

// Open is a history of one period, which has not ended.
func Open(least time.Duration) Offsets { return Offsets{{StillOpen, least}} }

// LeastSince returns the least offset after a run time. It is the greatest Duration if all the periods had ended by then.
func (o Offsets) LeastSince(run int64) time.Duration {
	for _, p := range o {
		if p.Until > run {
			return p.Least
		}
	}
	return math.MaxInt64
}

// Join returns the history of the timestamps of both.
func (o Offsets) Join(other Offsets) (joined Offsets) {
	latestFirst := func(a, b Period) int { return cmp.Or(cmp.Compare(b.Until, a.Until), cmp.Compare(a.Least, b.Least)) }
	for _, p := range slices.SortedFunc(slices.Values(slices.Concat(o, other)), latestFirst) {
		if len(joined) == 0 || p.Least < joined[0].Least {
			joined = slices.Insert(joined, 0, p)
		}
	}
	for len(joined) > maxPeriods {
		nearest := 1
		for i := 2; i < len(joined); i++ {
			// An open period is spared, or it would keep the lower offset for good.
			if joined[i].Until != StillOpen && joined[i].Least-joined[i-1].Least < joined[nearest].Least-joined[nearest-1].Least {
				nearest = i
			}
		}
		joined[nearest-1].Until = joined[nearest].Until
		joined = slices.Delete(joined, nearest, nearest+1)
	}
	return joined
}

// EndedAt returns the history with its open period ended.
func (o Offsets) EndedAt(run time.Time) Offsets {
	if last := len(o) - 1; last >= 0 && o[last].Until == StillOpen {
		return o[:last].Join(Offsets{{run.UnixNano(), o[last].Least}})
	}
	return o
}

// Shifted returns the same history by a run time that is so much later.
func (o Offsets) Shifted(by time.Duration) Offsets {
	shifted := slices.Clone(o)
	for i, p := range o {
		shifted[i].Least -= by
		if p.Until != StillOpen {
			shifted[i].Until += int64(by)
		}
	}
	return shifted
}
