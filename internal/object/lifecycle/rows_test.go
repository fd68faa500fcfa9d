package lifecycle

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/table"
	"strake/internal/object/table/filter"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

const trackedRows = 2500

// tracking is a table with a rule of an hour, in two ranges, beside one that has no rule.
type tracking struct {
	*testing.T
	store *objecttest.Store
	g     account.Registry
}

// settleCalendar has an earlier leader see the offset that the store begins with for long enough.
func settleCalendar(t *testing.T, store *objecttest.Store) {
	var earlierLeader account.CalendarWatch
	for range 2 {
		time.Sleep(time.Minute)
		must.Succeed(t, earlierLeader.Review(t.Context(), store, must.Get(account.Load(t.Context(), store, account.Snapshot{}))))
	}
}

func withTracking(t *testing.T, test func(tracking)) {
	synctest.Test(t, func(t *testing.T) {
		store, g := newRegistry()
		k := tracking{t, store, g}
		settleCalendar(t, store)
		must.Get(g.Create(t.Context(), "acme"))
		for _, name := range []string{"Tracking", "Tracking2"} {
			must.Get(catalog.New(catalog.Tables, store).Create(t.Context(), "acme", catalog.Entry{Name: name}))
		}
		for i := range trackedRows {
			k.write("Tracking", i)
		}
		k.write("Tracking2", 0)
		store.Split(must.Get(table.Locate(t.Context(), store, "acme", "Tracking", "5")))
		expect(t, k.setRule(g, time.Hour), "")
		test(k)
		if k.count("Tracking2") != 1 {
			t.Error("the rule has reached another table")
		}
	})
}

func (k tracking) table(name string) table.Table {
	return table.At(must.Get(catalog.New(catalog.Tables, k.store).Resolve(k.Context(), "acme", name)))
}

func (k tracking) write(name string, i int) {
	must.Get(k.table(name).Write(k.Context(), fmt.Append(nil, i/250), table.Change{Action: table.Replace, Condition: table.Always, RowKey: fmt.Append(nil, i)}))
}

func (k tracking) setRule(g account.Registry, age time.Duration) error {
	_, err := g.SetRowRule(k.Context(), "acme", "tracking", age)
	return err
}

func (k tracking) count(name string) (n int) {
	for from, more := []byte(nil), true; more; more = from != nil {
		page := must.Get(k.table(name).Query(k.Context(), table.Query{Filter: must.Get(filter.Parse(nil)), Within: keys.Interval{Start: from}, Limit: table.MaxPageEntities}))
		n, from = n+len(page.Entities), page.Next
	}
	return n
}

func (k tracking) startLeader() {
	go Runner{Executor: k.store, Log: slog.New(slog.DiscardHandler)}.Run(k.Context())
}

func (k tracking) expectAfter(d time.Duration, rows int) {
	k.Helper()
	k.store.Advance(d)
	time.Sleep(time.Minute)
	if left := k.count("Tracking"); left != rows {
		k.Fatalf("%d rows are left, want %d", left, rows)
	}
}

func TestARowGoesAnHourAfterItsLastChange(t *testing.T) {
	withTracking(t, func(k tracking) {
		k.startLeader()
		k.expectAfter(55*time.Minute, trackedRows)
		k.write("Tracking", 7)
		k.expectAfter(12*time.Minute, 1)
		k.expectAfter(time.Hour, 0)
	})
}

func TestAStepOfTheCalendarExpiresNoRow(t *testing.T) {
	withTracking(t, func(k tracking) {
		k.store.StepCalendar(account.MaxKeep)
		k.startLeader()
		k.expectAfter(50*time.Minute, trackedRows)
		k.expectAfter(20*time.Minute, 0)
	})
}

func TestAStalledLeaderDeletesNoRowByWhatHasBeenChanged(t *testing.T) {
	for name, tc := range map[string]struct {
		change func(tracking)
		left   int
	}{
		"the rule is removed":  {func(k tracking) { expect(k.T, k.setRule(k.g, 0), "") }, trackedRows},
		"its age is raised":    {func(k tracking) { expect(k.T, k.setRule(k.g, account.MaxKeep), "") }, trackedRows},
		"two rows are written": {func(k tracking) { k.write("Tracking", 0); k.write("Tracking", 11) }, 2},
		"a removal fails halfway and is repeated": {func(k tracking) {
			halfway := k.g
			halfway.Executor = failing{k.store, "catalog.evict"}
			expect(k.T, k.setRule(halfway, 0), "may not be in force")
			expect(k.T, k.setRule(k.g, 0), "no rule")
		}, trackedRows},
	} {
		t.Run(name, func(t *testing.T) {
			withTracking(t, func(k tracking) {
				k.store.Advance(2 * time.Hour)
				stalled, woken := make(chan struct{}), make(chan struct{})
				stall := sync.OnceFunc(func() { close(stalled) })
				k.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
					if command.Name == "table.delete" {
						stall()
						<-woken
					}
					return run()
				}
				k.startLeader()
				<-stalled
				func() { defer close(woken); tc.change(k) }()
				k.expectAfter(0, tc.left)
			})
		})
	}
}
