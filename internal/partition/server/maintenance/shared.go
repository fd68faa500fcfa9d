package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/partition/collector"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

// Shared are what all the ranges of a server share. They are safe for concurrent use.
type Shared struct {
	Budget    budget
	Counters  workCounters
	Cache     *lsm.Cache
	admission *admission.Controller
	streams   *client.Client
	uptime    func() time.Duration

	compactionSchedule compactionSchedule
	Values             valuePolicy

	Flushing, snapshotting, Collecting, counting wait.Slots
	compacting                                   compactionSlots
	CollectorMemory                              collector.Memory

	MemtableBytes   atomic.Int64             // Of all ranges. It is exact at each maintenance tick, and an estimate in between.
	CompactionLag   atomic.Int32             // As of the last maintenance tick.
	LogBound        atomic.Pointer[LogBound] // Likewise.
	valuesNearLimit atomic.Bool              // Flushes will soon have no memory to leave values in the log.
	flushesAwaited  atomic.Bool              // A range whose writes are paced waits for a slot, as of the last maintenance tick.
	flushProgress   flushProgress
	TickNow         wait.Signal // Asks for a maintenance tick ahead of its time.
}

// workCounters run from the server's start.
type workCounters struct {
	Checkpoints, Compactions, Collections                     atomic.Int64
	LoggedBytes, FlushedBytes, CompactedBytes, CollectedBytes atomic.Int64
}

// Init must come before any other use.
func (s *Shared) Init(memoryBytes int64, values ValueLimits, controller *admission.Controller, streams *client.Client, uptime func() time.Duration) {
	s.Budget, s.admission, s.streams, s.uptime, s.TickNow = divide(memoryBytes), controller, streams, uptime, wait.NewSignal()
	s.Cache, s.Values.Limits = lsm.NewCache(s.Budget.cacheBytes), values.withDefaults(s.Budget.cacheBytes)
	s.LogBound.Store(new(BoundLogs(0, s.Budget.flushBytes)))
	s.Flushing, s.snapshotting = wait.NewSlots(MaxFlushes), wait.NewSlots(1)
	s.Collecting, s.counting = wait.NewSlots(1), wait.NewSlots(maxCounts)
	s.CollectorMemory = collector.ShareOf(memoryBytes)
}

// withSlot calls work while holding one of the slots.
func withSlot(ctx context.Context, slots wait.Slots, work func() error) error {
	if err := slots.Acquire(ctx); err != nil {
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	defer slots.Release()
	return work()
}

// IsTight reports whether the server would soon have to stall writes for lack of memory.
func (s *Shared) IsTight() bool { return s.Budget.isTight(s.MemtableBytes.Load()) }

// TakesWrite reports whether the memtables have room for a write.
func (s *Shared) TakesWrite(bytes int) bool {
	return s.Budget.takesWrite(s.MemtableBytes.Load(), int64(bytes))
}

// CountRow takes a row that is about to be logged.
func (s *Shared) CountRow(head, value []byte) { s.Values.count(head, value) }
