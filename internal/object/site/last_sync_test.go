package site

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/object/objecttest"
	"strake/internal/object/replication"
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
	if last := w.syncFor(k, 8); w.state(1) != replication.Secondary || w.rows[0].Now().Sub(last).Abs() > time.Second {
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
		stored := Progress{Term: w.link(1).Site.Term, LastSync: base.TicksOf(w.rows[1].Now())}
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

// datedRange stands for the range of an account's queues. Its clock is behind the calendar, and a write takes a while to commit.
type datedRange struct {
	*objecttest.Store
	random *rand.Rand
	lag    time.Duration

	clock, closed base.Ticks
	running       base.Ticks                         // The date of the write that is yet to commit, if there is one.
	waiting       map[partition.Channel][]datedWrite // The oldest comes first.
	hasEvents     bool
}

type datedWrite struct{ date, stamp base.Ticks }

func (d *datedRange) now() base.Ticks {
	d.clock = max(d.clock+1, base.TicksOf(d.Now().Add(-d.lag)))
	return d.clock
}

// work does a random part of what is due.
func (d *datedRange) work() {
	if d.running != 0 && d.random.IntN(3) == 0 {
		channel := partition.ReplicaChannel
		if d.hasEvents && d.random.IntN(2) == 0 {
			channel = blob.ChangeChannel
		}
		if d.running > d.closed {
			d.waiting[channel] = append(d.waiting[channel], datedWrite{d.running, d.now()})
		}
		d.running = 0
	}
	if d.running == 0 {
		d.running = d.now()
	}
	for _, channel := range []partition.Channel{partition.ReplicaChannel, blob.ChangeChannel} {
		if d.random.IntN(12) == 0 {
			d.waiting[channel] = nil
		}
	}
}

func (d *datedRange) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command != watermarkCommand || string(request.Key) != "acme/queue" {
		return d.Store.Execute(ctx, command, request)
	}
	now := d.now()
	if len(request.Body) > 0 {
		d.closed = now
	}
	delivered := now
	if waiting := d.waiting[partition.Channel(request.Args[len(request.Args)-1])]; len(waiting) > 0 {
		delivered = waiting[0].stamp - 1
	}
	d.work()
	return wire.AppendInt(wire.AppendInt(nil, int64(delivered)), int64(now)), nil
}

func TestNoWriteThatIsDatedBeforeTheLastSyncTimeIsMissing(t *testing.T) {
	for seed := range uint64(12) {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			random := rand.New(rand.NewPCG(seed, 1))
			w.rows[0].Split([]byte("acme/queue"))
			k, queues := w.keeper(0), &datedRange{Store: w.rows[0], random: random, waiting: map[partition.Channel][]datedWrite{}}
			k.Executor = queues
			var highest base.Ticks
			for round := range 150 {
				switch random.IntN(30) {
				case 0:
					step := time.Duration(random.IntN(61)-30) * time.Second
					w.rows[0].StepCalendar(step)
					w.rows[1].StepCalendar(step)
				case 1, 2:
					queues.lag = time.Duration(random.IntN(2)) * 20 * time.Second
				}
				if round == 50 {
					must.Get(w.sites[0].Accounts.SetChangeFeed(ctx, acme, "https://blobs.example", true, 0))
					queues.hasEvents = true
				}
				for range 3 {
					w.rows[0].Advance(time.Second)
					w.rows[1].Advance(time.Second)
					queues.work()
				}
				highest = max(highest, base.TicksOf(w.syncFor(k, 1)))
				for channel, waiting := range queues.waiting {
					if len(waiting) > 0 && waiting[0].date < highest {
						w.Fatalf("seed %d, round %d: the Last Sync Time has passed a write that waits on channel %d", seed, round, channel)
					}
				}
			}
			if behind := w.rows[0].Now().Sub(highest.Time()); behind > 5*time.Minute {
				w.Errorf("seed %d: the Last Sync Time is %s behind", seed, behind)
			}
		})
	}
}
