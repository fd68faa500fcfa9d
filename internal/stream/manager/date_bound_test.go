package manager

import (
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const someDate = base.Ticks(1000 * base.TicksPerSecond)

func (c *cluster) wantDateBound(least base.Ticks) {
	c.Helper()
	if got := call(c.leaderState, stream.RecallDateBound, stream.RecallDateBoundRequest{}); got < least || got.Time().Sub(least.Time()) > dateBoundLead {
		c.Errorf("the date bound is %d, and was raised to %d", got, least)
	}
}

func TestOneDiskKeepsTheDateBoundForTheNextLeader(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		c.wantDateBound(0)
		call(c.leaderState, stream.RaiseDateBound, someDate)
		c.newTerm()
		call(c.leaderState, stream.RaiseDateBound, someDate/2)
		for _, id := range []string{"a1", "b1", "c1"} {
			c.restartWith(id, disktest.Image{})
		}
		c.nodes["d1"].disk.Crash()
		c.restartWith("d1", c.nodes["d1"].disk.Snapshot())
		c.newTerm()
		c.wantDateBound(someDate)
	})
}

// The linker asks for the same bound in each of its rounds, for as long as the second site is away.
func TestDisksThatAreReplacedInTurnKeepTheDateBound(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		call(c.leaderState, stream.RaiseDateBound, someDate)
		for _, id := range []string{"a1", "b1", "c1", "d1"} {
			c.restartWith(id, disktest.Image{})
			time.Sleep(3 * time.Second)
			call(c.leaderState, stream.RaiseDateBound, someDate)
		}
		c.newTerm()
		c.wantDateBound(someDate)
	})
}

func TestTheDateBoundIsStoredInThreeRacksAndWaitsForNoOther(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		c.network.Isolate("a1")
		began := time.Now()
		call(c.leaderState, stream.RaiseDateBound, someDate)
		c.wantDateBound(someDate)
		if took := time.Since(began); took > 3*dateBoundGrace {
			c.Errorf("a silent node has cost %s", took)
		}
		c.network.Isolate("b1")
		_, err := try(c.leaderState, stream.RaiseDateBound, 2*someDate)
		wantCode(c, "a raise with two racks", err, rpc.Unavailable)
	})
}
