package server

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/maintenance"
)

// writeSoon fails unless a write is taken well before the range would be flushed for being idle.
func (b *bench) writeSoon(r *Range, change func(partition.Tx)) {
	b.Helper()
	for began := time.Now(); r.write(change) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*maintenance.TickInterval {
			b.Fatalf("writes are still stalled, with %+v", r.Tree.Stats())
		}
	}
}

// discardMany takes about a MiB of memory, and very little of the log.
func discardMany(tx partition.Tx) {
	for i := range 256 {
		tx.Discard(keys.Interval{Start: []byte{byte(i), 0}, End: []byte{byte(i), 1}})
	}
}

func TestWritesThatTakeMuchMemoryAndLittleLogAreFlushedInTime(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		for range 2 * maintenance.MaxUnflushedBytes >> 20 {
			b.writeSoon(r, discardMany)
		}
	})
}

func TestMemoryThatStandbysHoldIsMadeUpForByFlushes(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, holder := b.open(), new(standby)
		for range 8 {
			b.writeSoon(r, discardMany)
		}
		holder.bytes.Store(b.server.shared.Budget.MemtableBytes - 4<<20)
		b.server.mu.Lock()
		b.server.standbys[partition.Assignment{}] = holder
		b.server.mu.Unlock()
		time.Sleep(maintenance.TickInterval)
		b.writeSoon(r, discardMany)
	})
}

func TestRangeThatHasJustOpenedCompactsBeforeItsRunsStallIt(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		for i := range 2 * maintenance.MaxRuns {
			b.writeSoon(r, func(tx partition.Tx) { tx.Put(fmt.Append(nil, i), partition.Row{Value: []byte("v")}) })
			b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
		}
	})
}
