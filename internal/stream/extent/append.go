package extent

import (
	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/trace"
	"strake/internal/wire"
)

var (
	errBusy        = rpc.Errorf(rpc.Busy, "too much is already waiting for the disk")
	errFull        = rpc.Errorf(rpc.Full, "the extent node's disk is full")
	errOpenPayload = rpc.Errorf(rpc.Invalid, "an append must end where a payload does")
)

// pendingAppend is an append that was admitted and is not yet synced.
type pendingAppend struct {
	call         rpc.Call
	replica      *replica
	stamp        []byte // The node's stamp when the append was admitted, which is the answer.
	offset, size int64

	// This is set only for a log.
	at int64 // Where the blocks are in the group commit's batch.

	// These are set only for a file.
	blocks      []byte
	class       admission.Class
	fromReserve bool
}

func (a pendingAppend) end() int64 { return a.offset + a.size }

// receiveAppend runs on the connection's reader, which keeps an extent's appends in order.
func (n *Node) receiveAppend(call rpc.Call, body []byte) {
	header, blocks, err := stream.ParseAppend(body)
	if err == nil {
		err = checkPayloads(blocks, header.Start())
	}
	if err == nil {
		err = n.storeOf(header.Extent).admit(call, header, blocks)
	}
	if err != nil {
		call.Fail(err)
	}
}

// checkPayloads accepts only good blocks, which end where a payload does.
func checkPayloads(blocks []byte, at stream.Position) error {
	switch good, whole := goodPrefix(blocks, at); {
	case good < len(blocks):
		return stream.ErrBadBlock
	case whole < len(blocks):
		return errOpenPayload
	}
	return nil
}

// admit queues an append for the journal or for its file. It is answered from there, once synced.
func (s *store) admit(call rpc.Call, header stream.AppendHeader, blocks []byte) error {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	r, err := s.writableLocked(header.Extent)
	if err != nil {
		return err
	}
	if header.Offset != r.end {
		s.journalWriter.turns.extend(r, header.Offset+int64(len(blocks)))
		return rpc.Errorf(rpc.Stale, "extent %d ends at %d, not %d", r.id, r.end, header.Offset)
	}
	a := pendingAppend{call: call, replica: r, stamp: s.node.stamp.bytes(), offset: r.end, size: int64(len(blocks))}
	if r.isLog {
		err = s.journalWriter.queueLocked(a, blocks)
		if err == nil && !call.Local() { // The writer's own node is the one that will be gone.
			s.table.logCache.add(&r.cached, a.offset, blocks)
		}
		call.Recycle() // The group commit has its own copy.
	} else {
		a.class, a.fromReserve = classOf(header.Class, a.size), header.Class == stream.ReserveClass
		err = s.fileWriter.queueLocked(a, blocks)
	}
	if err == nil {
		r.end += a.size
		r.inFlight++
		r.acknowledged = max(r.acknowledged, header.Acknowledged)
	}
	return err
}

func (s *store) writableLocked(id stream.ExtentID) (*replica, error) {
	r := s.table.replicas[id]
	switch {
	case r == nil:
		return nil, notFound(id)
	case !r.writable:
		return nil, rpc.Errorf(rpc.Fenced, "extent %d takes no more appends here", id)
	}
	return r, s.health.outOfService()
}

func answer(appends []pendingAppend, timing trace.Timing, err error) {
	for _, a := range appends {
		if err == nil {
			a.call.WithTiming(timing).Reply(a.stamp)
		} else {
			a.call.Fail(err)
		}
	}
}

// confirmOwner runs on the connection's reader and never waits for the disk.
func (n *Node) confirmOwner(call rpc.Call, body []byte) {
	var request stream.ConfirmOwnerRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		call.Fail(rpc.Errorf(rpc.Invalid, "%s: %v", stream.ConfirmOwner.Name, err))
		return
	}
	stamp, err := n.storeOf(request.Extent).confirmOwner(request)
	if err != nil {
		call.Fail(err)
		return
	}
	call.Reply(wire.Marshal(stream.ConfirmOwnerResponse{Stamp: stamp}))
}

func (s *store) confirmOwner(request stream.ConfirmOwnerRequest) (stamps.Stamp, error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	r, err := s.writableLocked(request.Extent)
	if err != nil {
		return 0, err
	}
	r.acknowledged = max(r.acknowledged, request.Acknowledged)
	return stamps.Parse(s.node.stamp.bytes()), nil
}

func (n *Node) acknowledged(id stream.ExtentID) (int64, error) {
	s := n.storeOf(id)
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	r, err := s.writableLocked(id)
	if err != nil {
		return 0, err
	}
	return r.acknowledged, nil
}
