package admission

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// clients send requests to a node over a limited number of connections, and send again what is refused.
type clients struct {
	node     *node
	refusals Refusals

	mu      sync.Mutex
	idle    int         // Connections.
	due     []time.Time // Of the requests that wait for one.
	refused int
	longest time.Duration // From when a request was due until it was served.
}

func (c *clients) want(requests int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range requests {
		c.due = append(c.due, time.Now())
	}
	for ; c.idle > 0 && len(c.due) > 0; c.idle, c.due = c.idle-1, c.due[1:] {
		c.send(c.due[0])
	}
}

func (c *clients) send(due time.Time) {
	c.node.Submit(Work{Class: Request, Cost: int64(testCost), Flow: rand.Uint64()}, waiterFunc(func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			c.idle, c.longest = c.idle+1, max(c.longest, time.Since(due))
			return
		}
		c.refused++
		go func() {
			c.refusals.Wait("")
			c.send(due)
		}()
	}))
}

// runAt offers that percentage of what the node can do.
func (c *clients) runAt(percent int, length time.Duration) {
	owed := 0
	c.node.run(length, func() {
		owed += percent
		c.want(owed / 100)
		owed %= 100
	})
}

func TestClientsThatCatchUpAreNotRefused(t *testing.T) {
	for _, backlog := range []time.Duration{time.Second / 2, time.Second} {
		for _, connections := range []int{1500, 3000, 100_000} {
			synctest.Test(t, func(t *testing.T) {
				c := &clients{node: newNode(), idle: connections}
				c.want(int(backlog / testCost))
				if c.runAt(70, 8*time.Second); c.refused > 0 || c.longest > backlog+2*round || c.idle < connections-1 {
					t.Errorf("%v of backlog on %d connections: %d were refused, and the longest wait was %v", backlog, connections, c.refused, c.longest)
				}
			})
		}
	}
}

func TestClientsThatNeverCatchUpAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &clients{node: newNode(), idle: 1500}
		if c.runAt(200, catchUpTime+3*shedInterval); c.refused == 0 {
			t.Error("nothing was refused")
		}
		time.Sleep(2 * maxWait) // The refusals that are held go out.
	})
}

func TestABurstOfRefusalsIsHeldBrieflyEvenAfterACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Refusals
		refuseFor := func(length time.Duration) {
			var crowd sync.WaitGroup
			end := time.Now().Add(length)
			for range 3000 {
				crowd.Go(func() {
					for r.Wait(""); time.Now().Before(end); {
						r.Wait("")
					}
				})
			}
			crowd.Wait()
		}
		for _, length := range []time.Duration{0, 3 * firstHold} {
			began := time.Now()
			if refuseFor(length); time.Since(began) > 3*length+firstHold+refusalInterval {
				t.Errorf("the last of %v of refusals was sent after %v", length, time.Since(began))
			}
			refuseFor(2 * maxWait)
			time.Sleep(episodeMemory)
		}
	})
}
