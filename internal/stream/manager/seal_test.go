package manager

import (
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
)

// openLog has two acknowledged pieces on a1, b1 and c1. It also returns a1's
// disk as it was after the first.
func (c *cluster) openLog() (stream.Extent, disktest.Image) {
	log := c.allocate(stream.Log, "a1", "b1", "c1")
	c.append(log, 0, log.Replicas...)
	old := c.nodes["a1"].disk.Snapshot()
	c.append(log, 1, log.Replicas...)
	return log, old
}

func (c *cluster) wantSealed(e stream.Extent, pieces int64) {
	c.Helper()
	if got := c.locate(e.ID); !got.Sealed || got.Length != pieces*piece {
		c.Fatalf("got %+v, want it sealed at %d", got, pieces*piece)
	}
}

func TestATakeoverFencesLogsAndSpares(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, _ := c.openLog()
		c.append(log, 2, log.Replicas[0])
		spare, table := c.allocate(stream.Log), c.allocate(stream.Rows)
		state := c.takeOver()
		c.wantSealed(log, 2)
		c.wantSealed(spare, 0)
		if len(state.Extents) != 2 || state.Extents[0].Unconfirmed {
			c.Errorf("the set holds %+v; %d was an unfinished table", state.Extents, table.ID)
		}
		wantCode(c, "appending to the log", c.tryAppend(log, 2, log.Replicas[1]), rpc.Fenced)
		wantCode(c, "appending to the spare", c.tryAppend(spare, 0, spare.Replicas[0]), rpc.Fenced)
		call(c.leaderState, stream.Acquire, c.owner)
		c.awaitOrder(time.Second)
	})
}

// The second takeover finds the log sealed by the first, and fences nothing.
func TestNoTakeoverEndsWhileTheOldOwnersStampsStand(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, _ := c.openLog()
		var before, after stamps.Proof
		for _, replica := range log.Replicas {
			before = before.With(c.stampOf(replica))
		}
		began, first := time.Now(), inBackground(c, stream.Acquire, c.nextOwner())
		c.takeOver()
		took := time.Since(began)
		for _, replica := range log.Replicas {
			after = after.With(c.stampOf(replica))
		}
		if before == after || took >= 100*time.Millisecond {
			c.Errorf("the takeover took %v, and left the stamps as they were: %t", took, before == after)
		}
		if code := rpc.CodeOf(first()); code != rpc.OK && code != rpc.Fenced {
			c.Errorf("the first takeover gave code %d", code)
		}
	})
}

func TestAnOvertakenTakeoverIsFenced(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, _ := c.openLog()
		for _, replica := range log.Replicas {
			c.network.Cut(replica.Addr, coordinatorAddr)
		}
		first := inBackground(c, stream.Acquire, c.nextOwner())
		time.AfterFunc(100*time.Millisecond, c.network.Heal)
		c.takeOver()
		wantCode(c, "the overtaken takeover", first(), rpc.Fenced)
	})
}

func (c *cluster) stampOf(node rpc.Node) stamps.Stamp {
	body, err := c.client.Peer(node.Addr).Call(c.Context(), stream.ReadStamp, nil, nil)
	c.must(err)
	return stamps.Parse(body)
}

// deposeWithoutSealing leaves the latest owner's takeover where one that cannot yet choose its lengths does.
func (c *cluster) deposeWithoutSealing() {
	_, err := c.manager.depose(c.Context(), c.owner)
	c.must(err)
}

func TestATakeoverDoesNotWaitForAStalledReplica(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		log, _ := c.openLog()
		c.append(log, 2, log.Replicas[1:]...)
		c.network.Isolate("a1")
		began := time.Now()
		state := c.takeOver()
		if took := time.Since(began); took > 2*secondGrace || !state.Extents[0].Unconfirmed {
			c.Errorf("took %v to get %+v", took, state.Extents[0])
		}
		c.wantSealed(log, 3)
		c.network.Heal()
		c.await("the short replica's repair", 5*time.Second, func() bool { return c.status().Repair.BytesCopied > 0 })
		c.awaitOrder(5 * time.Second)
	})
}

func TestAnOldDiskNeverLowersASeal(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, old := c.openLog()
		c.kill("b1", "c1")
		c.restartWith("a1", old)
		_, err := try(c.leaderState, stream.Acquire, c.nextOwner())
		wantCode(c, "with only the old disk", err, rpc.Unavailable)
		time.Sleep(time.Minute)
		c.start("b1")
		time.Sleep(100 * time.Millisecond) // The manager may just have dialled it in vain, and rests after that.
		call(c.leaderState, stream.Acquire, c.owner)
		c.wantSealed(log, 2)
		c.start("c1")
		c.awaitOrder(10 * time.Second)
	})
}

func TestAMissingReplicaIsNotAnEmptyOne(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, _ := c.openLog()
		c.restartWith("a1", disktest.Image{})
		c.restartWith("b1", disktest.Image{})
		c.network.Isolate("c1")
		_, err := try(c.leaderState, stream.Acquire, c.nextOwner())
		wantCode(c, "with only empty disks", err, rpc.Unavailable)
		c.network.Heal()
		c.awaitUp(3)
		call(c.leaderState, stream.Acquire, c.owner)
		c.wantSealed(log, 2)
		c.awaitOrder(10 * time.Second)
	})
}

