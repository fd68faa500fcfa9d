package extent

import (
	"cmp"
	"slices"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// managerNote stands for the manager's epoch among the notes. No extent has this ID.
const managerNote stream.ExtentID = 0

// obeyLocked refuses a manager that another has superseded.
func (n *Node) obeyLocked(manager coordinator.Epoch) error {
	if manager < n.manager {
		return rpc.Errorf(rpc.Fenced, "the stream manager of epoch %d was superseded by epoch %d", manager, n.manager)
	}
	if manager > n.manager {
		n.manager = manager
		n.staleNotes[managerNote] = true
		for _, job := range n.copies { // The new manager would never hear of them.
			job.cancel()
		}
	}
	return nil
}

func (n *Node) create(request stream.CreateRequest) (rpc.None, error) {
	if request.Kind < stream.Log || request.Kind > stream.Blobs || slices.Contains(request.Extents, managerNote) {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "cannot create extents %v of kind %d", request.Extents, request.Kind)
	}
	n.mu.Lock()
	if err := cmp.Or(n.obeyLocked(request.Manager), n.outOfServiceLocked()); err != nil {
		n.mu.Unlock()
		return rpc.None{}, err
	}
	for _, id := range request.Extents {
		if n.replicas[id] == nil {
			name := fileName{extent: id, generation: n.newGenerationLocked(), stage: stageOpen}
			r := &replica{id: id, isLog: request.Kind == stream.Log, file: &file{name: name}, continuous: true, writable: true}
			n.addLocked(r)
			n.noteLocked(r)
		}
	}
	n.mu.Unlock()
	return rpc.None{}, n.flush()
}

func (n *Node) fence(request stream.FenceRequest) ([]stream.FenceReport, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.obeyLocked(request.Manager); err != nil {
		return nil, err
	}
	n.stopAppendsLocked(request.Extents)
	reports := make([]stream.FenceReport, len(request.Extents))
	for i, id := range request.Extents {
		// An earlier run may have granted a lease just before it ended, even on a
		// replica that this disk knows nothing of.
		leaseEnd := n.started.Add(stream.LeaseDuration)
		report := stream.FenceReport{Extent: id, Standing: stream.Missing}
		if r := n.replicas[id]; r != nil {
			r.checkFinal()
			report.Standing, report.Length = r.standing()
			report.Acknowledged = r.acknowledged
			if r.continuous {
				leaseEnd = r.leaseEnd
			}
		}
		report.LeaseLeft = max(0, time.Until(leaseEnd))
		reports[i] = report
	}
	return reports, nil
}

// stopAppendsLocked makes replicas unwritable, and waits until their lengths
// are final. It gives up the lock while waiting.
func (n *Node) stopAppendsLocked(ids []stream.ExtentID) {
	for {
		inFlight := 0
		for _, id := range ids {
			if r := n.replicas[id]; r != nil {
				r.writable = false
				inFlight += r.inFlight
			}
		}
		if inFlight == 0 {
			return
		}
		n.drained.Wait()
	}
}

func (n *Node) settle(request stream.SettleRequest) (stream.SettleResponse, error) {
	response, err := n.applySettlement(request)
	if err == nil {
		// The decisions stand even if the disk cannot record them. They are durable
		// in the manager, which repeats them to a node that has restarted.
		_ = n.flush()
	}
	return response, err
}

func (n *Node) applySettlement(request stream.SettleRequest) (response stream.SettleResponse, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.obeyLocked(request.Manager); err != nil {
		return response, err
	}
	for _, id := range request.Delete {
		if r := n.replicas[id]; r != nil {
			n.removeLocked(r)
		}
		if job := n.copies[id]; job != nil {
			job.cancel()
		}
	}
	var sealing []stream.ExtentID
	for _, seal := range request.Seal {
		sealing = append(sealing, seal.Extent)
	}
	n.stopAppendsLocked(sealing)
	for _, seal := range request.Seal {
		switch r := n.replicas[seal.Extent]; {
		case r == nil || !r.sealableAt(seal.Length):
			response.Incomplete = append(response.Incomplete, seal.Extent)
		case !r.sealed:
			n.sealLocked(r, seal.Length)
		}
	}
	return response, nil
}

func (n *Node) inventory(manager coordinator.Epoch) ([]stream.ReplicaState, error) {
	n.mu.Lock()
	_ = n.obeyLocked(manager) // Anyone may look.
	states := make([]stream.ReplicaState, 0, len(n.replicas))
	for _, r := range n.replicas {
		states = append(states, r.state())
	}
	n.mu.Unlock()
	slices.SortFunc(states, func(a, b stream.ReplicaState) int { return cmp.Compare(a.Extent, b.Extent) })
	return states, nil
}
