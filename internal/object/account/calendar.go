package account

import (
	"context"
	"slices"
	"time"

	"strake/internal/object/calendar"
	"strake/internal/partition"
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
func (s Snapshot) clusterOffsets() calendar.Offsets {
	if r, stored := s.find(calendarRecord); stored {
		return r.Offsets
	}
	var least time.Duration
	for _, r := range s.records {
		least = min(least, LeastOffset(r.RowRules))
	}
	return calendar.Open(least)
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
func (s Snapshot) offsetsOf(r record) calendar.Offsets {
	return s.clusterOffsets().Join(calendar.Open(s.Offset())).Shifted(r.link().Skew.By).Join(r.Offsets)
}

// OffsetsSoFar is the history that a backup keeps of an account.
func (s Snapshot) OffsetsSoFar(name string) calendar.Offsets {
	r, _ := s.find(name)
	return s.offsetsOf(r).EndedAt(s.runTimeOf(r))
}

// InheritOffsets must come before rules can reach the rows of a backup. It takes their history, by account and in that account's run time.
func (g Registry) InheritOffsets(ctx context.Context, histories map[string]calendar.Offsets) error {
	known, err := Load(ctx, g.Executor, Snapshot{})
	g = g.ForManyChanges()
	for name, history := range histories {
		if err != nil || known.covers(name, history) {
			continue
		}
		_, err = g.change(ctx, name, func(s Snapshot) (record, error) {
			r, err := g.ownRecord(s, name)
			r.Offsets = r.Offsets.Join(history)
			return r, err
		})
	}
	return err
}

// covers reports whether a history adds nothing to an account's.
func (s Snapshot) covers(name string, history calendar.Offsets) bool {
	r, _ := s.find(name)
	own := s.offsetsOf(r)
	return !slices.ContainsFunc(history, func(p calendar.Period) bool { return p.Least < own.LeastSince(p.Until-1)-offsetTolerance })
}

// CalendarWatch is what one leader has seen of the cluster's offset.
type CalendarWatch struct {
	risenAt time.Time     // Since when it has been above the stored one, or zero.
	least   time.Duration // The least that it has been since then.
}

// Review stores a fall of the offset at once, and a rise after riseTime.
func (w *CalendarWatch) Review(ctx context.Context, executor partition.Executor, s Snapshot) error {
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
	history = history.EndedAt(s.now).Join(calendar.Open(w.least))
	return s.store(ctx, executor, record{Name: calendarRecord, Amends: true, Offsets: history}) // A record that amends makes no account.
}

// NoteOffset comes before a step of the calendar. It stores a fall of the offset that the leader has yet to see.
func (g Registry) NoteOffset(ctx context.Context) error {
	s, err := Load(ctx, g.Executor, Snapshot{})
	if err != nil {
		return err
	}
	return new(CalendarWatch).Review(ctx, g.Executor, s)
}
