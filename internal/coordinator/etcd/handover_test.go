package etcd

import (
	"context"
	"testing"
	"time"
)

// The managers never settle here, so the leader must also give up waiting for them.
func TestALeaderThatResignsHoldsItsManagersUntilItsTermHasEnded(t *testing.T) {
	g := startGroup(t, 3)
	type release struct {
		heldFor      time.Duration
		termHasEnded bool
	}
	released := make(chan release, 1)
	g.await("a leader to resign", func() bool {
		leader, old, began := g.leader(), g.term(), time.Now()
		c := g.runs[leader]
		if c.leading() != old {
			return false
		}
		settle := func(ctx context.Context) {
			<-ctx.Done()
			select {
			case released <- release{time.Since(began), old.Context().Err() != nil}:
			default:
			}
		}
		g.settle.Store(&settle)
		return c.resign(t.Context(), old.member, (leader+1)%3, "as for slow links", true)
	})
	select {
	case r := <-released:
		if !r.termHasEnded || r.heldFor < settleTimeout {
			t.Errorf("the managers were let go on: %+v", r)
		}
	case <-time.After(timeout):
		t.Error("the managers were not asked to settle")
	}
}
