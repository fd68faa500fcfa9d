package manager

import (
	"slices"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/stream"
)

// These tests drive the parts of a Manager alone, with no network and no extent node.

// partsRig is the state that parts share, with some healthy nodes.
type partsRig struct {
	lead *leadership
	meta *metadata
}

// recordingTerm keeps what is submitted to it.
type recordingTerm struct {
	coordinator.Term
	ops []coordinator.Op
}

func (r *recordingTerm) Submit(ops ...coordinator.Op) { r.ops = append(r.ops, ops...) }

func newPartsRig(t *testing.T, racks int) (partsRig, *recordingTerm) {
	term := &recordingTerm{Term: new(coordinatortest.Memory).Begin(t.Context())}
	rig := partsRig{&leadership{term: term, log: quiet}, newMetadata()}
	for _, n := range healthyNodes(racks, 1) {
		rig.meta.insertNode(n)
	}
	return rig, term
}

func (r partsRig) addExtent(id stream.ExtentID, kind stream.Kind) *extent {
	e := &extent{id: id, kind: kind, nodes: [stream.Replicas]*node(r.meta.nodes)}
	r.meta.addExtent(e)
	return e
}

func TestMetadataCountsFollowAnExtentThroughItsLife(t *testing.T) {
	rig, _ := newPartsRig(t, 4)
	meta, e := rig.meta, rig.addExtent(1, stream.Rows)
	from, to := meta.nodes[0], meta.nodes[3]
	if want := (stream.ExtentCounts{Total: 1, Open: 1}); meta.counts != want || from.openReplicas != 1 {
		t.Errorf("an open extent gives %+v, and %d open replicas on its node", meta.counts, from.openReplicas)
	}
	meta.setSealed(e, 100, false)
	meta.moveReplica(e, 0, to, false)
	if want := (stream.ExtentCounts{Total: 1, Bytes: 100}); meta.counts != want || from.sealedBytes != 0 || to.sealedBytes != 100 {
		t.Errorf("a moved replica gives %+v, with %d bytes on the old node and %d on the new", meta.counts, from.sealedBytes, to.sealedBytes)
	}
	meta.removeExtent(e)
	if meta.counts != (stream.ExtentCounts{}) || slices.ContainsFunc(meta.nodes, func(n *node) bool { return len(n.replicas) > 0 }) {
		t.Errorf("a deleted extent leaves %+v, or a replica", meta.counts)
	}
}

func TestEachBrokenReplicaMakesRepairMoreUrgent(t *testing.T) {
	rig, _ := newPartsRig(t, 3)
	var told []urgency
	a := &assessor{meta: rig.meta, onAssessed: func(_ *extent, u, _ urgency) { told = append(told, u) }}
	e := rig.addExtent(1, stream.Rows)
	rig.meta.setSealed(e, 100, false)
	a.assess(e)
	a.markBroken(e, e.nodes[0])
	a.markBroken(e, e.nodes[0]) // Old news changes nothing.
	a.markBroken(e, e.nodes[1])
	if !slices.Equal(told, []urgency{needless, pressing, critical}) || rig.meta.bytesToCopy != 200 || rig.meta.counts.UnderReplicated != 1 {
		t.Errorf("the urgencies were %v, with %d bytes to copy and counts %+v", told, rig.meta.bytesToCopy, rig.meta.counts)
	}
}

func TestASealIsScheduledOnlyWhileAnExtentMustClose(t *testing.T) {
	rig, _ := newPartsRig(t, 3)
	sl, e := newSealer(rig.lead, rig.meta, nil, nil), rig.addExtent(1, stream.Log)
	e.writerLists = true
	for _, step := range []struct {
		condition condition
		want      int
	}{{sound, 0}, {away, 1}, {sound, 0}} {
		e.nodes[0].condition = step.condition
		sl.noteAssessed(e)
		rig.lead.now += sealDelay
		if due := sl.due(sl.sealAt, 10); len(due) != step.want {
			t.Errorf("with a node in condition %d, %d seals are due", step.condition, len(due))
		}
	}
}

func TestTheCollectorWaitsForReadersAndRecordsEachDeletion(t *testing.T) {
	rig, term := newPartsRig(t, 3)
	var deleted []stream.ExtentID
	gc := newCollector(rig.lead, rig.meta, func(e *extent) { deleted = append(deleted, e.id) })
	log, blobs, relisted := rig.addExtent(1, stream.Log), rig.addExtent(2, stream.Blobs), rig.addExtent(3, stream.Blobs)
	const readFor = time.Hour
	gc.keep(stream.Kept{Extent: blobs.id, For: readFor})
	for _, e := range []*extent{log, blobs, relisted} {
		gc.condemn(e)
	}
	gc.reprieve(relisted)
	for _, step := range []struct {
		now  time.Duration
		want []stream.ExtentID
	}{{0, []stream.ExtentID{1}}, {readFor, []stream.ExtentID{1}}, {readFor + tickInterval, []stream.ExtentID{1, 2}}} {
		rig.lead.now = step.now
		gc.collectGarbage()
		if !slices.Equal(deleted, step.want) {
			t.Errorf("at %v the extents %v have been deleted, want %v", step.now, deleted, step.want)
		}
	}
	standby := new(Service).Standby()
	for _, op := range term.ops {
		if err := standby.Apply(op); err != nil {
			t.Fatal(err)
		}
	}
	if record := standby.meta.deleted; !record.has(1) || !record.has(2) || record.has(3) {
		t.Errorf("a standby takes %v for deleted", runsOf(record))
	}
}
