package withdrawal

import (
	"context"
	"errors"
	"slices"
	"strings"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Before an account's oldest notes are dropped, all its ranges log the highest Rank among those, the horizon. A range keeps a prefix
// of its log. So one that has the horizon has lost no change whose note has gone. One that lacks it has gone back further than the
// notes reach, and all its rules are withdrawn. It then gets the horizon again.

func horizonScope(account string) string { return "$noted/" + account }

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

// predates needs a horizon that was known before the state was read.
func (s rangeState) predates(horizon base.Ticks) bool { return s.least > 0 && s.horizon < horizon }

func (m *Memory) logHorizon(ctx context.Context, account string, horizon base.Ticks) error {
	return catalog.RaiseMinVersion(ctx, m.config.Executor, partition.Guard{Scope: horizonScope(account), Version: uint64(horizon)}, access.AccountKeys(account))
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

// keepHorizon restores an account's horizon, and moves it on if there are too many notes.
func (m *Memory) keepHorizon(ctx context.Context, account string) error {
	notes := m.notesOf(account)
	if err := m.restoreHorizon(ctx, account, horizonOf(notes)); err != nil || len(notes) <= trimAbove {
		return err
	}
	horizon := Note{Term: notes[keptNotes].Term, Rank: notes[keptNotes].Rank}
	err := m.logHorizon(ctx, account, horizon.Rank)
	if err == nil {
		m.store(ctx, account, horizon)
	}
	return err
}

func (m *Memory) restoreHorizon(ctx context.Context, account string, horizon base.Ticks) error {
	for left := access.AccountKeys(account); horizon != 0 && !isOver(left); {
		state, err := readRangeAt(ctx, m.config.Executor, account, left.Start)
		if err != nil {
			return err
		} else if state.predates(horizon) {
			if err := m.mendAll(ctx, account); err != nil {
				return err
			}
			return m.logHorizon(ctx, account, horizon)
		}
		left.Start = state.end
	}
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
