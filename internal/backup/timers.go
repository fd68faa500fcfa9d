package backup

import (
	"context"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/calendar"
	"strake/internal/object/catalog"
	"strake/internal/object/site"
	"strake/internal/partition/clustertime"
)

// Rows hold their timers in run time, which differs from one cluster to another. So a manifest says how far
// calendar time was ahead of it, and a restore moves each timer so that it ends at the same calendar time.

// offsets returns the least and the most by which the true time may be ahead of the cluster's run time. They differ
// while the time is in doubt, since either the calendar or the clocks may be right.
func offsets(accounts account.Snapshot) (least, most time.Duration) {
	_, uncertainty := accounts.Present()
	return accounts.Offset() + min(0, uncertainty), accounts.Offset() + max(0, uncertainty)
}

// calendarOffset is the offset for a manifest. Going by the greatest makes timers end late rather than early.
func calendarOffset(accounts account.Snapshot) time.Duration {
	_, most := offsets(accounts)
	return most + accounts.Lead()
}

// chooseShifts allows for the range that is furthest ahead after an outage, so timers end late in the others.
func (r *restore) chooseShifts(ctx context.Context, m *manifest, target origin, present account.Snapshot) error {
	offset, _ := offsets(present)
	r.state.TimerShift = timerShift(m, target, offset+present.Lead())
	r.state.ExtraShifts = extraShifts(m, present, r.state.TimerShift)
	var most time.Duration
	for _, name := range r.targets() {
		err := persist(ctx, func(ctx context.Context) error {
			lead, err := site.Lead(ctx, r.Accounts.Executor, name)
			most = max(most, lead)
			return err
		})
		if err != nil {
			return err
		}
	}
	r.state.TimerShift += most
	return nil
}

// timerShift is how far a restore moves timers, into a cluster whose offset is at least targetOffset. A cluster's own backups
// are in its run time already, however its calendar has stepped since. The calendars of two clusters
// need agree no better than clustertime.Tolerance, so for less than that the rows stay as they are too.
func timerShift(m *manifest, target origin, targetOffset time.Duration) time.Duration {
	shift := m.Offset - targetOffset
	if m.Origin.is(target) || shift.Abs() <= clustertime.Tolerance {
		return 0
	}
	return shift
}

// extraShifts returns what is added to the timerShift of each account whose run time is not that of its cluster, there or here.
func extraShifts(m *manifest, target account.Snapshot, shift time.Duration) map[string]time.Duration {
	extra, links := map[string]time.Duration{}, target.Links()
	for _, a := range m.Accounts {
		switch skew := links[a.Account.Name].Skew.By - a.Skew; {
		case skew == 0:
		case (shift + skew).Abs() <= clustertime.Tolerance:
			extra[a.Account.Name] = -shift
		default:
			extra[a.Account.Name] = skew
		}
	}
	return extra
}

func (r *restore) shiftOf(account string) time.Duration {
	return r.state.TimerShift + r.state.ExtraShifts[account]
}

func (s *accountState) noteTimes(accounts account.Snapshot) {
	s.Skew, s.Account.Offsets = accounts.LinkOf(s.Account.Name).Skew.By, accounts.OffsetsSoFar(s.Account.Name)
}

// noteDatesOfOtherSites follows the snapshots. Rows that have come over a link may be dated ahead of this cluster's time.
func (c Cluster) noteDatesOfOtherSites(ctx context.Context, m *manifest) error {
	_, accounts, err := c.identify(ctx)
	for name := range accounts.Links() {
		if err == nil {
			err = persist(ctx, func(ctx context.Context) error {
				latest, err := site.LatestDate(ctx, c.Accounts.Executor, name)
				m.Ended = max(m.Ended, latest.UnixNano())
				return err
			})
		}
	}
	return err
}

// offsetsOfTables returns the history of each account that has a table among the names. Of a backup from
// before format 8, it assumes the least offset that its cluster is known to have had.
func (m *manifest) offsetsOfTables(names []stagedName) map[string]calendar.Offsets {
	hasTables, offsets := map[string]bool{}, map[string]calendar.Offsets{}
	for _, n := range names {
		hasTables[n.account] = hasTables[n.account] || n.service == catalog.Tables
	}
	for _, state := range m.Accounts {
		switch a := state.Account; {
		case !hasTables[a.Name]:
		case len(a.Offsets) > 0:
			offsets[a.Name] = a.Offsets
		default:
			offsets[a.Name] = calendar.Offsets{{Until: m.Ended - int64(m.Offset), Least: min(m.Offset, account.LeastOffset(a.RowRules))}}
		}
	}
	return offsets
}

// inheritOffsets lets rules tell the age of the entities, whose timestamps are not moved.
func (r *restore) inheritOffsets(ctx context.Context) error {
	shifted := map[string]calendar.Offsets{}
	for name, history := range r.histories {
		shifted[name] = history.Shifted(r.shiftOf(name))
	}
	return persist(ctx, func(ctx context.Context) error { return r.Accounts.InheritOffsets(ctx, shifted) })
}
