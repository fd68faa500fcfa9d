package manager_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/rpc"
)

func (s *server) listRanges(context.Context, coordinator.Epoch) (held []partition.Assignment, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.listsRanges {
		return nil, rpc.Errorf(rpc.Unavailable, "no list")
	}
	for assignment, h := range s.held {
		if h.state != partition.Closing {
			held = append(held, assignment)
		}
	}
	return held, nil
}

func TestAChangeWaitsWhileItsLeaderTriesToResign(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		c.must(c.move("k", "s0"))
		resigning, resume := context.WithCancel(c.ctx)
		defer resume()
		c.services[0].Settle(resigning)
		before := c.assignments()
		go c.move("k", "s1")
		time.Sleep(2 * time.Second)
		if gap := c.gap("k"); gap > stepTime || !slices.Equal(before, c.assignments()) {
			c.t.Errorf("a write took %v, and the assignments went from %v to %v", gap, before, c.assignments())
		}
		resume()
		c.eventually(10*stepTime, "the move has been made", func() bool { return c.rangeAt("k").Owner.ID == "s1" })
	})
}

func TestANewLeaderReopensWhatIsUnlistedThoughAnotherOwnerIsSilent(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		c.must(c.split("", "b", "c"))
		c.must(c.move("a", "s0"))
		c.must(c.move("b", "s0"))
		c.must(c.move("c", "s1"))
		stopped, served := c.rangeAt("a"), c.rangeAt("b")
		c.with(func() {
			c.listsRanges = true
			c.servers["s0"].held[stopped.Assignment()].state = partition.Closing
			c.endTerm()
		})
		c.network.Cut("s1", coordinators[1])
		c.newTerm()
		if gap := c.gap("a"); gap > partition.HeartbeatInterval+5*stepTime { // These servers do not hasten their heartbeats.
			c.t.Errorf("the gap was %v", gap)
		}
		time.Sleep(10 * time.Second)
		if a, b := c.rangeAt("a"), c.rangeAt("b"); a.Owner.ID != "s0" || a.Epoch != stopped.Epoch+1 || b.Epoch != served.Epoch {
			c.t.Errorf("the ranges went from %v and %v to %v and %v", stopped.Range, served.Range, a.Range, b.Range)
		}
	})
}
