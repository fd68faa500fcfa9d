//go:build scale

package scale

import (
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
	"strake/test/must"
)

// TestRebuildAtFullSize loses all five coordinators' disks.
func TestRebuildAtFullSize(t *testing.T) {
	f := startFleet(t)
	f.report("making the ranges", f.spreadRanges)
	f.preload(*fleetExtents, stream.NoCode)
	f.report("making more extents", func() { f.fill(madeExtents) })
	before := f.awaitStreams("a status", func(stream.ClusterStatus) bool { return true }).Extents
	after := f.rebuild(func(state coordinator.State) coordinator.State { return state })
	for id, told := range f.refenced.Range { // A commit does not wait for the mirror, but a node hears of its seals only after that.
		if told.(bool) {
			t.Errorf("the rebuild forgot the seal of extent %d, though a node had been told of it", id)
		}
	}
	if t.Logf("the extents were %+v, and are %+v", before, after.Extents); after.Extents.Bytes != before.Bytes || after.OrphanedBytes > 0 {
		t.Errorf("%d bytes are unexplained", after.OrphanedBytes)
	}
}

// rebuild wipes the coordinators, and has them go on from what edit makes of the mirror's state.
func (f *fleet) rebuild(edit func(coordinator.State) coordinator.State) stream.ClusterStatus {
	t := f.t
	incarnation := must.Get(coordinator.Incarnation.Call(t.Context(), f.Admin.Leader, rpc.None{}))
	f.hush.Lock()
	endHush := sync.OnceFunc(f.hush.Unlock)
	defer endHush()
	f.Wipe(f.IDs(admin.Coordinator)...)
	var members []rpc.Node
	for _, n := range f.nodes {
		n.endpoint.Identify(rpc.Identity{Cluster: admin.WireID(f.ID), Incarnation: incarnation}) // As a real node does when it joins.
		members = append(members, n.member)
	}
	f.StartNodes(f.IDs(admin.Coordinator)...)
	f.Reload()
	f.Admin.Endpoint = f.newEndpoint("")
	for _, n := range members { // A rebuild reads the described nodes again once the coordinators are halted.
		f.Admin.Cluster.Nodes = append(f.Admin.Cluster.Nodes, admin.Node{ID: n.ID, Rack: n.Rack, Addr: n.Addr, Roles: []admin.Role{admin.Extent}})
	}

	began := time.Now()
	found := must.Get(mirror.Read(t.Context(), f.Admin.Endpoint, members))
	t.Logf("%v: read %d chunks and %d changes; gap: %t; unread nodes: %d", time.Since(began), len(found.State.Chunks), len(found.State.Changes), found.Gap, len(found.Unread))
	editing := time.Now()
	found.State = edit(found.State)
	began = began.Add(time.Since(editing))
	f.rebuilds++
	_, err := f.Admin.Recovery().Rebuild(t.Context(), found, account.AsBefore)
	f.must(err)
	endHush()
	t.Logf("%v: a coordinator leads", time.Since(began))
	awaitAnswer(f, "every range to have a new owner", partition.Status, func(s partition.ClusterStatus) bool {
		return !slices.ContainsFunc(s.Ranges, func(r partition.RangeStatus) bool {
			return r.Condition != partition.RangeServing || r.Epoch < stream.Epoch(f.rebuilds)*coordinator.RecoveryStride
		})
	})
	t.Logf("%v: every range has a new owner", time.Since(began))
	status := f.awaitStreams("all inventories", func(s stream.ClusterStatus) bool { return countUp(s) == len(f.nodes) })
	t.Logf("%v: every node has given an inventory", time.Since(began))
	return status
}

func (n *node) serveMirror() {
	n.mirror = map[stream.ExtentID][]byte{}
	answer(n, stream.ConfirmOwner, 0, func(stream.ConfirmOwnerRequest) (_ stream.ConfirmOwnerResponse) { return })
	answer(n, stream.ListMirror, 0, func(rpc.None) stream.MirrorReport {
		report := stream.MirrorReport{Incarnation: n.endpoint.Identity().Incarnation, Manager: n.manager, Lineage: n.lineage}
		for id, blocks := range n.mirror {
			report.Replicas = append(report.Replicas, stream.ReplicaState{Extent: id, Length: int64(len(blocks))})
		}
		return report
	})
	n.endpoint.Handle(stream.Append, func(call rpc.Call, body []byte) {
		header, blocks, _ := stream.ParseAppend(body)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.mirror[header.Extent] = append(n.mirror[header.Extent], blocks...)
		call.Reply(nil)
	})
	n.endpoint.Handle(stream.ReadBulk, func(call rpc.Call, body []byte) {
		request := must.Get(stream.ParseRead(body))
		n.mu.Lock()
		defer n.mu.Unlock()
		call.Reply(n.mirror[request.Extent][request.Offset:][:request.Length])
	})
}
