package withdrawal

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Every so often, all an account's ranges log the highest Rank among its notes, as a mark. A range keeps a prefix of its log, so one
// that has a mark has lost no change whose note ranks up to that. Once keptNotes more have been made, those earlier ones are dropped,
// and the mark becomes the horizon. A range that lacks it has gone back further than the notes reach, and all its rules are
// withdrawn. It then gets the horizon again.
//
// A secondary's notes may be ahead of its rows. So it makes no marks, and logs its primary's once the Last Sync Time has passed them.

// markService is that of a note which says that the ranges have logged its Kept.At. The notes that outrank it were made afterwards.
const markService = "$mark"

func (n Note) isMark() bool { return n.Service == markService }

func markScope(account string) string { return "$noted/" + account }

func (m *Memory) notesOf(account string) []Note {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.notes[account]
}

func horizonOf(notes []Note) base.Ticks {
	if last := len(notes) - 1; last >= 0 && notes[last].voidsEarlier() {
		return notes[last].Rank
	}
	return 0
}

func highestMark(notes []Note) base.Ticks {
	highest := horizonOf(notes)
	for _, n := range notes {
		if n.isMark() {
			highest = max(highest, n.Kept.At)
		}
	}
	return highest
}

func needsMark(notes []Note) bool {
	return len(notes) > markEvery && !slices.ContainsFunc(notes[:markEvery], Note.isMark)
}

// nextHorizon is the latest mark that over keptNotes have followed.
func nextHorizon(notes []Note) (_ Note, found bool) {
	later := 0
	for _, n := range notes {
		if !n.isMark() {
			later++
		} else if later > keptNotes && n.Kept.At > horizonOf(notes) {
			return Note{Term: n.Term, Rank: n.Kept.At}, true
		}
	}
	return Note{}, false
}

func needsTending(notes []Note) bool {
	_, found := nextHorizon(notes)
	return found || needsMark(notes)
}

// predates needs a horizon that was known before the state was read.
func (s rangeState) predates(horizon base.Ticks) bool { return s.least > 0 && s.mark < horizon }

func logMark(ctx context.Context, executor partition.Executor, account string, mark base.Ticks) error {
	return catalog.RaiseMinVersion(ctx, executor, partition.Guard{Scope: markScope(account), Version: uint64(mark)}, access.AccountKeys(account))
}

// survey describes the worst of an account's ranges.
func survey(ctx context.Context, executor partition.Executor, account string) (worst rangeState, err error) {
	worst.mark = math.MaxInt64
	for left := access.AccountKeys(account); err == nil && !isOver(left); left.Start = worst.end {
		var state rangeState
		state, err = readRangeAt(ctx, executor, account, left.Start)
		worst = rangeState{least: max(worst.least, state.least), role: max(worst.role, state.role), mark: min(worst.mark, state.mark), end: state.end}
	}
	return worst, err
}

// Follow gives a secondary what its primary has Shared. The rows have all changes up to lastSync, which may be zero, unless a
// range's partition.Tx.LeastVersion is above least.
func Follow(ctx context.Context, executor partition.Executor, account string, shared []Note, lastSync base.Ticks, least uint64) error {
	if len(shared) == 0 {
		return nil
	}
	stored, err := get(ctx, executor, account)
	if err != nil {
		return err
	}
	var taken []Note
	for _, n := range shared {
		switch {
		case n.voidsEarlier() && lastSync > 0:
			n.Rank = min(n.Rank, lastSync)
			taken = append(taken, n)
		case !n.voidsEarlier() && (n.Rank <= lastSync || !n.isMark() && len(stored) < maxNotes): // The others are sent again.
			taken = append(taken, n)
		}
	}
	if mark := highestMark(merge(stored, taken)); mark > highestMark(stored) {
		ranges, err := survey(ctx, executor, account)
		if err == nil && ranges.least > least { // A mark would hide what it has lost.
			taken = slices.DeleteFunc(taken, func(n Note) bool { return n.isMark() || n.voidsEarlier() })
		} else if err == nil {
			err = logMark(ctx, executor, account, mark)
		}
		if err != nil {
			return err
		}
	}
	return Add(ctx, executor, account, taken)
}

