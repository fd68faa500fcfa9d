package manager

import (
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

func TestRepairDelay(t *testing.T) {
	const tebibyte = 1 << 40
	hung, dead := []stream.DiskStatus{{Failure: "silent", Hung: true}}, []stream.DiskStatus{{Failure: "EIO"}}
	for name, tc := range map[string]struct {
		node node
		want time.Duration
	}{
		"a small node":                 {node{sealedBytes: 1 << 20}, repairDelay},
		"a larger one":                 {node{sealedBytes: 100 << 30}, 100 * time.Second},
		"a full server":                {node{sealedBytes: tebibyte}, longestRepairDelay},
		"an announced absence":         {node{announcedAbsence: time.Hour}, time.Hour},
		"a short one shortens nothing": {node{sealedBytes: tebibyte, announcedAbsence: time.Second}, longestRepairDelay},
		"a hung disk":                  {node{sealedBytes: tebibyte, failed: true, disks: hung}, repairDelay},
		"a dead disk":                  {node{sealedBytes: tebibyte, announcedAbsence: time.Hour, failed: true, disks: dead}, 0},
	} {
		if got := tc.node.repairDelay(); got != tc.want {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

func TestAnAnnouncedRebootCopiesNothing(t *testing.T) {
	withCluster(t, 5, 1, func(c *cluster) {
		c.writeMany(20)
		_, err := try(c.leaderState, stream.Drain, stream.Selection{Node: "a1", AwayFor: -time.Second})
		wantCode(c, "a negative time", err, rpc.Invalid)
		call(c.leaderState, stream.Drain, stream.Selection{Node: "a1"})
		call(c.leaderState, stream.Drain, stream.Selection{Node: "a1", AwayFor: 5 * time.Minute})
		c.kill("a1")
		c.newTerm()
		time.Sleep(4 * time.Minute)
		c.start("a1")
		c.awaitOrder(5 * time.Second)
		if copied := c.status().Repair.BytesCopied; copied > 0 {
			c.Errorf("%d bytes were copied", copied)
		}

		c.kill("a1") // The restart has ended the drain.
		c.awaitOrder(repairDelay + 5*time.Second)
	})
}

// The fence that empties a drained node can reach one replica before an append, and the others after it.
func TestADrainThatCrossesAnAppendCopiesNothing(t *testing.T) {
	for name, writerAnswers := range map[string]bool{"the writer seals": true, "the writer has stopped": false} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 4, 1, func(c *cluster) {
				log, _ := c.openLog()
				c.append(log, 2, log.Replicas[:2]...)
				call(c.leaderState, stream.Drain, stream.Selection{Node: "a1", AwayFor: time.Hour})
				c.await("the fence", 2*sealDelay, func() bool { return !c.inventory("c1")[0].Writable })
				time.Sleep(sealDelay / 2)
				if !writerAnswers {
					call(c.leaderState, stream.Undrain, stream.Selection{Node: "a1"})
					c.await("the seal", sealDelay, func() bool { return c.locate(log.ID).Sealed })
					c.wantSealed(log, 3)
					c.awaitOrder(5 * time.Second)
					return
				}
				c.commit(stream.CommitRequest{Seal: []stream.Seal{{Extent: log.ID, Length: 2 * piece}}})
				c.awaitOrder(5 * time.Second)
				if copied := c.status().Repair.BytesCopied; copied > 0 {
					c.Errorf("%d bytes were copied", copied)
				}
			})
		})
	}
}

func TestAnAnnouncedAbsenceEndsAndNeverRisksALastCopy(t *testing.T) {
	withCluster(t, 5, 1, func(c *cluster) {
		endangered, short := c.write(stream.Rows, "a1", "b1", "c1"), c.write(stream.Rows, "a1", "c1", "d1")
		call(c.leaderState, stream.Drain, stream.Selection{Node: "a1", AwayFor: 5 * time.Minute})
		c.kill("a1", "b1")
		c.await("a second copy", livenessLimits.DownAfter+time.Second, func() bool {
			e := c.locate(endangered.ID)
			return on(e, "d1") || on(e, "e1")
		})
		if time.Sleep(4 * time.Minute); !on(c.locate(short.ID), "a1") {
			c.Error("an extent with two copies did not wait")
		}
		c.awaitOrder(time.Minute + 5*time.Second)
	})
}

