package recent

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
)

func TestAnswersAreSharedUntilTheyAreOldOrForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loads atomic.Int64
		c := New(func(context.Context, string) (int64, error) {
			time.Sleep(MaxAge / 10)
			return loads.Add(1), nil
		}, func(string) string { return "account" })
		for i, change := range []func(){func() {}, func() { time.Sleep(MaxAge) }, func() { c.Forget("k") }} {
			change()
			var callers sync.WaitGroup
			for range 10 {
				callers.Go(func() {
					if got, err := c.Get(t.Context(), "k"); got != int64(i+1) || err != nil {
						t.Errorf("round %d: got %d, %v", i, got, err)
					}
				})
			}
			callers.Wait()
		}
	})
}

func TestAFloodOfKeysIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		loads := 0
		c := New(func(context.Context, int) (int, error) { loads++; return 0, nil }, func(int) string { return "account" })
		for key := range seconds * 10_000 {
			time.Sleep(time.Second / 10_000)
			if _, err := c.Get(t.Context(), key); err != nil && rpc.CodeOf(err) != rpc.Busy {
				t.Fatal(err)
			}
		}
		if loads > (seconds+1)*loadsPerSecond || len(c.accounts["account"].entries) > maxEntries {
			t.Errorf("%d loads and %d entries", loads, len(c.accounts["account"].entries))
		}
	})
}

func TestAFloodOfKeysSpendsOnlyItsOwnAccountsLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type key struct {
			account string
			n       int
		}
		c := New(func(context.Context, key) (int, error) { return 0, nil }, func(k key) string { return k.account })
		for n := range 2 * loadsPerSecond {
			if _, err := c.Get(t.Context(), key{"hog", n}); (err == nil) != (n < loadsPerSecond) {
				t.Fatalf("the hog's look-up %d: %v", n, err)
			}
		}
		if _, err := c.Get(t.Context(), key{account: "victim"}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnAnswerFromBeforeASuspensionIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loads := 0
		c := New(func(context.Context, string) (int, error) { loads++; return loads, nil }, func(string) string { return "account" })
		for want := 1; want <= 2; want++ {
			if got, err := c.Get(t.Context(), "k"); got != want || err != nil {
				t.Errorf("got %d, %v", got, err)
			}
			e := c.accounts["account"].entries["k"]
			e.askedByWall = e.askedByWall.Add(-time.Minute)
		}
	})
}
