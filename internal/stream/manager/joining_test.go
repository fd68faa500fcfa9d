package manager

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
)

func TestInHowManyRacksTheListMustBeStored(t *testing.T) {
	for name, tc := range map[string]struct {
		withMembers, up int
		waitWaived      bool
		want            int
	}{
		"the first node":        {0, 0, false, 0},
		"the second rack":       {1, 1, false, 1},
		"the only rack is down": {1, 0, false, 1},
		"all are up":            {20, 20, false, 3},
		"no third is up":        {3, 2, false, 2},
		"two are no majority":   {4, 2, false, 3},
		"nor are two of five":   {5, 2, false, 3},
		"but are all there is":  {4, 2, true, 2},
		"one is left":           {3, 1, false, 2},
		"they are written off":  {3, 1, true, 1},
		"and have come back":    {3, 3, true, 3},
	} {
		if got := neededRacks(tc.withMembers, tc.up, tc.waitWaived); got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}

// racksThatList counts the racks in which one of the nodes has a list that names id.
func (c *cluster) racksThatList(id string, nodes ...string) int {
	racks := map[string]bool{}
	for _, other := range nodes {
		lists, err := stream.RecallNodeList.Call(c.Context(), c.client.Peer(other), rpc.None{})
		c.must(err)
		for _, list := range lists {
			if slices.ContainsFunc(list.Nodes, func(n rpc.Node) bool { return n.ID == id }) {
				racks[c.nodes[other].Rack] = true
			}
		}
	}
	return len(racks)
}

// The power is cut everywhere at the moment when the node may first be given anything.
func TestANodeJoinsOnlyOnceThreeRacksHaveItOnDisk(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		old := []string{"a1", "b1", "c1", "d1"}
		c.add(member(0, 1))
		for eligible := false; !eligible; time.Sleep(100 * time.Microsecond) {
			c.manager.locked(func() { eligible = c.manager.meta.nodesByID["a2"] != nil && c.manager.meta.nodesByID["a2"].eligible() })
		}
		c.store.Begin(c.Context())
		c.kill(old...)
		c.start(old...)
		if racks := c.racksThatList("a2", old...); racks < stream.Replicas {
			c.Errorf("%d racks know of it", racks)
		}
		c.newTerm()
	})
}

func TestTwoRacksLetANodeJoinIfNoThirdIsUp(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		c.kill("a1")
		c.add(member(0, 1))
		c.await("it to join", 10*time.Second, func() bool { return slices.Contains(c.status().Mirror.Nodes, "a2") })
		if racks := c.racksThatList("a2", "b1", "c1"); racks != 2 {
			c.Errorf("%d racks know of it", racks)
		}
	})
}

func TestWithOneRackLeftNodesJoinOnlyAfterAReturnOrAWriteOff(t *testing.T) {
	for name, remedy := range map[string]func(*cluster){
		"a return": func(c *cluster) { c.start("a1") },
		"a write-off": func(c *cluster) {
			if ids := call(c.leaderState, stream.WriteOff, rpc.None{}); !slices.Equal(ids, []string{"a1", "b1"}) {
				c.Errorf("%v were written off", ids)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, 1, func(c *cluster) {
				c.kill("a1", "b1")
				time.Sleep(5 * time.Second)
				if ids := call(c.leaderState, stream.WriteOff, rpc.None{}); ids != nil { // It must not waive the wait of nodes that come later.
					c.Errorf("%v were written off while nothing waited", ids)
				}
				c.add(member(0, 1))
				c.add(member(1, 1))
				for range 2 {
					time.Sleep(time.Minute)
					c.awaitUp(1)
					if awaited := c.status().JoiningAwaits; !slices.Equal(awaited, []string{"a1", "b1"}) {
						c.Errorf("they wait for %v", awaited)
					}
					for _, id := range []string{"a2", "b2"} {
						if report, err := stream.ListMirror.Call(c.Context(), c.client.Peer(id), rpc.None{}); err != nil || len(report.Replicas) > 0 {
							c.Errorf("%s has a part of the mirror: %v", id, err)
						}
					}
					c.newTerm()
				}
				time.Sleep(5 * time.Second)
				remedy(c)
				c.await("them to join", 10*time.Second, func() bool { return slices.Contains(c.status().Mirror.Nodes, "b2") })
			})
		})
	}
}

