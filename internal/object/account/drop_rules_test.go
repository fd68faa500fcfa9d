package account

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/test/must"
)

// stalling lets some commands pass, and holds the rest back until it is resumed.
type stalling struct {
	partition.Executor
	left    atomic.Int64
	resumed chan struct{}
}

func (s *stalling) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if s.left.Add(-1) < 0 {
		<-s.resumed
	}
	return s.Executor.Execute(ctx, command, request)
}

func (c *lossy) setRulesAgain() {
	ctx := c.Context()
	must.Get(catalog.New(catalog.Containers, c.rows).SetAccess(ctx, "acme", "live", access.Rules{Public: access.PublicBlobs}))
	must.Get(catalog.New(catalog.Tables, c.rows).SetAccess(ctx, "acme", "Rows", policy))
	must.Succeed(c, queue.Client{Executor: c.rows}.SetAccess(ctx, queue.Name{Account: "acme", Queue: "jobs"}, policy))
}

func TestAStalledRenewalLeavesAnOpenAccountAlone(t *testing.T) {
	const unheard = "rules are set before their range hears that it is kept"
	for name, open := range map[string]func(*lossy, Decision){
		"another renews it": func(c *lossy, _ Decision) {
			must.Succeed(c, c.Reopen(c.Context(), "acme", Renew))
			c.setRulesAgain()
		},
		"another keeps it": func(c *lossy, _ Decision) { must.Succeed(c, c.Reopen(c.Context(), "acme", Keep)) },
		"the leader keeps all": func(c *lossy, d Decision) {
			must.Succeed(c, review(c.Context(), new(Snapshot), c.Registry, d, nil, func([]string) {}))
		},
		unheard: func(c *lossy, d Decision) {
			must.Succeed(c, c.CarryOut(c.Context(), d))
			c.setRulesAgain()
		},
	} {
		for steps, stalled := int64(0), true; stalled; steps++ {
			synctest.Test(t, func(t *testing.T) {
				c := newLossy(t, format.Newest)
				d, first, executor := c.lose(Keep), c.Registry, &stalling{Executor: c.rows, resumed: make(chan struct{})}
				first.Executor = executor
				executor.left.Store(steps)
				ended := make(chan error, 1)
				go func() { ended <- first.Reopen(t.Context(), "acme", Renew) }()
				synctest.Wait()
				stalled = len(ended) == 0
				open(c, d)
				state := func() string {
					a, _ := c.snapshot().Find("acme", nil)
					kinds := slices.DeleteFunc(c.left(), func(kind string) bool { return kind == "deleted" && name == unheard }) // Its rules are from before the loss.
					return fmt.Sprintf("%q and the keys %x", slices.Sorted(slices.Values(kinds)), fingerprintOf(a.Keys))
				}
				before := state()
				close(executor.resumed)
				if err := <-ended; err != nil || state() != before {
					t.Errorf("%s after %d commands: the account had %s, and has %s: %v", name, steps, before, state(), err)
				}
			})
		}
	}
}
