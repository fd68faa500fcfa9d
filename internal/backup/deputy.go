package backup

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Deputy ends the halts that hold up a server's ranges, if their backups have stalled or died.
type Deputy struct {
	cluster Cluster
	log     *slog.Logger
	halts   chan partition.Halt
	busy    sync.Map // The halts that it is seeing to.
}

// NewDeputy makes one for a partition server.
func NewDeputy(endpoint *rpc.Endpoint, leader rpc.Caller, executor partition.Executor, log *slog.Logger) *Deputy {
	c := Cluster{Workers: Workers{Endpoint: endpoint}, Leader: leader, Accounts: account.Registry{Executor: executor}}
	return &Deputy{cluster: c, log: log, halts: make(chan partition.Halt, haltsAtOnce)}
}

// HeldUp is for partition.Application. It may ignore a call, since whatever waits will ask again.
func (d *Deputy) HeldUp(h partition.Halt) {
	if _, busy := d.busy.Load(h); !busy {
		select {
		case d.halts <- h:
		default:
		}
	}
}

// Run returns once ctx has ended.
func (d *Deputy) Run(ctx context.Context) {
	var working sync.WaitGroup
	defer working.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case h := <-d.halts:
			if _, busy := d.busy.LoadOrStore(h, true); !busy {
				working.Go(func() {
					defer d.busy.Delete(h)
					d.seeTo(ctx, h)
					_ = wait.Sleep(ctx, retryPause)
				})
			}
		}
	}
}

// seeTo lifts a halt in one range, unless another is at work on it. If the snapshots cannot be taken, renames go on without them.
func (d *Deputy) seeTo(ctx context.Context, halted partition.Halt) {
	h := d.cluster.halting(halted.Tenant)
	err := h.finish(ctx, halted.Number)
	if errors.Is(err, errClaimed) || ctx.Err() != nil {
		return
	} else if err != nil {
		d.log.Warn("could not take the snapshots for a backup that has stalled", "account", halted.Tenant, "error", err)
	}
	h.release(ctx, halted.Number, keys.Interval{Start: []byte(halted.At), End: []byte(halted.At + "\x00")}, err)
}
