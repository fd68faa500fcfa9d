package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/must"
)

func TestARoomGivesBackAllThatItTook(t *testing.T) {
	p := New().NewPool("memory", 1000)
	var r Reservation
	for _, step := range []struct{ grow, shrink, free int64 }{{100, 100, 900}, {200, 150, 850}, {5000, 4000, 700}, {6000, 10, 990}, {20, 0, 1000}} {
		grew := p.Grow(&r, Work{Tenant: "account", Flow: 1, Cost: step.grow})
		if r.Shrink(step.shrink); !grew || r.Bytes() != step.shrink || p.free != step.free {
			t.Fatalf("%+v: grew %t, has %d, and %d are free", step, grew, r.Bytes(), p.free)
		}
	}
	if len(p.tenants)+len(p.flows) > 0 {
		t.Errorf("still held: %v, %v", p.tenants, p.flows)
	}
}

func TestOnlyARoomInUseGrowsBeforeTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New().NewPool("memory", 1000)
		first, second := must.Get(p.AwaitReservation(t.Context(), Work{Cost: 300})), must.Get(p.AwaitReservation(t.Context(), Work{Cost: 250}))
		if p.GrowIfIdle(new(Reservation), Work{Cost: 10}) {
			t.Error("memory that may not be needed was taken from a pool that is half full")
		}
		granted := make(chan Reservation)
		go func() { granted <- must.Get(p.AwaitReservation(t.Context(), Work{Cost: 300})) }()
		synctest.Wait()
		if newcomer, begun := p.Grow(new(Reservation), Work{Cost: 10}), p.Grow(&second, Work{Cost: 260}); newcomer || !begun {
			t.Errorf("a newcomer grew: %t; work that had begun: %t", newcomer, begun)
		}
		first.Shrink(0)
		<-granted
	})
}

func TestNoRoomTakesTheLastOfAPool(t *testing.T) {
	p := New().NewPool("memory", 1000)
	for _, tenant := range []string{"first", "second", "third"} {
		for cost := p.size; cost > 0; cost-- {
			p.Grow(new(Reservation), Work{Tenant: tenant, Cost: cost})
		}
		if p.free == 0 {
			t.Fatalf("the %s tenant left nothing", tenant)
		}
	}
}

func TestARoomGrowsThoughAnotherTenantWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New().NewPool("memory", 1000)
		for range 3 {
			go func() { _, _ = p.AwaitReservation(t.Context(), Work{Tenant: "hog", Cost: 300}) }()
		}
		synctest.Wait()
		if !p.Grow(new(Reservation), Work{Tenant: "victim", Cost: 10}) {
			t.Errorf("it was refused, with %d free", p.free)
		}
	})
}

// A download keeps its room for as long as it lasts, so waiting would not help.
func TestThreeOfTheLargestDownloadsDoNotCrowdOutALighterAccount(t *testing.T) {
	for name, tc := range map[string]struct {
		holders []string
		waiter  string
		cost    int64
		cut     []string
		served  bool
	}{
		"a small answer":               {[]string{"hog", "hog", "other"}, "victim", 10, nil, true},
		"a larger one":                 {[]string{"hog", "hog", "other"}, "victim", 110, []string{"hog"}, true},
		"the largest":                  {[]string{"hog", "hog", "other"}, "victim", 1000, []string{"hog"}, true},
		"three accounts":               {[]string{"a", "b", "c"}, "victim", 110, []string{"c"}, true},
		"one that would be as heavy":   {[]string{"a", "b", "c"}, "victim", 1000, nil, false},
		"one that would take its turn": {[]string{"hog", "hog", "other"}, "other", 1000, nil, false},
		"the heaviest itself":          {[]string{"hog", "hog", "other"}, "hog", 110, nil, false},
		"a stranger":                   {[]string{"hog", "hog", "other"}, Anonymous, 110, nil, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := New().NewPool("memory", 1000)
			ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
			defer cancel()
			var cut []string
			for i, tenant := range tc.holders {
				room := must.Get(p.AwaitReservation(ctx, Work{Tenant: tenant, Group: uint64(i), Cost: p.size}))
				room.MayBeCut(sync.OnceFunc(func() {
					cut = append(cut, tenant)
					time.AfterFunc(time.Second, func() { room.Shrink(0) })
				}))
			}
			var waiters sync.WaitGroup
			for range 5 {
				waiters.Go(func() {
					room, err := p.AwaitReservation(ctx, Work{Tenant: tc.waiter, Group: 9, Cost: tc.cost})
					if room.Shrink(0); (err == nil) != tc.served {
						t.Errorf("%s: got %v", name, err)
					}
				})
			}
			if waiters.Wait(); !slices.Equal(cut, tc.cut) || len(p.cuts) != len(tc.holders)-len(cut) {
				t.Errorf("%s: downloads of %v were cut, and %d still may be", name, cut, len(p.cuts))
			}
		})
	}
}

func TestWhatIsCutDoesNotAllGoToTheHeaviestsOwnQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New().NewPool("memory", 1000)
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		must.Get(p.AwaitReservation(ctx, Work{Tenant: "other", Cost: p.size}))
		for i := range uint64(20) {
			go func() {
				room, _ := p.AwaitReservation(ctx, Work{Tenant: "hog", Group: i, Cost: p.size})
				room.MayBeCut(sync.OnceFunc(func() { go room.Shrink(0) }))
			}()
		}
		synctest.Wait()
		must.Get(p.AwaitReservation(ctx, Work{Tenant: "victim", Cost: 250}))
	})
}

func TestSmallRoomsAreLentOnlyWhileHalfOfThePoolIsFree(t *testing.T) {
	p := New().NewPool("memory", 1600)
	small := func(cost int64) Work { return Work{Tenant: "account", Group: 1, Size: Small, Cost: cost} }
	var first, second, third, large Reservation
	step := func(name string, grew bool, lent, free int64) {
		t.Helper()
		if !grew || p.lent.Load() != lent || p.free != free {
			t.Fatalf("%s: grew %t, with %d lent and %d free; want %d and %d", name, grew, p.lent.Load(), p.free, lent, free)
		}
	}
	step("it is lent", p.Grow(&first, small(60)), 60, 1600)
	first.MayBeCut(func() {})
	step("beyond what is lent", p.Grow(&second, small(60)), 60, 1540)
	first.Shrink(20)
	step("what was lent is counted once it grows", p.Grow(&first, small(400)), 0, 1140)
	step("another tenant", p.Grow(&large, Work{Tenant: "other", Cost: 400}), 0, 740)
	if p.tenants["account"] != 460 {
		t.Errorf("the tenants hold %v", p.tenants)
	}
	step("under pressure", p.Grow(&third, small(10)), 0, 730)
	for _, r := range []*Reservation{&first, &second, &third, &large} {
		r.Shrink(0)
	}
	step("afterwards", p.Grow(&first, small(10)), 10, 1600)
	if first.Shrink(0); p.lent.Load() != 0 || len(p.tenants)+len(p.groups)+len(p.cuts) > 0 {
		t.Errorf("still held: %d lent, %v, %v, %v", p.lent.Load(), p.tenants, p.groups, p.cuts)
	}
}