// awaitHorizon comes before a change, whose rules would be withdrawn with the rest while their range lacks the horizon.
func (m *Memory) awaitHorizon(ctx context.Context, r Resource) error {
	notes := m.notesOf(r.Account)
	if len(notes) >= maxNotes {
		return m.keepHorizon(ctx, r.Account)
	} else if horizonOf(notes) == 0 {
		return nil
	}
	state, err := r.readRange(ctx, m.config.Executor)
	if err == nil && state.predates(horizonOf(notes)) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.untended[r.Account], err = true, errors.New("a recovery has undone many changes to the account's rules, which are being withdrawn")
	}
	return err
}

// keepHorizon restores an account's horizon and marks, and then moves the horizon on or makes a mark if either is due.
func (m *Memory) keepHorizon(ctx context.Context, account string) error {
	notes := m.notesOf(account)
	ranges, err := survey(ctx, m.config.Executor, account)
	if horizon := horizonOf(notes); err == nil && ranges.predates(horizon) {
		err = m.mendAll(ctx, account)
		if err == nil {
			err = logMark(ctx, m.config.Executor, account, horizon)
		}
	}
	hasLostMark := ranges.mark < highestMark(notes)
	switch {
	case err != nil || !needsTending(notes) && !hasLostMark || !ranges.role.TakesWrites():
		return err
	case len(m.unheard(ranges.least)) > 0: // One of those may know of a later horizon, whose loss a mark would hide.
		return errUnheard
	case hasLostMark:
		if err := logMark(ctx, m.config.Executor, account, highestMark(notes)); err != nil {
			return err
		}
	}
	if horizon, found := nextHorizon(notes); found {
		if err := m.dropUpTo(ctx, account, notes, horizon); err != nil {
			return err
		}
	}
	if !needsMark(notes) {
		return nil
	}
	if err := errors.Join(logMark(ctx, m.config.Executor, account, notes[0].Rank), m.load(ctx)); err != nil {
		return err
	}
	if latest := m.notesOf(account); needsMark(latest) { // Otherwise another front-end has been quicker.
		mark := Note{Service: markService, Name: fmt.Sprint(notes[0].Rank), Kept: access.Kept{At: notes[0].Rank}, Term: notes[0].Term, Rank: latest[0].Rank + 1}
		m.store(ctx, account, mark)
	}
	return nil
}

// dropUpTo first has the rules mended that only those notes could mend.
func (m *Memory) dropUpTo(ctx context.Context, account string, notes []Note, horizon Note) error {
	for _, n := range notes {
		of := Resource{n.Service, account, n.Name}
		m.mu.Lock()
		isUnchecked := m.unchecked[of]
		m.mu.Unlock()
		if isUnchecked && (n.Term < horizon.Term || n.Rank <= horizon.Rank) {
			if err := m.mend(ctx, of); err != nil {
				return err
			}
		}
	}
	m.store(ctx, account, horizon)
	return nil
}

func isOver(left keys.Interval) bool { return len(left.Start) == 0 || left.Empty() }

func (m *Memory) mendAll(ctx context.Context, account string) error {
	for _, service := range []string{catalog.Containers.Name, catalog.Tables.Name, "queue"} {
		for from, more := "", true; more; more = from != "" {
			names, next, err := m.listNames(ctx, service, account, from)
			for i := 0; i < len(names) && err == nil; i++ {
				err = m.mend(ctx, Resource{service, account, strings.ToLower(names[i])})
			}
			if err != nil {
				return err
			}
			from = next
		}
	}
	return nil
}

// listNames returns a page of the resources that may grant something.
func (m *Memory) listNames(ctx context.Context, service, account, from string) (names []string, next string, err error) {
	if of, found := catalogs[service]; found {
		entries, next, err := catalog.New(of, m.config.Executor).List(ctx, account, "", from, checksPerRefresh)
		for _, e := range slices.DeleteFunc(entries, func(e catalog.Entry) bool { return !e.Access.Grants() }) {
			names = append(names, e.Name)
		}
		return names, next, err
	}
	queues, next, err := queue.Client{Executor: m.config.Executor}.List(ctx, account, "", from, checksPerRefresh, false)
	for _, q := range queues {
		names = append(names, q.Name)
	}
	return names, next, err
}
