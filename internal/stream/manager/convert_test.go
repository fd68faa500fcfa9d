package manager

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func TestBlobExtentsAreCodedAndComeBack(t *testing.T) {
	for racks, code := range map[int]stream.Code{6: stream.Code3Plus3, 10: stream.Code6Plus3, 20: stream.Code12Plus4} {
		t.Run(fmt.Sprint(racks, " racks"), func(t *testing.T) {
			withCodedCluster(t, racks, 1, func(c codedCluster) {
				c.writeBlobs(1)
				c.writeBlobs(4 << 20)
				e := c.writeCoded()
				in := map[string]bool{}
				for _, holder := range e.Coding.Fragments {
					in[holder.Rack] = true
				}
				status := c.status()
				if e.Coding.Code != code || len(in) != code.Width() || len(e.Replicas) > 0 || status.Erasure.CodedBytes != status.Extents.Bytes {
					c.Fatalf("got %+v with %+v, and %+v", e, e.Coding, status.Erasure)
				}
				c.checkMemory()
				reader := c.newReader()
				c.must(c.readAll(reader))

				c.setErasure(stream.ErasureOff, time.Second)
				c.await("the fragments to go", time.Minute, func() bool { return c.status().Erasure.FragmentBytes == 0 })
				c.awaitOrder(time.Minute)
				c.must(c.readAll(reader))
			})
		})
	}
}

func TestOnlySettledBlobExtentsAreCoded(t *testing.T) {
	withCodedCluster(t, 7, 1, func(c codedCluster) {
		if policy := c.status().Erasure.Policy; policy.Mode != stream.ErasureAuto {
			c.Fatalf("a new cluster has %+v", policy)
		}
		time.Sleep(5 * time.Second)
		call(c.leaderState, stream.SetErasure, stream.ErasurePolicy{Mode: stream.ErasureAuto, After: 5 * time.Second, MinBytes: piece, Overlap: 5 * time.Second})
		open := c.allocate(stream.Blobs)
		c.fill(open, usualBlobBytes)
		spared := []stream.Extent{open, c.write(stream.Rows), c.write(stream.Log), c.writeBlobs(10)}
		id := c.writeBlobs(usualBlobBytes).ID
		for _, want := range []struct {
			coded    bool
			replicas int64
		}{{false, 3}, {true, 3}, {true, 0}} {
			if time.Sleep(4 * time.Second); (c.locate(id).Coding != nil) != want.coded || c.holders(id) != want.replicas {
				c.Fatalf("want %+v, and got %+v on %d nodes", want, c.locate(id), c.holders(id))
			}
		}
		for _, e := range spared {
			if c.locate(e.ID).Coding != nil {
				c.Errorf("%+v was coded", e)
			}
		}
	})
}

func TestTooFewRacksAreRefused(t *testing.T) {
	withCodedCluster(t, 5, 2, func(c codedCluster) {
		_, err := try(c.leaderState, stream.SetErasure, stream.NewErasurePolicy(stream.ErasureOn, 0))
		if rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), "at least 6 racks, and the cluster has 5") {
			c.Errorf("got %v", err)
		}
	})
}

// A cluster that was founded at format 6 has sets, and no record of a policy.
func TestAnUpgradedClusterWaitsToBeTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newLeaderState(t)
		t.Cleanup(func() { o.client.Close(); o.endpoint.Close(); time.Sleep(time.Minute) })
		o.service.config.NoMirror = true
		term := o.store.Begin(t.Context())
		founded := &set{id: firstSet}
		term.Submit(founded.op(), founded.rootsOp(), founded.linksOp())
		o.must(term.Sync(t.Context()))
		if o.newTerm(); o.status().Erasure.Policy != (stream.ErasurePolicy{}) {
			t.Errorf("it has recorded %+v", o.status().Erasure.Policy)
		}
	})
}

