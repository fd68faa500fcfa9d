package manager

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/format"
	"strake/internal/stream"
)

// addHardDisks gives one to each of those nodes, or to all.
func (c codedCluster) addHardDisks(ids ...string) {
	if len(ids) == 0 {
		ids = slices.Sorted(maps.Keys(c.nodes))
	}
	for i, id := range ids {
		c.kill(id)
		c.nodes[id].hard = disktest.NewMemory(uint64(i))
		c.start(id)
	}
	c.awaitOrder(time.Minute)
}

// classesOf counts the disks of each class on which the start of an extent's payload lies, as a replica or as its first fragment.
func (c codedCluster) classesOf(id stream.ExtentID) (ssd, hard int) {
	start := c.payloads[id][:32]
	for _, s := range c.nodes {
		if s.stop != nil && s.disk.Holds(start) {
			ssd++
		}
		if s.stop != nil && s.hard != nil && s.hard.Holds(start) {
			hard++
		}
	}
	return ssd, hard
}

func (c codedCluster) awaitClasses(id stream.ExtentID, wantSSD, wantHard int) {
	c.Helper()
	c.await(fmt.Sprintf("extent %d on %d SSDs and %d hard disks", id, wantSSD, wantHard), 5*time.Minute, func() bool {
		time.Sleep(time.Second)
		ssd, hard := c.classesOf(id)
		return ssd == wantSSD && hard == wantHard
	})
	if v := c.verify(); !v.Clean() {
		c.Fatalf("verification found %+v", v)
	}
	c.must(c.readAll(c.newReader()))
}

func TestOnlySealedBlobsMoveToHardDisksAndOnlyOnceTheyAreOld(t *testing.T) {
	withCodedCluster(t, 4, 1, func(c codedCluster) {
		c.addHardDisks()
		call(c.leaderState, stream.SetHardAfter, time.Minute)
		blobs, rows, open := c.writeBlobs(usualBlobBytes), c.allocate(stream.Rows), c.allocate(stream.Blobs)
		c.commit(stream.CommitRequest{Seal: []stream.Seal{c.fill(rows, usualBlobBytes)}})
		c.fill(open, usualBlobBytes)
		time.Sleep(50 * time.Second)
		if _, hard := c.classesOf(blobs.ID); hard > 0 {
			t.Error("young blobs have moved")
		}
		c.awaitClasses(blobs.ID, 0, 3)
		if moved := c.locate(blobs.ID); !slices.Equal(moved.Replicas, blobs.Replicas) {
			t.Errorf("they have gone from %v to %v", blobs.Replicas, moved.Replicas)
		}
		c.newTerm()
		time.Sleep(3 * time.Minute)
		if status := c.status(); status.Repair.BytesCopied > 0 || status.HardDisks.HeldBytes != 3*blobs.Length || status.HardDisks.After != time.Minute {
			t.Errorf("a new term has copied %d bytes, and says %+v", status.Repair.BytesCopied, status.HardDisks)
		}
		c.awaitClasses(rows.ID, 3, 0)
		c.awaitClasses(open.ID, 3, 0)
	})
}

func TestNothingMovesToHardDisksBeforeFormat9(t *testing.T) {
	withCodedCluster(t, 3, 1, func(c codedCluster) {
		gate := format.NewGate(format.V8)
		c.endpoint.SetFormat(gate)
		c.addHardDisks()
		id := c.writeBlobs(usualBlobBytes).ID
		if _, err := try(c.leaderState, stream.SetHardAfter, time.Minute); err == nil {
			t.Error("the age was stored")
		}
		call(c.leaderState, stream.Demote, stream.DemoteRequest{Move: []stream.ExtentID{id}})
		time.Sleep(time.Minute)
		c.awaitClasses(id, 3, 0)
		gate.Hear(format.V9)
		c.awaitClasses(id, 0, 3)
	})
}

func TestBlobsLeaveSSDsThatAreHalfFull(t *testing.T) {
	withCodedCluster(t, 3, 1, func(c codedCluster) {
		c.addHardDisks()
		id := c.writeBlobs(4 << 20).ID
		for _, s := range c.nodes {
			s.disk.SetCapacity(s.disk.UsedBytes() * 3 / 2)
		}
		c.awaitClasses(id, 0, 3)
	})
}

func TestOldBlobsGoToTheNodesThatHaveRoomOnHardDisksAndOtherwiseStay(t *testing.T) {
	withCodedCluster(t, 4, 1, func(c codedCluster) {
		e := c.writeBlobs(4 << 20)
		ids := []string{e.Replicas[0].ID, e.Replicas[1].ID}
		for id := range c.nodes {
			if !c.holds(id, e.ID) {
				ids = append(ids, id)
			}
		}
		c.addHardDisks(ids...)
		full := c.nodes[ids[0]].hard
		full.SetCapacity(full.UsedBytes() + 1<<20)
		time.Sleep(5 * time.Second)
		call(c.leaderState, stream.SetHardAfter, 0)
		c.awaitClasses(e.ID, 1, 2)
		if status := c.status(); !status.HardDisks.Full || status.Full {
			t.Errorf("the hard disks are %+v, and the cluster is full: %t", status.HardDisks, status.Full)
		}
		full.SetCapacity(1 << 40)
		c.awaitClasses(e.ID, 0, 3)
	})
}

