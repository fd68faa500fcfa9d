package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// A sealed blob extent moves to hard disks one replica or fragment at a time, each by an ordinary copy. A node with room copies its
// own, so that nothing crosses the network, and no reader has to learn of it. The record says which were made on hard disks.
// Nothing's safety rests on that: one that is wrongly thought to be on an SSD is only copied again.

const (
	// One pass looks at about demotionSteps of all the nodes' holdings, and at least minDemotionSteps of each node's.
	demotionSteps, minDemotionSteps = 4096, 16

	maxAskedPerNode = 4096
)

// demotions is how far a node's holdings have been searched for what belongs on hard disks.
type demotions struct {
	asked   []stream.ExtentID // These come first. The search finds any for which there was no place.
	sweptTo int
	movedAt time.Duration // When its latest move began, or zero.

	hardNeedy bool // Its hard disks are being brought up to their share.
}

// demoter starts the copies. The leadership's lock guards what it uses.
type demoter struct {
	*leadership
	meta      *metadata
	repairer  *repairer
	fragments *fragmentRepairer
	converter *converter
}

// noteHardDisks follows a heartbeat.
func (n *node) noteHardDisks() {
	n.hard = room{bytesArriving: n.hard.bytesArriving}
	n.hard.usedBytes, n.hard.freeBytes = stream.Volumes{}.Hard(n.disks)
	for _, d := range n.disks {
		if d.Hard {
			n.hard.disks++
		}
	}
}

func (n *node) usesHardDisks() bool {
	return n.hardBytes > 0 || n.hard.disks > 0 && n.adminState != stream.Removed
}

// isCrowded reports whether the node's SSDs are three quarters full, and moves are making room.
func (n *node) isCrowded(now time.Duration) bool {
	const pause = 10 * time.Second
	return n.movedAt > 0 && (n.copiesOut > 0 || now-n.movedAt < pause) && n.present() && 3*n.freeBytes < n.usedBytes
}

// isOnHardDisks reports whether any part of the extent is.
func (e *extent) isOnHardDisks() bool { return e.hard != 0 || e.coding != nil && e.coding.hard != 0 }

func (md *metadata) ageForHardDisks() time.Duration {
	if md.hardAfter == nil {
		return stream.DefaultHardAfter
	}
	return *md.hardAfter
}

// belongsOnHardDisks holds at any age once a holder's SSDs are half full, since new writes have nowhere else to go.
func (md *metadata) belongsOnHardDisks(e *extent, now time.Duration) bool {
	if e.isOnHardDisks() {
		return true
	} else if !md.hasHardDisks || e.kind != stream.Blobs || !e.sealed {
		return false
	}
	pressed := func(n *node) bool { return n != nil && n.freeBytes < n.usedBytes }
	return e.demoted || now-e.sealedAt >= md.ageForHardDisks() || slices.ContainsFunc(e.holders(), pressed) ||
		e.coding != nil && slices.ContainsFunc(e.coding.fragments, func(f fragment) bool { return pressed(f.node) })
}

func (d *demoter) reviewRoom() {
	d.meta.hardRoomBytes = cmp.Or(d.status(), new(stream.HardDiskStatus)).RoomBytes
}

// startMoves gives each node that is making no other copy one to make, or to serve.
func (d *demoter) startMoves() {
	if !d.meta.hasHardDisks || !d.mirror.IsLatest() {
		return
	}
	targets := slices.DeleteFunc(slices.Clone(d.meta.nodes), func(n *node) bool { return !n.hard.hasHeadroom(0) })
	for _, n := range d.meta.nodes {
		if len(targets) == 0 || !n.takesCopies() || n.copiesIn+n.copiesOut > 0 || n.ssdBytes() == 0 {
			continue
		}
		for range max(demotionSteps/len(d.meta.nodes), minDemotionSteps) {
			if id, ok := n.nextToDemote(); !ok {
				break
			} else if d.mayMove(id, n, onSSDs) && d.start(id, n, targets, true) {
				n.movedAt = d.now
				break
			}
		}
	}
	d.balance()
}

