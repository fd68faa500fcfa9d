package site

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/wire"
	"strake/test/must"
)

func TestWatermarksAreComparedKeyByKey(t *testing.T) {
	const keys = 6
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (w Watermark, byKey [keys]rangeMark) {
		for key := range byte(keys) {
			if key == 0 || random.IntN(2) == 0 {
				w = append(w, rangeMark{[]byte{key}, base.Ticks(random.IntN(100)), base.Ticks(random.IntN(100))})
			}
			byKey[key] = w[len(w)-1]
		}
		return w, byKey
	}
	for range 1000 {
		w, marks := draw()
		goal, goals := draw()
		var want base.Ticks
		for key := range keys {
			want = max(want, goals[key].latest-marks[key].delivered)
		}
		if got := w.ShortOf(goal); got != want {
			t.Fatalf("%v is %d short of %v, not %d", w, got, goal, want)
		}
	}
}

// unevenRanges has the stamps of the queues' range an hour ahead.
type unevenRanges struct {
	*objecttest.Store
	waiting base.Ticks // The stamp of an entry there, if not zero.
}

func (u *unevenRanges) stamp() base.Ticks { return base.TicksOf(u.Now().Add(time.Hour)) }

func (u *unevenRanges) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command != watermarkCommand || string(request.Key) != "acme/queue" {
		return u.Store.Execute(ctx, command, request)
	}
	delivered := u.stamp()
	if u.waiting != 0 {
		delivered = u.waiting - 1
	}
	return wire.AppendInt(wire.AppendInt(nil, int64(delivered)), int64(u.stamp())), nil
}

// syncFor runs the primary's keeper, and returns the Last Sync Time that it has stored.
func (w *twoSites) syncFor(k *keeper, steps int) time.Time {
	for range steps {
		w.rows[0].Advance(syncInterval)
		w.rows[1].Advance(syncInterval)
		must.Succeed(w, k.step(w.Context()))
	}
	return must.Get(LastSync(w.Context(), w.rows[0], acme, *w.link(0))).Time()
}

func TestARangeThatIsAheadHoldsUpNoSeedAndMisleadsNoLastSyncTime(t *testing.T) {
	w := newTwoSites(t)
	w.rows[0].Split([]byte("acme/queue"))
	must.Succeed(t, w.pair(0).Link(t.Context(), false))
	k, ranges := w.keeper(0), &unevenRanges{Store: w.rows[0]}
	k.Executor = ranges
	if last := w.syncFor(k, 8); w.state(1) != account.Secondary || w.rows[0].Now().Sub(last).Abs() > time.Second {
		t.Fatalf("the other site is %s, as of %s", w.state(1), last)
	}
	written := w.rows[0].Now()
	ranges.waiting = ranges.stamp()
	if last := w.syncFor(k, 2*maxGoals); last.After(written) {
		t.Errorf("the Last Sync Time is %s after a write that waits", last.Sub(written))
	}
	ranges.waiting = 0
	if behind := w.syncFor(k, 1).Sub(w.rows[0].Now()); behind.Abs() > time.Second {
		t.Errorf("the Last Sync Time is off by %s", behind)
	}
}

func TestTheLastSyncTimeGoesOnAndStaysOutOfTheFuture(t *testing.T) {
	for name, steps := range map[string][][2]time.Duration{
		"the primary is a little ahead":  {{10 * time.Second, 0}},
		"the primary's step is undone":   {{time.Hour, 0}, {-time.Hour, 0}},
		"a step at both sites is undone": {{time.Hour, time.Hour}, {-time.Hour, -time.Hour}},
		"the secondary's step is undone": {{0, -time.Hour}, {0, time.Hour}},
	} {
		withLinkedSites(t, func(_ context.Context, w *twoSites) {
			k := w.keeper(0)
			last := w.syncFor(k, 1)
			for _, step := range steps {
				w.rows[0].StepCalendar(step[0])
				w.rows[1].StepCalendar(step[1])
				before := last
				if last = w.syncFor(k, 20); last.After(before) && last.Sub(w.rows[1].Now()) > maxEarly {
					w.Errorf("%s: the Last Sync Time has moved into the future", name)
				}
			}
			if behind := w.rows[1].Now().Sub(last); behind < -maxEarly || behind > 15*time.Second {
				w.Errorf("%s: the Last Sync Time is %s behind", name, behind)
			}
		})
	}
}

func TestALastSyncTimeFromTheFutureIsNotShown(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		stored := Progress{Term: w.link(1).Standing.Term, LastSync: base.TicksOf(w.rows[1].Now())}
		must.Succeed(w, stored.write(ctx, w.rows[1], acme))
		w.rows[1].StepCalendar(-time.Hour)
		for clocksAhead, want := range map[time.Duration]base.Ticks{0: 0, time.Hour: stored.LastSync} {
			w.rows[1].ClockUncertainty.Store(int64(clocksAhead))
			if got := must.Get(LastSync(ctx, w.rows[1], acme, *w.link(1))); got != want {
				w.Errorf("with the clocks %s ahead of the calendar, got %d, want %d", clocksAhead, got, want)
			}
		}
	})
}

func TestALastSyncTimeFromTheFutureStaysVoid(t *testing.T) {
	for name, passAnHour := range map[string]func(*twoSites){
		"with no leader": func(w *twoSites) { w.rows[1].Advance(time.Hour) },
		"with a leader": func(w *twoSites) {
			must.Succeed(w, w.keeper(1).step(w.Context()))
			w.rows[1].Advance(time.Hour)
		},
		"in an outage that is not counted": func(w *twoSites) {
			must.Succeed(w, w.keeper(1).step(w.Context()))
			w.rows[1].StepCalendar(time.Hour)
		},
	} {
		w, ctx := newTwoSites(t), t.Context()
		must.Succeed(t, w.pair(0).Link(ctx, false))
		for _, step := range []time.Duration{-time.Hour, 0} {
			must.Succeed(t, Progress{Term: w.link(1).Standing.Term, LastSync: base.TicksOf(w.rows[1].Now())}.write(ctx, w.rows[1], acme))
			w.rows[1].StepCalendar(step)
			passAnHour(w)
			if shown := must.Get(LastSync(ctx, w.rows[1], acme, *w.link(1))); (shown == 0) != (step < 0) {
				t.Errorf("after a step of %s and an hour %s, the Last Sync Time is %d", step, name, shown)
			}
		}
	}
}

func TestNoLastSyncTimeOutlastsAGapInRunTime(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		isShown := func() bool { return must.Get(LastSync(ctx, w.rows[1], acme, *w.link(1))) != 0 }
		for _, gap := range []int64{7, 3} {
			w.rows[1].Advance(syncInterval)
			must.Succeed(w, Progress{Term: w.link(1).Standing.Term, LastSync: base.TicksOf(w.rows[1].Now())}.write(ctx, w.rows[1], acme))
			must.Succeed(w, w.keeper(1).step(ctx))
			before := isShown()
			w.rows[1].LastGap.Store(gap)
			atOnce := isShown()
			must.Succeed(w, w.keeper(1).step(ctx))
			if !before || atOnce || isShown() {
				w.Errorf("it is shown before gap %d: %t, after it: %t, and once the leader has run: %t", gap, before, atOnce, isShown())
			}
		}
	})
}
