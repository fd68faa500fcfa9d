package server

import (
	"context"
	"sync/atomic"

	"strake/internal/admission"
	"strake/internal/partition/collector"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// resources are what all the ranges of a server share. They are safe for concurrent use.
type resources struct {
	budget    budget
	counters  counters
	admission *admission.Controller

	flushing, snapshotting, collecting, counting wait.Slots
	compacting                                   compactionSlots
	collectorMemory                              collector.Memory

	memtableBytes   atomic.Int64             // Of all ranges. It is exact at each maintenance tick, and an estimate in between.
	compactionLag   atomic.Int32             // As of the last maintenance tick.
	logBound        atomic.Pointer[logBound] // Likewise.
	valuesNearLimit atomic.Bool              // Flushes will soon have no memory to leave values in the log.
	flushesAwaited  atomic.Bool              // A range whose writes are paced waits for a slot, as of the last maintenance tick.
	flushProgress   flushProgress
	tickNow         wait.Signal // Asks for a maintenance tick ahead of its time.
}

func (s *resources) init(memoryBytes int64, controller *admission.Controller) {
	s.budget, s.admission, s.tickNow = divide(memoryBytes), controller, wait.NewSignal()
	s.logBound.Store(new(boundLogs(0, s.budget.flushBytes)))
	s.flushing, s.snapshotting = wait.NewSlots(maxFlushes), wait.NewSlots(1)
	s.collecting, s.counting = wait.NewSlots(1), wait.NewSlots(maxCounts)
	s.collectorMemory = collector.ShareOf(memoryBytes)
}

// withSlot calls work while holding one of the slots.
func withSlot(ctx context.Context, slots wait.Slots, work func() error) error {
	if err := slots.Acquire(ctx); err != nil {
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	defer slots.Release()
	return work()
}
