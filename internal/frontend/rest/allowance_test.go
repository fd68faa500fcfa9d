package rest

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestOneAccountCannotTakeAllTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAllowance(100)
		ctx, cancel := context.WithCancel(t.Context())
		press := func(account string) {
			for range 100 {
				go a.acquire(ctx, account, 2)
			}
			synctest.Wait()
		}
		press("first")
		press("second")
		if err := a.acquire(ctx, "modest", 2); err != nil || a.held["first"] != 74 {
			t.Fatalf("got %v, with %v held", err, a.held)
		}
		for range 30 { // Transfers end, and those that wait take their place.
			a.release("first", 2)
			a.release("second", 2)
		}
		if first, second := a.held["first"], a.held["second"]; max(first-second, second-first) > 2*2 { // Each is within a claim of the mean.
			t.Errorf("two accounts that press alike hold %v", a.held)
		}
		cancel()
		synctest.Wait()
		if len(a.waiting) > 0 {
			t.Errorf("%d claims still wait", len(a.waiting))
		}
	})
}
