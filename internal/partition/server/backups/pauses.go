package backups

import (
	"slices"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Pauses are those that backups have asked of a server.
type Pauses struct {
	mu  sync.Mutex
	all []movePause
}

type movePause struct {
	partition.Pause
	until time.Duration // An uptime.
}

// Apply begins, renews or ends a pause.
func (m *Pauses) Apply(pause partition.Pause, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.all = slices.DeleteFunc(m.all, func(p movePause) bool { return p.until <= now || p.ID == pause.ID && p.Tenant == pause.Tenant })
	if !pause.End {
		m.all = append(m.all, movePause{pause, now + partition.MovePause})
	}
}

func (m *Pauses) any(now time.Duration, matches func(tenant string) bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.all, func(p movePause) bool { return now < p.until && matches(p.Tenant) })
}

// Cover reports whether the moves of a key's tenant are paused.
func (m *Pauses) Cover(key []byte, now time.Duration) bool {
	return m.any(now, func(tenant string) bool { return tenant == string(keys.Tenant(key)) })
}

// HoldUpRenames reports whether a client's rename may be waiting within an interval.
func (m *Pauses) HoldUpRenames(within keys.Interval, now time.Duration) bool {
	return m.any(now, func(tenant string) bool {
		return tenant != partition.Deliveries && within.Overlaps(keys.Prefixed([]byte(tenant+"/")))
	})
}

// CoverDeliveries reports whether the outboxes must deliver nothing.
func (m *Pauses) CoverDeliveries(now time.Duration) bool {
	return m.any(now, func(tenant string) bool { return tenant == partition.Deliveries })
}
