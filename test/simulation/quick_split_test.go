//go:build !race

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wire"
)

// smallRows is a load of writes, each of which takes a part of its owner's processor.
type smallRows struct {
	*cluster
	routers []*front
	clients sync.WaitGroup
	written sync.Map // From each write that was confirmed to its key.
}

const smallRowsPerOwner = 3000 // In a second.

// offer begins so many writes a second until ctx ends.
func (l *smallRows) offer(ctx context.Context, perSecond int) {
	const rowBytes, keys = 400, 100_000
	for random := rand.New(rand.NewPCG(uint64(perSecond), 0)); ctx.Err() == nil; time.Sleep(time.Second / time.Duration(perSecond)) {
		f, key := l.routers[random.IntN(len(l.routers))], fmt.Appendf(nil, "flood/%05d", random.IntN(keys))
		o := order{Write: writeID(random.Uint64()), Padding: rowBytes, StallAfter: time.Second / smallRowsPerOwner}
		l.clients.Go(func() {
			if _, err := f.executor.Execute(l.ctx, writeLedger, partition.Request{Key: key, Args: wire.Marshal(o)}); err == nil {
				l.written.Store(o.Write, key)
			}
		})
	}
}

func (l *smallRows) expectEachOnce() {
	l.clients.Wait()
	for write, key := range l.written.Range {
		time.Sleep(time.Second / smallRowsPerOwner)
		l.clients.Go(func() {
			var v view
			reply, err := l.operator.executor.Execute(l.ctx, readLedger, partition.Request{Key: key.([]byte), Args: wire.Marshal(order{})})
			if err == nil {
				err = wire.Unmarshal(reply, &v)
			}
			if found := slices.DeleteFunc(v.Entries, func(e entry) bool { return e.Write != write }); len(found) != 1 {
				l.violation("confirmed writes", "%s has its write %d times (%v)", key, len(found), err)
			}
		})
	}
	l.clients.Wait()
}

// underSurge offers one range three times what its owner's processor carries, on a network like that of a large cluster.
// The surge lasts until story returns, and every write that was confirmed is then read.
func underSurge(t *testing.T, story func(c *cluster, first partition.Range)) {
	const link, commitTime, saturatedHop = 40 << 20, 10 * time.Millisecond, 40 * time.Millisecond
	simulate(t, shape{Racks: 5, NodesPerRack: 3, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		c.narrowLinks(link)
		c.leaders.serialCommits.Store(true)
		c.leaders.diskDelay.Store(int64(commitTime))
		c.network.SetLatency(func(from, to string) time.Duration {
			return time.Millisecond + c.dice.upTo(4*time.Millisecond) + c.latency(from, to)
		})
		load, first := &smallRows{cluster: c, routers: c.newFronts(10)}, c.ranges()[0].Range
		usual, stop := context.WithTimeout(c.ctx, 6*time.Second)
		defer stop()
		if load.offer(usual, smallRowsPerOwner/10); len(c.ranges()) > 1 {
			c.Fatal("the range was split before the surge")
		}

		owner := c.node(first.Owner.ID)
		owner.slowness.Store(int64(saturatedHop))
		surge, stop := context.WithCancel(c.ctx)
		defer stop()
		load.clients.Go(func() { load.offer(surge, 3*smallRowsPerOwner) })
		story(c, first)
		stop()
		owner.slowness.Store(0)
		load.expectEachOnce()
	})
}

// untilRanges returns how long it takes until every range is as wanted.
func (c *cluster) untilRanges(wanted func(partition.RangeStatus) bool) time.Duration {
	began := time.Now()
	for slices.ContainsFunc(c.ranges(), func(r partition.RangeStatus) bool { return !wanted(r) }) {
		if time.Sleep(time.Millisecond); time.Since(began) > maxGap {
			c.Fatalf("the ranges are %+v", c.ranges())
		}
	}
	return time.Since(began)
}

func (c *cluster) untilPartsServe(of partition.Range) time.Duration {
	return c.untilRanges(func(r partition.RangeStatus) bool { return r.ID != of.ID && r.Condition == partition.RangeServing })
}

func TestThePartsOfASurgeServeSoonOverLongRoundTrips(t *testing.T) {
	underSurge(t, func(c *cluster, first partition.Range) {
		took := c.untilPartsServe(first)
		if c.Logf("%d parts served after %v", len(c.ranges()), took); took > 700*time.Millisecond {
			c.Fail()
		}
	})
}

func TestNoWriteIsLostWhileTheLogOfASplitIsShared(t *testing.T) {
	for name, story := range map[string]func(c *cluster, first partition.Range){
		"two holders of the log lose power as it is split": func(c *cluster, first partition.Range) {
			holders := append(c.logReplicas(first), c.node(first.Owner.ID))
			c.untilRanges(func(r partition.RangeStatus) bool { return r.ID != first.ID })
			holders[0].cutPower()
			holders[len(holders)-1].cutPower()
		},
		"every node loses power before the parts have flushed": func(c *cluster, first partition.Range) {
			c.untilPartsServe(first)
			for _, n := range c.nodes {
				n.cutPower()
				n.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			underSurge(t, story)
		})
	}
}