func TestADeadDiskIsRepairedAtOnce(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		e := c.write(stream.Rows, "a1", "b1", "c1")
		c.nodes["a1"].disk.FailSyncs(true)
		c.allocate(stream.Log, "a1")
		c.await("the failure to be reported", 10*time.Second, func() bool { return c.nodeStatus("a1").Failed })
		c.await("a copy", time.Second, func() bool { return on(c.locate(e.ID), "d1") })
	})
}

func TestRepairLeavesSpaceUntilAbsentNodesAreRemoved(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		e := c.write(stream.Rows, "a1", "b1", "c1")
		const pieces = 400
		large := c.allocate(stream.Blobs, "b1", "c1", "d1")
		for i := range int64(pieces) {
			c.append(large, i, large.Replicas...)
		}
		c.commit(stream.CommitRequest{Seal: []stream.Seal{{Extent: large.ID, Length: pieces * piece}}})
		time.Sleep(time.Minute)
		disk := c.nodes["d1"].disk
		disk.SetCapacity(disk.UsedBytes() * 118 / 100) // Above the reserve, and within the headroom.
		c.kill("a1")
		if time.Sleep(5 * repairDelay); on(c.locate(e.ID), "d1") || c.nodeStatus("d1").Full {
			c.Errorf("repair took space from a node that is nearly full: %+v", c.nodeStatus("d1"))
		}
		call(c.leaderState, stream.Remove, stream.Selection{Node: "a1"})
		c.await("a copy", 5*time.Second, func() bool { return on(c.locate(e.ID), "d1") })
	})
}

func TestALastCopyFillsANodeOnlyIfNoOtherWillDo(t *testing.T) {
	nodes := healthyNodes(5, 1)
	e := &extent{length: 1 << 20, sealed: true, nodes: [stream.Replicas]*node(nodes)}
	nodes[0].condition, nodes[1].condition, nodes[2].condition = sound, away, away
	cramped, spacious := nodes[3], nodes[4]
	cramped.usedBytes, cramped.freeBytes = 1<<40, 1<<40/headroomDivisor
	repairer := newRepairer(&leadership{random: rand.New(rand.NewPCG(1, 0))}, new(metadata), nil)
	for range 100 {
		if plan, _ := repairer.planRepair(e, nodes[3:]); plan.target != spacious {
			t.Fatal("the copy did not go to the node with space")
		}
	}
	if plan, _ := repairer.planRepair(e, nodes[3:4]); plan.target != cramped {
		t.Error("the last copy was left alone, to keep space")
	}
}

func TestANodeThatGoesWhileItsInventoryWaitsIsToldWhatItMissed(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		m, e := c.manager, c.allocate(stream.Blobs)
		c.append(e, 0, e.Replicas...)
		for range maxInventories {
			c.must(m.reconciler.inventorySlots.Acquire(c.Context()))
		}
		m.locked(func() { m.meta.nodesByID["a1"].inventoryAt = m.now })
		time.Sleep(time.Second)
		c.nodes["a1"].mute.Store(true)
		c.awaitUp(2)
		time.Sleep(livenessLimits.DownAfter)
		for range maxInventories {
			m.reconciler.inventorySlots.Release()
		}
		time.Sleep(time.Second)
		c.commit(stream.CommitRequest{Seal: []stream.Seal{{Extent: e.ID, Length: piece}}})
		c.nodes["a1"].mute.Store(false)
		c.await("the seal to reach the node", 10*time.Second, func() bool { return c.inventory("a1")[0].Sealed })
	})
}