func TestNoReplicaGoesWhileAnEncoderIsFaulty(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		id := c.writeBlobs(usualBlobBytes).ID
		c.nodes["d1"].faulty.Store(true)
		c.setErasure(stream.ErasureOn, 0)
		for range 100 {
			if time.Sleep(200 * time.Millisecond); c.locate(id).Coding != nil || c.holders(id) != stream.Replicas {
				c.Fatalf("wrong fragments count: %+v", c.locate(id))
			}
		}
		if c.status().Erasure.FailedProofs == 0 {
			c.Error("no failed proof is reported")
		}
		c.nodes["d1"].faulty.Store(false)
		c.awaitCoded(2 * time.Minute)
	})
}

func TestADamagedReplicaOnlyDelaysCoding(t *testing.T) {
	withCodedCluster(t, 7, 1, func(c codedCluster) {
		e := c.writeBlobs(usualBlobBytes)
		for from := 0; from < usualBlobBytes; from += stream.BlockPayloadBytes {
			c.nodes[e.Replicas[0].ID].disk.Replace(c.payloads[e.ID][from:][:20], make([]byte, 20))
		}
		c.setErasure(stream.ErasureOn, 0)
		c.awaitCoded(20 * time.Second) // That is before the first scrub.
	})
}

func TestNoReplicaGoesUnlessEveryFragmentIsSecure(t *testing.T) {
	for name, fault := range map[string]func(c codedCluster, holder string){
		"its node is down": func(c codedCluster, holder string) { c.kill(holder) },
		"a new leader has not heard from its node": func(c codedCluster, holder string) {
			c.kill(holder)
			c.newTerm()
			c.setErasure(stream.ErasureOn, 0)
		},
		"it is lost, and cannot be made again": func(c codedCluster, holder string) {
			c.nodes[holder].faulty.Store(true)
			c.restartWith(holder, disktest.Image{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCodedCluster(t, 6, 1, func(c codedCluster) {
				e := c.allocate(stream.Blobs, "a1", "b1", "c1")
				c.commit(stream.CommitRequest{Seal: []stream.Seal{c.fill(e, usualBlobBytes)}})
				c.setErasure(stream.ErasureOn, 5*time.Second)
				c.await("the proof", time.Minute, func() bool { return c.locate(e.ID).Coding != nil })
				fault(c, "f1")
				if time.Sleep(30 * time.Second); len(c.locate(e.ID).Replicas) == 0 || !c.holds("a1", e.ID) || !c.holds("b1", e.ID) || !c.holds("c1", e.ID) {
					c.Fatalf("replicas were given up: %+v", c.locate(e.ID))
				}
				c.nodes["f1"].faulty.Store(false)
				c.kill("f1")
				c.start("f1")
				c.awaitCoded(2 * time.Minute)
			})
		})
	}
}

func TestNoReplicaGoesBeforeTheMirrorKnowsOfTheFragments(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		id := c.writeBlobs(usualBlobBytes).ID
		c.setErasure(stream.ErasureOn, 5*time.Second)
		c.await("the proof", time.Minute, func() bool { return c.locate(id).Coding != nil })
		free := c.jamMirror()
		if time.Sleep(30 * time.Second); c.holders(id) != stream.Replicas {
			c.Errorf("%d replicas are left", c.holders(id))
		}
		free()
		c.awaitCoded(2 * time.Minute)
	})
}

func TestAConversionOutlastsItsLeaderAtEveryStep(t *testing.T) {
	for name, interrupt := range map[string]func(c codedCluster, recoverFrom func()){
		"a new leader":      func(c codedCluster, _ func()) { c.newTerm() },
		"a rebuild":         func(c codedCluster, _ func()) { c.rebuild() },
		"a forced recovery": func(_ codedCluster, recoverFrom func()) { recoverFrom() },
	} {
		for step, reached := range map[string]func(c codedCluster, e stream.Extent) bool{
			"building": func(c codedCluster, _ stream.Extent) bool { return c.status().Erasure.Converting > 0 },
			"built":    func(c codedCluster, e stream.Extent) bool { return c.countFragments(e.ID) == 6 },
			"proved":   func(_ codedCluster, e stream.Extent) bool { return e.Coding != nil },
			"dropped":  func(_ codedCluster, e stream.Extent) bool { return len(e.Replicas) == 0 },
			"deleted":  func(c codedCluster, e stream.Extent) bool { return c.holders(e.ID) == 0 },
		} {
			t.Run(name+", "+step, func(t *testing.T) {
				withCodedCluster(t, 7, 1, func(c codedCluster) {
					c.await("the mirror", time.Minute, func() bool { return len(c.status().Mirror.Nodes) > 0 })
					id := c.writeBlobs(usualBlobBytes).ID
					recoverFrom := c.survivor()
					for _, s := range c.nodes {
						s.disk.SetLatency(60 * time.Millisecond) // So that each step lasts for several looks.
					}
					c.setErasure(stream.ErasureOn, time.Second)
					c.await(step, time.Minute, func() bool { return reached(c, c.locate(id)) })
					interrupt(c, recoverFrom)
					c.awaitUp(len(c.nodes))
					c.setErasure(stream.ErasureOn, time.Second)
					c.awaitCoded(2 * time.Minute)
				})
			})
		}
	}
}

