package manager

import (
	"context"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// pin keeps the sealed extents of rows and blobs from deletion, for a backup. It is stored, so that it
// outlasts its leader, but its time is not: each new leader gives it a whole stream.PinDuration.
type pin struct {
	id    stream.PinID
	below stream.ExtentID // It keeps only those with lower IDs, unless this is zero.
	until time.Duration
}

func (p *pin) op() coordinator.Op {
	return coordinator.Op{Key: recordKey(pinRecord, p.id), Value: wire.AppendUint(newRecord(), uint64(p.below))}
}

// pins are those in force.
type pins map[stream.PinID]*pin

func (ps pins) keep(e *extent) bool {
	for _, p := range ps {
		if e.sealed && e.kind != stream.Log && (p.below == 0 || e.id < p.below) {
			return true
		}
	}
	return false
}

func (m *Manager) pin(ctx context.Context, request stream.PinRequest) (rpc.None, error) {
	return rpc.None{}, m.decide(ctx, func() error {
		p := m.pins[request.ID]
		switch {
		case p == nil && request.Step == stream.BeginPin:
			p = &pin{id: request.ID}
			m.pins[p.id] = p
			m.term.Submit(p.op())
		case p == nil:
			return rpc.Errorf(rpc.NotFound, "the pin has expired, and its extents may have been deleted")
		case request.Step == stream.NarrowPin && p.below == 0:
			p.below = m.ids.next
			m.term.Submit(p.op())
		case request.Step == stream.EndPin:
			m.unpin(p)
		}
		p.until = m.now + stream.PinDuration
		return nil
	})
}

func (m *Manager) unpin(p *pin) {
	delete(m.pins, p.id)
	m.term.Submit(coordinator.Op{Key: recordKey(pinRecord, p.id)})
}

func (m *Manager) expirePins() {
	for _, p := range m.pins {
		if p.until < m.now {
			m.log.Warn("a backup has been abandoned, and its extents are no longer kept")
			m.unpin(p)
		}
	}
}
