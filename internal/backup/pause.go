package backup

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	renewalInterval = partition.MovePause / 3

	// drainTime lets deliveries that had begun before a pause end.
	drainTime = 200 * time.Millisecond
)

// pauser has all servers hold up the renames of some accounts, or the deliveries of events. So a range finds
// the pause in force wherever a split, a merge, a move or a failover takes it. Only progress depends on that.
type pauser struct {
	endpoint *rpc.Endpoint
	leader   rpc.Caller
	id       uint64
	tenants  []string
	status   partition.ClusterStatus // The last that was read, so that the pause outlasts the loss of the leader.
}

// keepPaused begins a pause, and returns once what was under way has had time to drain.
func (s *survey) keepPaused(ctx context.Context, tenants []string) (resume func()) {
	var renewing sync.WaitGroup
	p := &pauser{endpoint: s.endpoint, leader: s.leader, id: rand.Uint64(), tenants: tenants}
	paused, stop := untilOutage(ctx, s.leader)
	p.tell(ctx, false)
	renewing.Go(func() {
		for range wait.Beats(paused, renewalInterval) {
			p.tell(paused, false)
		}
	})
	_ = wait.Sleep(ctx, drainTime)
	return func() {
		stop()
		renewing.Wait()
		p.tell(ctx, true)
	}
}

func (p *pauser) readStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, renewalInterval)
	defer cancel()
	if status, err := partition.Status.Call(ctx, p.leader, rpc.None{}); err == nil && len(status.Ranges) > 0 {
		p.status = status
	}
}

func (p *pauser) tell(ctx context.Context, end bool) {
	p.readStatus(ctx)
	ctx, cancel := context.WithTimeout(ctx, renewalInterval)
	defer cancel()
	var telling sync.WaitGroup
	for _, tenant := range p.tenants {
		for _, server := range p.status.Servers {
			if server.Up || server.Presumed || server.Ranges > 0 {
				telling.Go(func() {
					_, _ = partition.PauseMoves.Call(ctx, server.Node.Peer(p.endpoint), partition.Pause{Tenant: tenant, ID: p.id, End: end})
				})
			}
		}
	}
	telling.Wait()
}
