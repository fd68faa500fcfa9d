package admission

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/known"
	"strake/test/must"
)

func TestARoomGivesBackAllThatItTook(t *testing.T) {
	p := New().NewPool("memory", 1000)
	var r Room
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
		first, second := must.Get(p.AwaitRoom(t.Context(), Work{Cost: 300})), must.Get(p.AwaitRoom(t.Context(), Work{Cost: 250}))
		if p.GrowIfIdle(new(Room), Work{Cost: 10}) {
			t.Error("memory that may not be needed was taken from a pool that is half full")
		}
		granted := make(chan Room)
		go func() { granted <- must.Get(p.AwaitRoom(t.Context(), Work{Cost: 300})) }()
		synctest.Wait()
		if newcomer, begun := p.Grow(new(Room), Work{Cost: 10}), p.Grow(&second, Work{Cost: 260}); newcomer || !begun {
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
			p.Grow(new(Room), Work{Tenant: tenant, Cost: cost})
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
			go func() { _, _ = p.AwaitRoom(t.Context(), Work{Tenant: "hog", Cost: 300}) }()
		}
		synctest.Wait()
		if !p.Grow(new(Room), Work{Tenant: "victim", Cost: 10}) {
			t.Errorf("it was refused, with %d free", p.free)
		}
	})
}

// A download keeps its room for as long as it lasts. The one that is turned away would be the lightest in the pool.
func TestThreeOfTheLargestDownloadsDoNotCrowdOutALighterAccount(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		p := New().NewPool("memory", 1000)
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		for _, tenant := range []string{"hog", "hog", "other"} {
			must.Get(p.AwaitRoom(ctx, Work{Tenant: tenant, Cost: p.size}))
		}
		small := must.Get(p.AwaitRoom(ctx, Work{Tenant: "victim", Cost: 10}))
		small.Shrink(0)
		if _, err := p.AwaitRoom(ctx, Work{Tenant: "victim", Cost: 110}); errors.Is(err, ErrOverloaded) {
			symptom = fmt.Errorf("an account that holds nothing waited in vain, while they hold %v: %w", p.tenants, err)
		} else if err != nil {
			t.Error(err)
		}
	})
	known.Bug(t, "memory", symptom)
}
