package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Snapshots need the leader and every range, but renames and events elsewhere do not. So a backup
// holds those up through a failover, and no longer. Only its progress depends on holding them up.

var errOutage = errors.New("no coordinator leads, or a range is not served; strake status says why")

// outages has the time since which each range has been seen not to serve. The ID zero stands for the leader.
type outages map[partition.RangeID]time.Time

// look returns those that there are now.
func (o outages) look(ctx context.Context, leader rpc.Caller) outages {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	asked, now := time.Now(), outages{}
	status, err := partition.Status.Call(ctx, leader, rpc.None{})
	if err != nil {
		status.Ranges = []partition.RangeStatus{{}}
	}
	for _, r := range status.Ranges {
		if since, known := o[r.ID]; known && r.Condition != partition.RangeServing {
			now[r.ID] = since
		} else if r.Condition != partition.RangeServing {
			now[r.ID] = asked
		}
	}
	return now
}

func (o outages) anySince(t time.Time) bool {
	for _, since := range o {
		if !since.After(t) {
			return true
		}
	}
	return false
}

// untilOutage returns a context that ends, with the cause errOutage, once one has lasted for longer than a failover may.
func untilOutage(ctx context.Context, leader rpc.Caller) (_ context.Context, stop context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		var seen outages
		for range wait.Beats(ctx, renewalInterval) {
			asked := time.Now()
			seen = seen.look(ctx, leader)
			if seen.anySince(asked.Add(-limits.Gap)) {
				cancel(errOutage)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watching.Wait()
	}
}

// outwaitOutages returns once those that there are at first have ended.
func outwaitOutages(ctx context.Context, leader rpc.Caller) error {
	seen := outages{}.look(ctx, leader)
	began := time.Now()
	return persist(ctx, func(ctx context.Context) error {
		if !seen.anySince(began) {
			return nil
		}
		seen = seen.look(ctx, leader)
		return errOutage
	})
}
