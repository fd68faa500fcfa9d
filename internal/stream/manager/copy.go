package manager

import (
	"math"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// A copy is given up if it is slower than this.
const (
	copyTimeout           = 30 * time.Second
	slowestBytesPerSecond = 256 << 10 // On a full network, the copies of a disk share 1 MiB/s.
)

// copyPlan is one replica to make.
type copyPlan struct {
	extent  *extent
	sources []*node
	target  *node
	donor   *node           // In a move for balance, the node that is to give up its replica.
	hard    bool            // It is to be on a hard disk.
	class   admission.Class // The nodes pace it by this.
}

func timeToMove(bytes, bytesPerSecond int64) time.Duration {
	return time.Duration(float64(bytes) / float64(bytesPerSecond) * float64(time.Second))
}

// occupy counts the copy against its nodes, or no longer.
func (p copyPlan) occupy(sign int) {
	p.target.copiesIn += sign
	if len(p.sources) > 0 {
		p.sources[0].copiesOut += sign
	}
}

// arrival is a replica or a fragment that is on its way to a node.
type arrival struct {
	node  *node
	bytes int64
	hard  bool
	began storageVersion
}

func (n *node) expect(bytes int64, hard bool) arrival {
	a := arrival{n, bytes, hard, n.storageVersion()}
	_, _, arriving := a.counts()
	*arriving += bytes
	return a
}

func (a arrival) counts() (used, free, arriving *int64) {
	if r := &a.node.hard; a.hard {
		return &r.usedBytes, &r.freeBytes, &r.bytesArriving
	}
	return &a.node.usedBytes, &a.node.freeBytes, &a.node.bytesArriving
}

// end reports false, and has an inventory taken, if the copy may have gone again.
func (a arrival) end(arrived bool, now time.Duration) (kept bool) {
	n := a.node
	used, free, arriving := a.counts()
	*arriving -= a.bytes
	if arrived { // Its next heartbeat will say so, but many copies may be planned before that.
		*used, *free = *used+a.bytes, max(0, *free-a.bytes)
	}
	if n.storageVersion() != a.began {
		n.inventoryAt = now
	}
	return n.storageVersion() == a.began
}

func (rp *repairer) startCopy(plan copyPlan) {
	request := stream.CopyRequest{Manager: rp.term.Epoch(), Extent: plan.extent.describe(), Class: plan.class, Hard: plan.hard}
	if request.Extent.Coding != nil {
		request.Whole = new(plan.extent.describe())
	}
	request.Extent.Replicas = request.Extent.Replicas[:0]
	for _, n := range plan.sources {
		request.Extent.Replicas = append(request.Extent.Replicas, n.Node)
	}
	plan.target.checkCommandable()
	rp.copying[plan.extent] = plan.target
	plan.occupy(+1)
	go rp.copy(rp.beginErrand(plan.target), plan, plan.target.expect(request.Extent.Length, plan.hard), rp.peer(plan.target), request)
}

func (rp *repairer) copy(errand *errand, plan copyPlan, arrival arrival, peer *rpc.Peer, request stream.CopyRequest) {
	ctx, length := errand.ctx, request.Extent.Length
	if !rp.awaitMirror() {
		return // The term is over.
	}
	_, err := stream.Copy.CallWithin(ctx, copyTimeout+timeToMove(length, slowestBytesPerSecond), peer, request)
	rp.locked(func() {
		errand.end()
		arrival.end(err == nil, rp.now)
		if err == nil && plan.extent.length != length { // The inventory that follows finds what the target has now.
			err = rpc.Errorf(rpc.Unknown, "the extent was truncated meanwhile")
		}
		rp.finishCopy(plan, err)
	})
	if !rp.awaitMirror() {
		return
	}
	rp.locked(func() { plan.occupy(-1) })
	rp.copyEnded.Notify()
}

// finishCopy judges a new replica by how things stand now: the node that it was
// to replace may be back, or the extent deleted.
func (rp *repairer) finishCopy(plan copyPlan, err error) {
	e, target := plan.extent, plan.target
	delete(rp.copying, e)
	if e.deleted {
		target.discard(e.id, false)
		return
	}
	if err != nil {
		rp.log.Info("a copy failed", "extent", e.id, "to", target.ID, "error", err)
		rp.noteFailure(target, err)
		rp.retryAt[e] = rp.now + copyBackoff.Pause(int(e.failures))
		e.failures = min(e.failures, math.MaxUint8-1) + 1
		return
	}
	e.failures = 0
	rp.bytesCopied += e.length
	switch {
	case e.slot(target) >= 0:
		rp.replace(e, e.slot(target), target, plan.hard)
	case rp.adopt(e, target, plan.hard):
	case plan.donor != nil && e.keepsThreeRacks(plan.donor, target):
		rp.replace(e, e.slot(plan.donor), target, plan.hard)
	default:
		target.discard(e.id, true)
		rp.assessor.assess(e)
	}
}
