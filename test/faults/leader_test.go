package faults

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/nemesis"
	"strake/test/cluster"
	"strake/test/margin"
)

// spoilLinks applies link, as the victim sees it, to all traffic between it and the others, Raft's included.
func spoilLinks(t *testing.T, c *cluster.Cluster, victim string, others []string, link fault.Link) {
	towards := func(link fault.Link, ids ...string) fault.State {
		state := fault.State{Links: map[string]fault.Link{}}
		for _, id := range ids {
			n, _ := c.Node(id)
			if state.Links[n.Addr] = link; n.Has(admin.Coordinator) {
				state.Links[c.Coordinators.Members[c.Coordinators.Index(id)].RaftAddr] = link
			}
		}
		return state
	}
	setFaults(t, c, towards(link, others...), victim)
	link.In, link.Out, link.Bottleneck.Reversed = link.Out, link.In, true
	setFaults(t, c, towards(link, victim), others...)
}

// In each case Raft's heartbeats reach a majority.
func TestALeaderBehindABadLinkGivesWay(t *testing.T) {
	c := startCluster(t, 5)
	tr := begin(t, c, 15, nemesis.Reshape)
	for _, tc := range []struct {
		name       string
		link       fault.Link
		racks      int // To which the link leads.
		sparesRaft bool
	}{
		{"large packets from it are lost", fault.Link{Out: fault.LargePackets}, 4, false},
		{"large packets to it are lost", fault.Link{In: fault.LargePackets}, 4, false},
		{"it is cut off from every storage node", fault.Link{In: fault.AllPackets, Out: fault.AllPackets}, 5, true},
		{"its link to two racks is all but full", fault.Link{Bottleneck: fault.Bottleneck{File: filepath.Join(t.TempDir(), "link"), BytesPerSecond: 4000}}, 2, false},
	} {
		leader, _ := c.Node(c.AwaitHealthy().Leaders.PartitionManager)
		var others []string
		racks := append(slices.DeleteFunc([]string{"r1", "r2", "r3", "r4", "r5"}, func(r string) bool { return r == leader.Rack }), leader.Rack)
		for _, n := range c.Nodes {
			if slices.Contains(racks[:tc.racks], n.Rack) && !(tc.sparesRaft && n.Has(admin.Coordinator)) {
				others = append(others, n.ID)
			}
		}
		spoilLinks(t, c, leader.ID, others, tc.link)
		began := time.Now()
		c.AwaitStatus("another leader", func(s *admin.Status) bool { return s.Leaders.PartitionManager != leader.ID })
		took := time.Since(began)
		if margin.Note(t, tc.name+": the time until another coordinator led", took, check.MaxGap); took > check.MaxGap {
			t.Error("that is too long")
		}
		tr.carryOn(time.Second)
		if c.Status().Leaders.PartitionManager == leader.ID {
			t.Errorf("%s: %s has the lead again", tc.name, leader.ID)
		}
		setFaults(t, c, fault.State{}, c.IDs("")...)
	}
}