func TestASealInterruptedByANewTermIsChosenOnce(t *testing.T) {
	for name, interruptAfter := range map[string]time.Duration{"while fencing": 0, "before the nodes are told": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, 1, func(c *cluster) {
				log, _ := c.openLog()
				c.append(log, 2, log.Replicas[1:]...)
				c.network.Cut("a1", coordinatorAddr)
				takeover := inBackground(c, stream.Acquire, c.nextOwner())
				time.Sleep(interruptAfter)
				c.newTerm()
				want := int64(2)
				if takeover() == nil {
					want = 3 // An owner has been told so, and a1's answer comes too late.
				}
				c.network.Heal()
				call(c.leaderState, stream.Acquire, c.owner)
				c.wantSealed(log, want)
				time.Sleep(2 * time.Second)
				c.awaitOrder(5 * time.Second)
			})
		})
	}
}

func TestTheManagerClosesWhatAnIdleWriterCannotUse(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"a node dies":     func(c *cluster) { c.kill("a1") },
		"a node restarts": func(c *cluster) { c.kill("a1"); c.start("a1") },
		"a disk is lost":  func(c *cluster) { c.restartWith("a1", disktest.Image{}) },
		"a node drains":   func(c *cluster) { call(c.leaderState, stream.Drain, stream.Selection{Node: "a1"}) },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 4, 1, func(c *cluster) {
				log, _ := c.openLog()
				healthy := c.allocate(stream.Log, "b1", "c1", "d1")
				fault(c)
				c.await("the seal", 6*time.Second, func() bool { return c.locate(log.ID).Sealed })
				c.commit(stream.CommitRequest{Seal: []stream.Seal{{Extent: log.ID, Length: piece}}})
				c.wantSealed(log, 2)
				c.awaitOrder(2 * repairDelay)
				c.append(healthy, 0, healthy.Replicas...)
			})
		})
	}
}

// Two racks lose power and the third is then lost for good, which the promises cover.
// The node still answers a fence, as one does that loses only its large packets, and sooner than the third replica.
func TestNoSealKeepsATailThatOnlyAnAilingNodeHas(t *testing.T) {
	for name, tc := range map[string]struct{ ailingFor, thirdHeld, allowed time.Duration }{
		"the third is distant":          {},
		"the third is very late":        {ailingFor: livenessLimits.SuspectAfter + 2*tickInterval, thirdHeld: uncertainGrace / 2},
		"the third misses the takeover": {thirdHeld: 2 * uncertainGrace, allowed: 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 4, 1, func(c *cluster) {
				log, _ := c.openLog()
				c.append(log, 2, c.nodes["a1"].Node)
				for _, other := range []string{"b1", "c1", "d1"} {
					c.network.Cut(other, "a1")
				}
				c.network.SetLatency(func(from, _ string) time.Duration {
					return map[string]time.Duration{"c1": 20 * time.Millisecond}[from]
				})
				c.nodes["a1"].mute.Store(true)
				time.Sleep(tc.ailingFor)
				c.network.Hold(tc.thirdHeld, func(_, to string) bool { return to == "c1" })
				c.takeOver()
				time.Sleep(tc.allowed)
				if length := c.locate(log.ID).Length; length != 2*piece {
					c.Errorf("the log ends at %d, and only %d can be read", length, 2*piece)
				}
			})
		})
	}
}

// The holder's link is so narrow that no copy ends, and yet nothing is held against it.
func TestALoneTailIsGivenUpThoughItsHolderSeemsSound(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		log, _ := c.openLog()
		c.append(log, 2, c.nodes["a1"].Node)
		for _, other := range []string{"b1", "c1", "d1"} {
			c.network.Cut(other, "a1")
		}
		c.network.SetLatency(func(from, _ string) time.Duration {
			return map[string]time.Duration{"c1": 2 * secondGrace}[from]
		})
		c.takeOver()
		if length := c.locate(log.ID).Length; length != 3*piece {
			c.Fatalf("the takeover has sealed the log at %d", length)
		}
		c.await("the truncation", 2*sealDelay, func() bool { return c.locate(log.ID).Length == 2*piece })
	})
}

func TestACopyThatOutlastsATruncationDoesNotCount(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, _ := c.openLog()
		c.append(log, 2, c.nodes["a1"].Node)
		c.network.Block(rpctest.Filter{From: "a1", To: rpctest.Anywhere, OverBytes: int(piece)})
		c.nodes["a1"].mute.Store(true)
		c.network.Hold(2*uncertainGrace, func(_, to string) bool { return to == "c1" })
		c.takeOver()
		c.await("the truncation", 7*time.Second, func() bool { return c.locate(log.ID).Length == 2*piece })
		time.Sleep(time.Second) // The nodes hear of it.
		c.manager.locked(func() {
			if c.manager.repairer.copyTarget(c.manager.meta.extents[log.ID]) == nil {
				c.Error("no copy is in flight")
			}
		})
		c.network.Heal()
		time.Sleep(time.Minute)
		for _, id := range []string{"b1", "c1"} {
			held, err := stream.Inventory.Call(c.Context(), c.client.Peer(id), 0)
			c.must(err)
			for _, r := range held {
				if r.Extent == log.ID && r.Length != 2*piece {
					c.Errorf("%s has %+v", id, r)
				}
			}
		}
	})
}

func TestNoSealRestsOnATailThatCannotBeCopied(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		log, _ := c.openLog()
		c.kill("b1", "c1")
		c.append(log, 2, c.nodes["a1"].Node)
		time.Sleep(time.Minute)
		c.restartWith("a1", disktest.Image{})
		c.start("b1", "c1")
		c.awaitUp(3)
		c.takeOver()
		c.wantSealed(log, 2)
		c.awaitOrder(10 * time.Second)
	})
}