// balance does for hard disks what the repairer's does for SSDs, with the turns that moves from those have left.
func (d *demoter) balance() {
	meanFill, known := d.meta.nodes.meanFill(onHardDisks)
	for _, target := range d.meta.nodes {
		target.hardNeedy = known && target.fill(onHardDisks).isNeedy(target.hardNeedy, meanFill)
		for draws := 0; draws < balanceDraws && target.hardNeedy && target.takesCopies() && target.copiesIn == 0; draws++ {
			donor := d.meta.nodes[d.random.IntN(len(d.meta.nodes))]
			if donor.holdings() == 0 || donor.copiesOut > 0 || !donor.takesCopies() {
				continue
			}
			id := donor.holding(d.random.IntN(donor.holdings()))
			if d.mayMove(id, donor, onHardDisks) && worthMoving(d.bytesOf(id, donor), donor.fill(onHardDisks), target.fill(onHardDisks), meanFill) {
				d.start(id, donor, []*node{target}, false)
			}
		}
	}
}

// nextToDemote reports false at the end of a round.
func (n *node) nextToDemote() (id stream.ExtentID, ok bool) {
	switch {
	case len(n.asked) > 0:
		id, n.asked = n.asked[0], n.asked[1:]
		return id, true
	case n.sweptTo >= n.holdings():
		n.sweptTo = 0
		return 0, false
	}
	n.sweptTo++
	return n.holding(n.sweptTo - 1), true
}

func (n *node) holding(at int) stream.ExtentID {
	if at < len(n.replicas) {
		return n.replicas[at].id
	}
	return n.fragments[at-len(n.replicas)]
}

func (d *demoter) bytesOf(id stream.ExtentID, holder *node) int64 {
	e := d.meta.extents[id.Whole()]
	if _, isFragment := e.fragmentOn(id, holder); isFragment {
		return e.fragmentBytes()
	}
	return e.length
}

// mayMove reports whether a holding belongs on a hard disk, and is on one already or is not, as asked.
// It leaves alone an extent that is short of anything, or is changing its form.
func (d *demoter) mayMove(id stream.ExtentID, n *node, hard bool) bool {
	e := d.meta.extents[id.Whole()]
	if e == nil || e.kind != stream.Blobs {
		return false
	}
	index, isFragment := e.fragmentOn(id, n)
	if slot := e.slot(n); isFragment && (e.coding.hard.has(index) != hard || e.hasReplicas()) || !isFragment && (id != e.id || slot < 0 || e.hard.has(slot) != hard || e.coding != nil) {
		return false
	}
	_, resting := d.repairer.retryAt[e]
	_, fragmentResting := d.fragments.retryAt[e]
	busy := resting || fragmentResting || d.repairer.copyTarget(e) != nil || d.fragments.copying[e] != nil || d.converter.isConverting(e)
	settled := e.sealed && e.length > 0 && !e.unconfirmed && !e.forced && e.listings > 0
	return settled && !busy && d.meta.belongsOnHardDisks(e, d.now) && e.secureInSomeForm(d.now)
}

// start reports whether the holder has had its turn, which it has unless the extent has no place to go.
func (d *demoter) start(id stream.ExtentID, holder *node, targets []*node, mayStay bool) bool {
	e := d.meta.extents[id.Whole()]
	index, isFragment := e.fragmentOn(id, holder)
	bytes := d.bytesOf(id, holder)
	takes := func(n *node) bool {
		return n.takesCopies() && n.copiesIn == 0 && !n.barred[id] && n.hard.hasHeadroom(bytes)
	}
	target := holder
	if !mayStay || !takes(holder) {
		target = pick(targets, func(n *node) objection {
			if o := objectionToHardCopy(n, bytes, d.now); takes(n) && o < slow && (isFragment && e.coding.inRack(n.Rack, index) < 0 || !isFragment && e.keepsThreeRacks(holder, n)) {
				return o
			}
			return ruledOut
		}, d.random)
	}
	switch {
	case target == nil:
		return false
	case isFragment:
		d.fragments.start(fragmentPlan{extent: e, coding: e.coding, index: index, target: target, donor: holder, hard: true, class: admission.Compaction})
	default:
		d.repairer.startCopy(copyPlan{extent: e, sources: []*node{holder}, target: target, donor: holder, hard: true, class: admission.Compaction})
	}
	return true
}

