package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/known"
)

func TestTheCollectorLeavesARangeItsLastBlobExtent(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		c.mustWriteWith(1, order{BlobBytes: 1000})
		time.Sleep(time.Second) // The spare is allocated.
		c.killLeader()
		var last stream.ExtentID
		for range 40 { // The first extent ends, and the spare is mostly garbage.
			last = c.mustWriteWith(1, order{BlobBytes: 1 << 20}).lastSpan().Extent
		}
		c.pushOut(1)
		for range 30 {
			time.Sleep(2 * time.Second)
			c.mustWriteWith(1, order{BlobBytes: 1000})
		}
		c.pushOut(1)
		c.elect(0)
		c.await("the garbage goes", 5*time.Minute, func() error {
			if time.Sleep(time.Second); c.exists(last) {
				return fmt.Errorf("extent %d is still there", last)
			}
			return nil
		})
	})
}

func TestARangesFirstBlobIsWrittenWithoutAManager(t *testing.T) {
	var symptom error
	scenario(t, 3, func(c *cluster) {
		c.mustWrite(1)
		c.killLeader()
		var outcomes []func() error
		for ledger := range ledgers {
			outcomes = append(outcomes, later(func() (view, error) { return c.operator.write(c.ctx, ledger, order{BlobBytes: 1000}) }))
		}
		for _, outcome := range outcomes {
			if err := outcome(); rpc.NotApplied(err) {
				symptom = err
			} else if err != nil {
				c.Errorf("a write that had no extent to go to was left in doubt: %v", err)
			}
		}
		c.elect(0)
		c.mustWriteWith(1, order{BlobBytes: 1000})
	})
	known.Bug(t, "no-leader", symptom)
}

// inAll lists the nodes that have a replica of each of the extents.
func inAll(extents []stream.Extent) (shared []string) {
	counts := map[string]int{}
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			if counts[replica.ID]++; counts[replica.ID] == len(extents) {
				shared = append(shared, replica.ID)
			}
		}
	}
	return shared
}

func TestALogGetsBetterSparesOnceRacksAreBack(t *testing.T) {
	for _, racks := range []int{4, 5, 6} {
		for victim := range stream.Replicas - 1 {
			t.Run(fmt.Sprint(racks, " racks, replica ", victim), func(t *testing.T) {
				scenario(t, racks, func(c *cluster) {
					owner := c.owner(0)
					away := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == owner })[stream.Replicas-1:]
					for _, n := range away {
						n.kill()
					}
					time.Sleep(20 * time.Second)
					c.mustWrite(0)
					c.collectFully() // Its checkpoint renews the log's extents.
					for _, n := range away {
						n.start()
					}
					time.Sleep(30 * time.Second)
					logs := must(ask(c, stream.OpenLogs, stream.SetID(c.rangeOf(ledgerKey(0)).ID)))
					if shared := inAll(logs); len(shared) > 0 {
						c.Errorf("every extent of the log is on %v", shared)
					}
					lost := c.logReplicas(c.rangeOf(ledgerKey(0)))[victim]
					c.killLeader()
					lost.cutPower()
					c.mustWrite(0)
					c.mustRead(0)
				})
			})
		}
	}
}

func TestBlobsAreWrittenWithNeitherAManagerNorOneOfFourNodes(t *testing.T) {
	var symptom error
	scenario(t, 4, func(c *cluster) {
		first := c.mustWriteWith(0, order{BlobBytes: 1000}).lastSpan().Extent
		time.Sleep(time.Second) // The spare is allocated.
		owner := c.owner(0)
		shared := inAll(must(ask(c, stream.Locate, []stream.ExtentID{first, first + 1})))
		c.killLeader()
		c.node(slices.DeleteFunc(shared, func(id string) bool { return id == owner.member.ID })[0]).cutPower()
		c.mustWrite(0)
		if _, symptom = c.operator.write(c.ctx, 0, order{BlobBytes: 1000}); symptom != nil && !rpc.NotApplied(symptom) {
			c.Errorf("a write that lost its extents was left in doubt: %v", symptom)
		}
	})
	known.Bug(t, "no-leader", symptom)
}

// A replica takes no appends once its node has restarted. The cluster has been whole for minutes when it loses its leader.
func TestALogReplacesSparesWhoseNodesHaveRestarted(t *testing.T) {
	var symptom error
	scenario(t, 5, func(c *cluster) {
		c.mustWrite(0)
		owner, tail := c.owner(0), c.logReplicas(c.rangeOf(ledgerKey(0)))
		for _, n := range c.nodes {
			if n != owner && !slices.Contains(tail, n) {
				n.kill()
				n.start()
				time.Sleep(time.Minute)
			}
		}
		c.killLeader()
		tail[0].cutPower()
		_, symptom = c.operator.write(c.ctx, 0, order{})
		c.elect(0)
		c.checkService()
	})
	known.Bug(t, "no-leader", symptom)
}
