package server

import (
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/maintenance"
)

func TestMaintenanceRestsOnlyWhileNobodyWaitsForIt(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		expect := func(what string, yield lsm.Yield, want time.Duration) {
			began := time.Now()
			if b.must(yield(b.Context(), time.Microsecond)); time.Since(began) != want {
				b.Errorf("%s rested for %v, want %v", what, time.Since(began), want)
			}
		}
		expect("a flush", r.maintenance.YieldFlush, maintenance.RestsPerSlice*time.Microsecond)
		expect("a compaction", r.maintenance.YieldCompaction, maintenance.RestsPerSlice*time.Microsecond)
		r.server.shared.CompactionLag.Store(maintenance.ReadsSuffering)
		expect("a compaction that reads need", r.maintenance.YieldCompaction, 0)
		r.life.handoverFlushes.Add(1)
		expect("a flush that the manager awaits", r.maintenance.YieldFlush, 0)
		r.life.handoverFlushes.Add(-1)
		r.life.phase.Store(uint32(partition.Closing))
		expect("a flush that requests await", r.maintenance.YieldFlush, 0)
	})
}

func TestWritesAreRejectedWhenMemtablesTakeTooMuch(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		synctest.Wait() // For the tick that follows an opening.
		b.server.shared.MemtableBytes.Store(b.server.shared.Budget.MemtableBytes + 1)
		if !r.isStalled(jobOfSize(partition.Writes, 1)) {
			b.Error("a write may start")
		}
	})
}

func TestAWriteNeedsRoomInTheMemtablesForItsOwnBytes(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		synctest.Wait() // For the tick that follows an opening.
		b.server.shared.MemtableBytes.Store(b.server.shared.Budget.MemtableBytes - 1000)
		if r.isStalled(jobOfSize(partition.Writes, 1000)) || !r.isStalled(jobOfSize(partition.Writes, 1001)) {
			b.Error("room for 1,000 bytes should admit just that many")
		}
		b.server.shared.MemtableBytes.Store(b.server.shared.Budget.MemtableBytes / 2)
		if r.isStalled(jobOfSize(partition.Writes, int(b.server.shared.Budget.MemtableBytes))) {
			b.Error("a large write waits for a flush that is not due")
		}
	})
}
