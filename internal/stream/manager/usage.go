package manager

import (
	"context"
	"math"

	"strake/internal/stream"
)

// shareUsage only steers collection, so it is neither stored nor synced.
func (m *Manager) shareUsage(_ context.Context, request stream.UsageRequest) (totals []stream.Usage, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, usage := range request.Usage {
		e := m.extents[usage.Extent]
		if e == nil {
			continue
		}
		claims := m.usage[e]
		if claims == nil {
			claims = map[stream.SetID]int64{}
		}
		claims[request.Set] = usage.LiveBytes
		totals = append(totals, stream.Usage{Extent: e.id, LiveBytes: m.liveBytes(e, claims)})
		if e.listings > 1 {
			m.usage[e] = claims
		} else {
			delete(m.usage, e)
		}
	}
	return totals, nil
}

// liveBytes adds up the claims of the sets that still list e, and prunes the rest.
func (m *Manager) liveBytes(e *extent, claims map[stream.SetID]int64) (total int64) {
	for id, bytes := range claims {
		if s := m.sets[id]; s != nil && s.lists(e) {
			total += bytes
		} else {
			delete(claims, id)
		}
	}
	whole := e.length
	if !e.sealed {
		whole = math.MaxInt64
	}
	if len(claims) < int(e.listings) {
		return whole
	}
	return min(total, whole)
}
