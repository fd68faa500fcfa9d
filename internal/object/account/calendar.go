package account

import (
	"context"
	"slices"
	"time"
)

// This file keeps the histories by which rules tell an entity's age: the cluster's own, and for each account
// that of the rows which it has from a backup or from its other site.

const (
	// calendarRecord names the record that has the cluster's Offsets. No account can have that name.
	calendarRecord = "$calendar"

	// An offset that has moved by less than offsetTolerance has not changed.
	offsetTolerance = 100 * time.Millisecond

	// One leader must have seen a higher offset for so long before the lower one is over. By then every
	// server has heard of it, or has lost its ranges.
	riseTime = 30 * time.Second
)

// clusterOffsets ends with an open period. Until a history has been stored, all that
// is known is that the offset began at zero, and what it was when each rule was set.
func (s Snapshot) clusterOffsets() Offsets {
	if r, stored := s.find(calendarRecord); stored {
		return r.Offsets
	}
	var least time.Duration
	for _, r := range s.records {
		least = min(least, LeastOffset(r.RowRules))
	}
	return Offsets{{stillOpen, least}}
}

// LeastOffset is the least that the cluster of some rules is known to have had.
func LeastOffset(rules []RowRule) (least time.Duration) {
	for _, rule := range rules {
		least = min(least, rule.Offset)
	}
	return least
}

func (s Snapshot) runTimeOf(r record) time.Time { return s.now.Add(r.link().Skew.By) }

// offsetsOf covers all of an account's rows, by its own run time.
func (s Snapshot) offsetsOf(r record) Offsets {
	return s.clusterOffsets().join(Offsets{{stillOpen, s.Offset()}}).Shifted(r.link().Skew.By).join(r.Offsets)
}

// OffsetsSoFar is the history that a backup keeps of an account.
func (s Snapshot) OffsetsSoFar(name string) Offsets {
	r, _ := s.find(name)
	return s.offsetsOf(r).endedAt(s.runTimeOf(r))
}

// InheritOffsets must come before rules can reach the rows of a backup. It takes their history, by account and in that account's run time.
func (g Registry) InheritOffsets(ctx context.Context, histories map[string]Offsets) error {
	known, err := Load(ctx, g.Executor, Snapshot{})
	g = g.ForManyChanges()
	for name, history := range histories {
		if err != nil || known.covers(name, history) {
			continue
		}
		_, err = g.change(ctx, name, func(s Snapshot) (record, error) {
			r, err := g.ownRecord(s, name)
			r.Offsets = r.Offsets.join(history)
			return r, err
		})
	}
	return err
}

// covers reports whether a history adds nothing to an account's.
func (s Snapshot) covers(name string, history Offsets) bool {
	r, _ := s.find(name)
	own := s.offsetsOf(r)
	return !slices.ContainsFunc(history, func(p Period) bool { return p.Least < own.leastSince(p.Until-1)-offsetTolerance })
}

// calendarWatch is what one leader has seen of the cluster's offset.
type calendarWatch struct {
	risenAt time.Time     // Since when it has been above the stored one, or zero.
	least   time.Duration // The least that it has been since then.
}

// review stores a fall of the offset at once, and a rise after riseTime.
func (w *calendarWatch) review(ctx context.Context, g Registry, s Snapshot) error {
	history := s.clusterOffsets()
	if w.risenAt.IsZero() || s.Offset() < w.least {
		w.least = s.Offset()
	}
	switch change := s.Offset() - history[len(history)-1].Least; {
	case change.Abs() <= offsetTolerance:
		w.risenAt = time.Time{}
		return nil
	case change > 0 && w.risenAt.IsZero():
		w.risenAt = time.Now()
		return nil
	case change > 0 && time.Since(w.risenAt) < riseTime:
		return nil
	}
	w.risenAt = time.Time{}
	history = history.endedAt(s.now).join(Offsets{{stillOpen, w.least}})
	return s.store(ctx, g.Executor, record{Name: calendarRecord, Amends: true, Offsets: history}) // A record that amends makes no account.
}

// NoteOffset comes before a step of the calendar. It stores a fall of the offset that the leader has yet to see.
func (g Registry) NoteOffset(ctx context.Context) error {
	s, err := Load(ctx, g.Executor, Snapshot{})
	if err != nil {
		return err
	}
	return new(calendarWatch).review(ctx, g, s)
}
