package manager

import (
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
	"strake/internal/rpc"
)

// hearOfSurge takes an owner's word for what its next heartbeats will show.
func (m *Manager) hearOfSurge(surge partition.Surge) (rpc.None, error) {
	r, now := m.ranges.byID[surge.Assignment.Range], time.Now()
	if r == nil || r.Assignment() != surge.Assignment || !r.settled() || r.queue.Standing >= fallShowsFrom { // By then its owner has forgotten what is usual.
		return rpc.None{}, nil
	}
	r.report.RequestsPerSecond, r.report.BytesPerSecond, r.report.Load = surge.RequestsPerSecond, surge.BytesPerSecond, surge.Load
	r.samples, r.scans, r.sampledAt = surge.Samples, nil, now
	served := workOf(r.report)
	r.queue = balancer.Queue{Standing: surge.Delay, Delay: surge.Delay, Offered: surge.Excess * served, Served: served}
	r.queuedAt, r.risenAt = now, now
	r.owner.saturation.queuedAt, r.owner.saturation.risenAt = now, now
	m.Health.NoteSaturated(r.owner.member.Addr)
	return rpc.None{}, nil
}

// balanceAfter is locked for the surges that have come together. A heartbeat that was composed before them must not be heard in between.
func (m *Manager) balanceAfter(hear func()) {
	m.locked(func() {
		hear()
		m.balance(time.Now())
	})
}