// demote only steers moves, so it is neither stored nor synced.
func (d *demoter) demote(_ context.Context, request stream.DemoteRequest) (begun []stream.ExtentID, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, id := range slices.Concat(request.Move, request.Ask) {
		switch e := d.meta.extents[id]; {
		case e == nil || e.kind != stream.Blobs:
		case e.isOnHardDisks():
			begun = append(begun, id)
		case i < len(request.Move):
			e.demoted = true
			for _, n := range e.holders() {
				n.ask(id)
			}
			e.eachFragment(func(e *extent, index int) { e.coding.fragments[index].node.ask(e.fragmentID(index)) })
		}
	}
	return begun, nil
}

func (n *node) ask(id stream.ExtentID) {
	if n != nil && len(n.asked) < maxAskedPerNode {
		n.asked = append(n.asked, id)
	}
}

func (d *demoter) setAge(ctx context.Context, age time.Duration) (rpc.None, error) {
	if age < 0 {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "an age cannot be negative")
	} else if !d.endpoint.Format().AtLeast(format.V9) {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "hard disks need format 9; run strake upgrade finalize first")
	}
	return rpc.None{}, d.decide(ctx, func() error {
		d.meta.hardAfter = &age
		d.term.Submit(coordinator.Op{Key: recordKey(hardAfterRecord, uint64(0)), Value: wire.AppendUint(newRecord(), uint64(age))})
		d.announce("blobs move to hard disks after %s", age)
		return nil
	})
}

// hardRoomByRack adds up what the chosen nodes' hard disks have free, beyond what each is to keep. It leaves out racks that have none.
func (nodes nodeSet) hardRoomByRack(chosen func(*node) bool, kept func(room) int64) map[string]int64 {
	counted := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !chosen(n) || n.hard.disks == 0 })
	volumes, rooms := stream.Volumes{}, map[string]int64{}
	for _, n := range counted {
		volumes.Add(n.disks)
	}
	for _, n := range counted {
		own := n.hard
		_, own.freeBytes = volumes.Hard(n.disks)
		rooms[n.Rack] += max(0, own.freeBytes-kept(own))
	}
	return rooms
}

func (d *demoter) status() *stream.HardDiskStatus {
	if !slices.ContainsFunc(d.meta.nodes, (*node).usesHardDisks) {
		return nil
	}
	status := &stream.HardDiskStatus{After: d.meta.ageForHardDisks()}
	for _, n := range d.meta.nodes {
		status.HeldBytes += n.hardBytes
	}
	kept := func(r room) int64 { return r.reserveBytes() + r.capacityBytes()/headroomDivisor }
	rooms := slices.Sorted(maps.Values(d.meta.nodes.hardRoomByRack((*node).hasReportedSpace, kept)))
	width, dataParts := stream.Replicas, 1
	if code := d.converter.code(); code != stream.NoCode && len(rooms) >= code.Width() {
		width, dataParts = code.Width(), code.DataFragments()
	}
	if len(rooms) >= width {
		status.RoomBytes = freeCapacityIn(rooms, width) * int64(dataParts)
	}
	const leastRoomBytes = 16 << 20 // A young range's extent.
	status.Full = len(rooms) >= width && status.RoomBytes < leastRoomBytes
	return status
}
