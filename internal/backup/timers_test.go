package backup

import (
	"slices"
	"testing"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/calendar"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/rpc"
	"strake/test/must"
)

func TestTimerShift(t *testing.T) {
	source, other := origin{Incarnation: 1}, origin{Incarnation: 2}
	for name, tc := range map[string]struct {
		target             origin
		targetOffset, want time.Duration
	}{
		"calendars that nearly agree":         {other, time.Hour + time.Second, 0},
		"a target that has lost more time":    {other, 3 * time.Hour, -2 * time.Hour},
		"one that has lost none":              {other, 0, time.Hour},
		"the same cluster, after a step":      {source, 200 * time.Hour, 0},
		"the same cluster, after a step back": {source, -200 * time.Hour, 0},
	} {
		if got := timerShift(&manifest{Origin: source, Offset: time.Hour}, tc.target, tc.targetOffset); got != tc.want {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

func TestARestoreAllowsForAnAccountsSkew(t *testing.T) {
	for name, tc := range map[string]struct{ skew, shift, want time.Duration }{
		"it has none":                 {0, time.Hour, time.Hour},
		"it is behind its cluster":    {-time.Hour, 0, time.Hour},
		"the clusters differ as well": {-time.Hour, time.Minute, time.Hour + time.Minute},
		"the two nearly cancel":       {time.Hour + time.Second, time.Hour, 0},
	} {
		m := &manifest{Accounts: []accountState{{Account: account.Account{Name: "acme"}, Skew: tc.skew}}}
		r := restore{state: restoreState{TimerShift: tc.shift, ExtraShifts: extraShifts(m, account.Snapshot{}, tc.shift)}}
		if got := r.shiftOf("acme"); got != tc.want {
			t.Errorf("%s: timers move by %v, want %v", name, got, tc.want)
		}
	}
}

func TestABackupWithoutAHistoryIsTakenToHaveHadItsLeastKnownOffset(t *testing.T) {
	for ruleOffset, want := range map[time.Duration]time.Duration{time.Hour: 0, -time.Minute: -time.Minute} {
		a := account.Account{Name: "acme", RowRules: []account.RowRule{{Offset: ruleOffset}}}
		m := &manifest{Ended: int64(5 * time.Hour), Offset: time.Hour, Accounts: []accountState{{Account: a}}}
		got := m.offsetsOfTables([]stagedName{{service: catalog.Tables, account: a.Name}})[a.Name]
		if !slices.Equal(got, calendar.Offsets{{Until: int64(4 * time.Hour), Least: want}}) {
			t.Errorf("with a rule at %v, the history is %v", ruleOffset, got)
		}
	}
}

func TestNoRangesLeadShortensARestoredTimer(t *testing.T) {
	store, ctx := objecttest.NewStore(), t.Context()
	store.Lead.Store(int64(time.Minute))
	accounts := must.Get(account.Load(ctx, store, account.Snapshot{}))
	r := new(restore)
	r.Endpoint = new(rpc.Endpoint)
	r.Accounts.Executor, r.names = store, []stagedName{{account: "acme"}}
	offset := calendarOffset(accounts)
	if offset != accounts.Offset()+time.Minute {
		t.Errorf("the manifest's offset is %s, and so not the cluster's", offset)
	}
	must.Succeed(t, r.chooseShifts(ctx, &manifest{Offset: offset}, origin{}, accounts))
	if r.shiftOf("acme") != time.Minute {
		t.Errorf("timers are moved by %s, for a range that is a minute ahead", r.shiftOf("acme"))
	}
}
