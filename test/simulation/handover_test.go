package simulation

import (
	"sync"
	"testing"
	"time"
)

// commitsAwaited makes each commit take far longer than all else, and returns the most that any ledger's writes have waited for.
func (c *cluster) commitsAwaited(during func()) int {
	const commitTime = 700 * time.Millisecond
	c.leaders.serialCommits.Store(true)
	c.leaders.diskDelay.Store(int64(commitTime))
	defer c.leaders.diskDelay.Store(0)
	var mu sync.Mutex
	var longest time.Duration
	var writers sync.WaitGroup
	for ledger := range ledgers {
		writers.Go(func() {
			gap := c.longestGapOf(ledger, 25*commitTime)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, gap)
		})
	}
	began := time.Now()
	during()
	if took := time.Since(began); took > 20*commitTime {
		c.Errorf("the change took %v, and so outlasted the writes", took)
	}
	writers.Wait()
	c.Logf("a gap of %v", longest)
	return int((longest + commitTime/4) / commitTime)
}

func TestAStoppedRangeWaitsForAtMostTwoCommits(t *testing.T) {
	split := func(c *cluster) { c.reshape("split", ledgerKey(1), "") }
	gather := func(c *cluster) {
		for ledger := 1; ledger < ledgers; ledger++ {
			c.reshape("split", ledgerKey(ledger), "")
		}
		for ledger := 1; ledger < ledgers; ledger++ {
			c.reshape("move", ledgerKey(ledger), c.owner(0).addr)
		}
	}
	for name, tc := range map[string]struct{ before, change func(*cluster) }{
		"a split":                 {func(*cluster) {}, split},
		"a merge":                 {split, func(c *cluster) { c.reshape("merge", ledgerKey(0), "") }},
		"a move":                  {split, func(c *cluster) { c.reshape("move", ledgerKey(0), c.another(0).addr) }},
		"many ranges' owner dies": {gather, func(c *cluster) { c.owner(0).kill() }},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				tc.before(c)
				time.Sleep(time.Second) // The new owners get their spare logs.
				if commits := c.commitsAwaited(func() { tc.change(c) }); commits > 2 {
					c.Errorf("writes waited for %d commits", commits)
				}
			})
		})
	}
}

func TestAMovedRangeStopsForNoCommit(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		if commits := c.commitsAwaited(func() { c.reshape("move", ledgerKey(0), c.another(0).addr) }); commits > 0 {
			c.Errorf("writes waited for %d commits", commits)
		}
	})
}
