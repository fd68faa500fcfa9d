package manager

import (
	"context"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// maxDeletionsPerTick keeps a dropped account from crowding other changes out of the term's log.
const maxDeletionsPerTick = 2000

// condemn schedules the deletion of an extent that no set lists. A front-end may
// still be reading a blob from it, so Blobs extents get a reprieve.
func (m *Manager) condemn(e *extent) {
	m.collectAt[e] = m.now
	if e.kind == stream.Blobs {
		m.collectAt[e] += stream.HoldDuration + tickInterval // Part of this tick has passed.
	}
}

// hold need not remember an extent that is listed: its reprieve will begin later.
func (m *Manager) hold(ctx context.Context, ids []stream.ExtentID) (rpc.None, error) {
	return rpc.None{}, m.decide(ctx, func() error {
		for _, id := range ids {
			if e := m.extents[id]; e != nil && e.listings == 0 {
				m.condemn(e)
			}
		}
		return nil
	})
}

func (m *Manager) collectGarbage() {
	for _, e := range m.due(m.collectAt, maxDeletionsPerTick) {
		m.account(e, -1)
		e.deleted = true
		for slot, n := range e.nodes {
			e.detach(slot)
			n.discard(e.id, false)
		}
		delete(m.extents, e.id)
		delete(m.collectAt, e)
		delete(m.sealAt, e)
		delete(m.usage, e)
		delete(m.repair.retryAt, e)
		m.term.Submit(e.op())
	}
}
