package maintenance

import (
	"context"
	"slices"
	"sync"
)

// urgentRuns is the number from which a range's compaction goes ahead of others, well before its writes would stall.
const urgentRuns = MaxRuns / 2

// compactionSlots lets a few of a server's ranges compact at once. They take turns in order of arrival, but
// a range with urgentRuns goes first, and the others give way to it between their steps, since a compaction can take minutes.
type compactionSlots struct {
	mu      sync.Mutex
	taken   int
	waiting []*compactionTurn
}

// compactionTurn is one compaction's request for a slot.
type compactionTurn struct {
	slots   *compactionSlots
	runs    func() int // Of its range, now.
	granted chan struct{}
}

// with calls work while holding a slot. Work calls giveWay between its steps, and ends if that fails.
func (s *compactionSlots) with(ctx context.Context, runs func() int, work func(giveWay func(context.Context) error) error) error {
	t := &compactionTurn{slots: s, runs: runs, granted: make(chan struct{}, 1)}
	s.mu.Lock()
	if s.taken < MaxCompactions {
		s.taken++
		t.granted <- struct{}{}
	} else {
		s.waiting = append(s.waiting, t)
	}
	s.mu.Unlock()
	defer t.end()
	if err := t.await(ctx); err != nil {
		return err
	}
	return work(t.giveWay)
}

func (t *compactionTurn) await(ctx context.Context) error {
	select {
	case <-t.granted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *compactionTurn) giveWay(ctx context.Context) error {
	s := t.slots
	s.mu.Lock()
	next, runs := s.next()
	if runs < urgentRuns || runs <= t.runs() {
		s.mu.Unlock()
		return nil
	}
	s.grant(next)
	s.waiting = slices.Insert(s.waiting, 0, t)
	s.mu.Unlock()
	return t.await(ctx)
}

// end leaves the queue, or else passes the slot on.
func (t *compactionTurn) end() {
	s := t.slots
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.waiting, t); i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
	} else if len(s.waiting) == 0 {
		s.taken--
	} else {
		next, _ := s.next()
		s.grant(next)
	}
}

// next returns the place of the waiting range with most runs, and its runs, if it has urgentRuns. Otherwise it returns zeros, for the first.
func (s *compactionSlots) next() (place, mostRuns int) {
	for i, t := range s.waiting {
		if runs := t.runs(); runs >= urgentRuns && runs > mostRuns {
			place, mostRuns = i, runs
		}
	}
	return place, mostRuns
}

func (s *compactionSlots) grant(place int) {
	s.waiting[place].granted <- struct{}{}
	s.waiting = slices.Delete(s.waiting, place, place+1)
}