func TestAFullClusterFreesSpaceByCoding(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		for range 40 {
			c.writeBlobs(256 << 10)
		}
		time.Sleep(2 * time.Second)
		for _, s := range c.nodes {
			s.disk.SetCapacity(s.disk.UsedBytes() * 110 / 100)
		}
		c.await("the cluster to be full", time.Minute, func() bool { return c.status().Full })
		c.setErasure(stream.ErasureOn, time.Second)
		c.awaitCoded(5 * time.Minute)
		c.await("the replicas' files to be freed", 5*time.Second, func() bool { return !c.status().Full })
	})
}

func TestTheFragmentsOfADroppedExtentGoEvenFromAnOldDisk(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		e := c.writeCoded()
		old := c.nodes["a1"].disk.Snapshot()
		c.commit(stream.CommitRequest{Drop: []stream.ExtentID{e.ID}})
		c.await("the deletion", time.Minute, func() bool { return c.countFragments(e.ID) == 0 })
		if c.restartWith("a1", old); c.countFragments(e.ID) != 1 {
			c.Fatal("the old disk lacks its fragment")
		}
		c.await("the old disk's to go", time.Minute, func() bool { return c.countFragments(e.ID) == 0 })
		if erasure := c.status().Erasure; erasure.CodedBytes+erasure.FragmentBytes != 0 || erasure.Widest != stream.NoCode {
			c.Errorf("it still counts: %+v", erasure)
		}
	})
}

func TestRoomTakesTheCodeIntoAccount(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		replicated := float64(c.status().FreeCapacityBytes)
		c.setErasure(stream.ErasureOn, 0)
		if gain := float64(c.status().Erasure.FreeCapacityBytes) / replicated; gain < 1.49 || gain > 1.51 {
			c.Errorf("3+3 gives %.2f times the room of three copies", gain)
		}
	})
}

func TestANodeOnProbationGetsAFragmentOnlyIfTheCodeNeedsItsRack(t *testing.T) {
	for racks, needed := range map[int]bool{6: true, 7: false} {
		withCodedCluster(t, racks, 1, func(c codedCluster) {
			id := c.writeBlobs(usualBlobBytes).ID
			c.manager.locked(func() { c.manager.meta.nodesByID["a1"].ejectedUntil = never })
			c.setErasure(stream.ErasureOn, time.Second)
			c.awaitCoded(time.Minute)
			if holders := holdersOf(c.locate(id), 0, 1, 2, 3, 4, 5); slices.Contains(holders, "a1") != needed {
				c.Errorf("on %d racks the fragments are on %v", racks, holders)
			}
		})
	}
}

func TestEachReplicaServesItsDataFragmentsInTurn(t *testing.T) {
	for _, tc := range []struct {
		code  stream.Code
		parts int
		want  string
	}{
		{stream.NoCode, 3, "[[0] [1] [2]]"},
		{stream.Code3Plus3, 6, "[[0] [1] [2] [3] [4] [5]]"},
		{stream.Code12Plus4, 16, "[[0 3 6 9] [1 4 7 10] [2 5 8 11] [12] [13] [14] [15]]"},
	} {
		if got := fmt.Sprint(buildSequences(tc.code, tc.parts)); got != tc.want {
			t.Errorf("code %v: got %s, want %s", tc.code, got, tc.want)
		}
	}
}