func TestNewHardDisksAreGivenTheirShareOfOldBlobs(t *testing.T) {
	for name, racks := range map[string]int{"replicas": 4, "fragments": 7} {
		t.Run(name, func(t *testing.T) {
			withCodedCluster(t, racks, 1, func(c codedCluster) {
				ids := slices.Sorted(maps.Keys(c.nodes))
				c.addHardDisks(ids[1:]...)
				call(c.leaderState, stream.SetHardAfter, 0)
				if name == "fragments" {
					c.setErasure(stream.ErasureOn, time.Second)
				}
				const extents, extentBytes = 24, 1 << 20
				for range extents {
					c.writeBlobs(extentBytes)
				}
				time.Sleep(3 * time.Minute)
				status, fresh := c.status(), disktest.NewMemory(uint64(racks))
				all := status.HardDisks.HeldBytes
				if coded := status.Erasure.ReplicatedBytes == 0; coded != (name == "fragments") {
					t.Fatalf("the blobs are %+v", status.Erasure)
				}
				c.kill(ids[0])
				c.nodes[ids[0]].hard = fresh
				c.start(ids[0])
				before := fresh.UsedBytes()
				c.await("its share", 5*time.Minute, func() bool { return fresh.UsedBytes()-before > all/int64(racks)-minDeficitBytes-extentBytes })
				time.Sleep(time.Minute)
				copied := c.status().Repair.BytesCopied
				time.Sleep(3 * time.Minute)
				if status := c.status(); status.Repair.BytesCopied != copied || status.HardDisks.HeldBytes != all {
					t.Errorf("%d more bytes were copied, and the hard disks hold %d of %d", status.Repair.BytesCopied-copied, status.HardDisks.HeldBytes, all)
				}
				if v := c.verify(); !v.Clean() {
					t.Errorf("verification found %+v", v)
				}
				c.must(c.readAll(c.newReader()))
			})
		})
	}
}

func TestOldBlobsAreRepairedOnHardDisksWhileThereAreAny(t *testing.T) {
	withCodedCluster(t, 5, 1, func(c codedCluster) {
		c.addHardDisks()
		e := c.writeBlobs(usualBlobBytes)
		call(c.leaderState, stream.Demote, stream.DemoteRequest{Move: []stream.ExtentID{e.ID}})
		c.awaitClasses(e.ID, 0, 3)
		copied := c.status().Repair.BytesCopied
		call(c.leaderState, stream.Remove, stream.Selection{Node: e.Replicas[0].ID})
		c.await("the removal", time.Minute, func() bool { return !c.holds(e.Replicas[0].ID, e.ID) })
		c.awaitClasses(e.ID, 0, 3)
		if again := c.status().Repair.BytesCopied - copied; again != e.Length {
			t.Errorf("a removal copied %d bytes of an extent of %d", again, e.Length)
		}
		for _, s := range c.nodes { // Their disks die one by one.
			c.kill(s.ID)
			s.hard = nil
			c.start(s.ID)
			c.awaitOrder(time.Minute)
		}
		c.awaitClasses(e.ID, 3, 0)
		if status := c.status().HardDisks; status != nil {
			t.Errorf("with no hard disks, it says %+v", status)
		}
	})
}

func TestCodedBlobsMoveToHardDisksAndStayThereInEitherForm(t *testing.T) {
	withCodedCluster(t, 7, 1, func(c codedCluster) {
		c.addHardDisks()
		e := c.writeCoded()
		call(c.leaderState, stream.SetHardAfter, 0)
		onHardDisks := func() bool {
			status := c.status()
			return status.HardDisks.HeldBytes == status.Erasure.FragmentBytes+3*status.Erasure.ReplicatedBytes && status.Extents.UnderReplicated == 0
		}
		c.await("the fragments to move", time.Minute, onHardDisks)
		c.awaitClasses(e.ID, 0, 1)

		holder := c.nodes[e.Coding.Fragments[0].ID]
		c.kill(holder.ID)
		holder.hard.Restore(disktest.Image{})
		c.start(holder.ID)
		c.awaitClasses(e.ID, 0, 1)
		c.setErasure(stream.ErasureOff, time.Second)
		c.awaitClasses(e.ID, 0, 3)
		c.setErasure(stream.ErasureOn, time.Second)
		c.awaitClasses(e.ID, 0, 1)
		c.await("the fragments to be on record", time.Minute, onHardDisks)
	})
}

func TestOldBlobsAreCodedThoughOneRackOfAllThatTheCodeNeedsHasNoHardDisk(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		c.addHardDisks(slices.Sorted(maps.Keys(c.nodes))[1:]...)
		e := c.writeCoded()
		call(c.leaderState, stream.SetHardAfter, 0)
		c.setErasure(stream.ErasureOff, time.Second)
		c.awaitClasses(e.ID, 0, 3)
		c.setErasure(stream.ErasureOn, time.Second)
		c.await("the replicas to go", time.Minute, func() bool { return c.status().Erasure.ReplicatedBytes == 0 })
		c.must(c.readAll(c.newReader()))
	})
}

// This is TestCodedExtentsOutlastRandomFaults while extents move, and while the hard disks of the unlucky racks fail too.
func TestExtentsOnHardDisksOutlastRandomFaults(t *testing.T) {
	for seed := range *codedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := [][2]int{{6, 1}, {7, 1}, {6, 2}, {10, 1}}[seed%4]
			withCodedCluster(t, shape[0], shape[1], func(c codedCluster) {
				f := codedFaults{codedCluster: c, random: rand.New(rand.NewPCG(seed, 1)), images: map[string][]disktest.Image{}}
				c.addHardDisks()
				for range 5 {
					c.writeBlobs(1 + f.random.IntN(60_000))
				}
				c.awaitOrder(time.Minute)
				call(c.leaderState, stream.SetHardAfter, time.Duration(seed%3)*2*time.Second)
				for range 3 {
					f.round()
				}
			})
		})
	}
}
