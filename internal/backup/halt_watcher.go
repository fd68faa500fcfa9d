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

// HaltWatcher ends the halts that hold up a server's ranges, if their backups have stalled or died.
type HaltWatcher struct {
	cluster Cluster
	log     *slog.Logger
	halts   chan partition.Halt
	busy    sync.Map // The halts that it is seeing to.
}

// NewHaltWatcher makes one for a partition server.
func NewHaltWatcher(endpoint *rpc.Endpoint, leader rpc.Caller, executor partition.Executor, log *slog.Logger) *HaltWatcher {
	c := Cluster{Workers: Workers{Endpoint: endpoint}, Leader: leader, Accounts: account.Registry{Executor: executor}}
	return &HaltWatcher{cluster: c, log: log, halts: make(chan partition.Halt, haltsAtOnce)}
}

// HeldUp is for partition.Application. It may ignore a call, since whatever waits will ask again.
func (w *HaltWatcher) HeldUp(h partition.Halt) {
	if _, busy := w.busy.Load(h); !busy {
		select {
		case w.halts <- h:
		default:
		}
	}
}

// Run returns once ctx has ended.
func (w *HaltWatcher) Run(ctx context.Context) {
	var working sync.WaitGroup
	defer working.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case h := <-w.halts:
			if _, busy := w.busy.LoadOrStore(h, true); !busy {
				working.Go(func() {
					defer w.busy.Delete(h)
					w.seeTo(ctx, h)
					_ = wait.Sleep(ctx, retryPause)
				})
			}
		}
	}
}

// seeTo lifts a halt in one range, unless another is at work on it. If the snapshots cannot be taken, renames go on without them.
func (w *HaltWatcher) seeTo(ctx context.Context, halted partition.Halt) {
	h := w.cluster.halting(halted.Tenant)
	err := h.finish(ctx, halted.Number)
	if errors.Is(err, errAnothersTurn) || ctx.Err() != nil {
		return
	} else if err != nil {
		w.log.Warn("could not take the snapshots for a backup that has stalled", "account", halted.Tenant, "error", err)
	}
	h.release(ctx, halted.Number, keys.Interval{Start: []byte(halted.At), End: []byte(halted.At + "\x00")}, err)
}