// Nodes come and go at random. A rebuild is then given the first nodes as its list, and can read a random few.
func TestARebuildWithoutDoubtKnowsOfEveryNodeThatHasJoined(t *testing.T) {
	for seed := range uint64(8) {
		withCluster(t, 3, 1, func(c *cluster) {
			random, first := rand.New(rand.NewPCG(seed, 1)), []rpc.Node{member(0, 0), member(1, 0), member(2, 0)}
			for step := range 6 {
				for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
					if running := c.nodes[id].stop != nil; running && random.IntN(3) == 0 {
						c.kill(id)
					} else if !running && random.IntN(4) == 0 {
						c.start(id)
					}
				}
				c.add(member(random.IntN(3), 1+step))
				time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
			}
			var members []string
			c.manager.locked(func() { members = nodeIDs(c.manager.joins.listKeepers()) })
			c.store.Begin(c.Context())
			ids := slices.Sorted(maps.Keys(c.nodes))
			for range 10 {
				c.kill(ids...)
				running := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return random.IntN(5) == 0 || id[1] != '1' && random.IntN(2) == 0 })
				c.start(running...)
				found, _ := mirror.Read(c.Context(), c.client, first)
				for _, id := range members {
					missed := slices.ContainsFunc(found.Unread, func(n rpc.Node) bool { return n.ID == id })
					if len(found.UnreadRacks()) <= 1 && !missed && !slices.Contains(running, id) {
						c.Fatalf("with seed %d and %v running, a rebuild misses only %v, and knows nothing of %s", seed, running, found.Unread, id)
					}
				}
			}
			c.newTerm()
		})
	}
}

// The survivor knows of none of the nodes that have an old owner's log. They are cut off, and every node that it knows of answers.
func TestARecoveryWaitsForNodesThatJoinedAfterItsSurvivorsTime(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		recoverFrom, later := c.store.Survivor(), []string{"a2", "b2", "c2"}
		for rack := range 3 {
			c.add(member(rack, 1))
		}
		c.awaitUp(6)
		for _, id := range later {
			c.network.Isolate(id)
		}
		recoverFrom()
		for range 2 { // The nodes' lists have been replaced by the second term.
			c.newTerm()
			time.Sleep(10 * time.Second)
			if unfenced := c.status().Unfenced; !slices.Equal(unfenced, later) || c.manager.Writable() {
				c.Fatalf("takeovers wait for %v", unfenced)
			}
		}
		c.network.Heal()
		c.await("takeovers to go on", 10*time.Second, c.manager.Writable)
	})
}

// The racks that were down never hear of the new node. After the recovery they are all that can be reached.
func TestNoNodeJoinsThatARecoveryCouldMiss(t *testing.T) {
	withCluster(t, 5, 1, func(c *cluster) {
		recoverFrom, away := c.store.Survivor(), []string{"c1", "d1", "e1"}
		c.kill(away...)
		c.add(member(5, 0))
		time.Sleep(time.Minute)
		status := c.status()
		hasJoined := slices.Contains(status.Mirror.Nodes, "f1")
		if !hasJoined && !slices.Equal(status.JoiningAwaits, away) {
			c.Errorf("it waits for %v", status.JoiningAwaits)
		}
		for _, id := range []string{"a1", "b1", "f1"} {
			c.network.Isolate(id)
		}
		recoverFrom()
		c.newTerm()
		c.start(away...)
		time.Sleep(10 * time.Second)
		if hasJoined && c.manager.Writable() {
			c.Error("takeovers go on, though an old owner may have a log in three racks")
		}
		c.network.Heal()
		c.awaitUp(6)
	})
}

// Its other node may have been the rack's only one to store the list, or the latest changes.
func TestARackWithAnUnreadNodeDoesNotCountAsRead(t *testing.T) {
	withCluster(t, 3, 2, func(c *cluster) {
		for id := range c.nodes { // The first nodes start together, and learn of each other only from a later heartbeat.
			c.await("b1 to know of "+id, 20*time.Second, func() bool { return c.racksThatList(id, "b1") == 1 })
		}
		c.kill("a1")
		found, err := mirror.Read(c.Context(), c.client, []rpc.Node{member(1, 0)})
		if err != nil || !slices.Equal(found.ReadRacks, []string{"b", "c"}) {
			c.Errorf("the racks %v count as read: %v", found.ReadRacks, err)
		}
	})
}

func TestALargerClusterWaitsForASlowThirdRack(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		c.kill("d1")
		c.nodes["c1"].disk.SetLatency(thirdRackGrace)
		c.add(member(4, 0))
		c.await("it to join", 20*time.Second, func() bool {
			return slices.ContainsFunc(c.status().Nodes, func(n stream.NodeStatus) bool { return n.Node.ID == "e1" && n.Up })
		})
		if racks := c.racksThatList("e1", "a1", "b1", "c1"); racks != stream.Replicas {
			c.Errorf("%d racks know of it", racks)
		}
		c.nodes["c1"].disk.SetLatency(0)
	})
}

func TestAThirdRackWhoseDiskCrawlsHoldsNoNodeBack(t *testing.T) {
	for name, newTerm := range map[string]bool{"it is asked": false, "it owes its inventory": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, 1, func(c *cluster) {
				c.nodes["c1"].disk.SetLatency(time.Minute)
				if newTerm {
					c.newTerm()
				}
				c.add(member(3, 0))
				c.await("it to join", 3*time.Second, func() bool {
					return slices.ContainsFunc(c.status().Nodes, func(n stream.NodeStatus) bool { return n.Node.ID == "d1" && n.Up })
				})
				c.nodes["c1"].disk.SetLatency(0)
				c.kill("c1")
			})
		})
	}
}
