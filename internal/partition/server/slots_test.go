package server

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
)

func (b *bench) openMore(count int) (ranges []*Range) {
	for id := range partition.RangeID(count) {
		assigned := partition.Range{ID: firstRange.ID + 1 + id, Epoch: 1}
		b.must(b.streams.Relink(nil, []stream.SetID{stream.SetID(assigned.ID)}))
		ranges = append(ranges, b.openRange(assigned))
	}
	return ranges
}

func putRandomRows(count int) func(partition.Tx) {
	return func(tx partition.Tx) {
		for range count {
			value := make([]byte, 200)
			rand.Read(value)
			tx.Put([]byte(rand.Text()), partition.Row{Value: value})
		}
	}
}

func TestSnapshotsOfManyRangesDoNotHoldUpAFlush(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		busy, others := b.open(), b.openMore(60)
		for _, r := range append(others, busy) {
			b.must(r.write(putRandomRows(1)))
		}
		var left sync.WaitGroup
		taken := make(chan error, len(others))
		for _, r := range others {
			left.Go(func() { _, err := r.snapshot(b.Context()); taken <- err })
		}
		time.Sleep(10 * syncLatency)
		for busy.commits.flushWanted.Notify(); busy.Tree.Stats().Runs == 0; {
			time.Sleep(syncLatency)
		}
		if len(taken) > len(others)/4 {
			t.Errorf("the flush waited for %d of %d snapshots", len(taken), len(others))
		}
		left.Wait()
		for range others {
			b.must(<-taken)
		}
	})
}

// Tiny tables make the compactions long.
func TestLongCompactionsDoNotStallAnotherRange(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		small, large := b.open(), b.openMore(maintenance.MaxCompactions)
		for _, r := range large {
			b.must(r.maintenance.Compactions.Turn.Acquire(b.Context()))
			for range 8 {
				b.must(r.write(putRandomRows(1000)))
				b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
			}
		}
		time.Sleep(maintenance.CompactionHorizon) // They have the slots by now.
		for _, r := range large {
			r.maintenance.Compactions.Turn.Release()
		}
		for i := range 2 * maintenance.MaxRuns {
			b.writeSoon(small, func(tx partition.Tx) { tx.Put(fmt.Append(nil, i), partition.Row{Value: []byte("v")}) })
			b.must(small.maintenance.Checkpoints.RollAndCheckpoint())
		}
		for _, r := range large {
			if !r.maintenance.Compactions.Due.Load() {
				t.Fatal("a compaction ended too soon to show anything")
			}
		}
		for _, r := range large {
			for r.maintenance.Compactions.Due.Load() { // One that has given way goes on.
				time.Sleep(time.Second)
			}
		}
	}, func(s *Server) { s.shared.Budget.TableBytes = 4 << 10 })
}

// An operator's compaction has the range's turn, and no slot.
func TestCompactionsThatWaitForTheirTurnHoldNoSlot(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		small := b.open()
		for _, r := range b.openMore(maintenance.MaxCompactions) {
			b.must(r.maintenance.Compactions.Turn.Acquire(b.Context()))
			defer r.maintenance.Compactions.Turn.Release()
			for range 8 {
				b.must(r.write(putRandomRows(10)))
				b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
			}
			if time.Sleep(maintenance.CompactionHorizon); !r.maintenance.Compactions.Due.Load() {
				t.Fatal("no compaction is waiting")
			}
		}
		for i := range 2 * maintenance.MaxRuns {
			b.writeSoon(small, func(tx partition.Tx) { tx.Put(fmt.Append(nil, i), partition.Row{Value: []byte("v")}) })
			b.must(small.maintenance.Checkpoints.RollAndCheckpoint())
		}
	})
}

func TestALongCollectionGivesWayToASnapshotAndThenGoesOn(t *testing.T) {
	const rows, each = 1000, 10 * time.Second
	var expired atomic.Int64
	slowly := func(tx partition.Tx, key []byte) error {
		time.Sleep(each)
		tx.Lock(key)
		tx.Delete(key)
		expired.Add(1)
		return nil
	}
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) {
			for i := range rows {
				tx.Put(fmt.Append(nil, i), partition.Row{Value: []byte("v"), ExpiresAt: tx.Now()})
			}
		}))
		for expired.Load() == 0 {
			time.Sleep(time.Second)
		}
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		_, err := r.snapshot(ctx)
		if b.must(err); expired.Load() == rows {
			t.Fatal("the collection ended too soon to show anything")
		}
		for began := time.Now(); expired.Load() < rows; time.Sleep(time.Second) {
			if time.Since(began) > rows*each {
				t.Fatalf("only %d rows have been collected", expired.Load())
			}
		}
	}, func(s *Server) { s.config.Application.Expire = slowly })
}

func TestEveryCollectionAheadOfASnapshotGivesWay(t *testing.T) {
	var begun atomic.Bool
	slowly := func(tx partition.Tx, key []byte) error {
		begun.Store(true)
		time.Sleep(10 * time.Second)
		tx.Lock(key)
		tx.Delete(key)
		return nil
	}
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) {
			for i := range 1000 {
				tx.Put(fmt.Append(nil, i), partition.Row{Value: []byte("v"), ExpiresAt: tx.Now()})
			}
		}))
		for !begun.Load() {
			time.Sleep(time.Second)
		}
		var queued sync.WaitGroup
		defer queued.Wait()
		ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
		defer cancel()
		for range 2 {
			queued.Go(func() { _ = r.maintenance.Collections.Collect(ctx, true) })
		}
		time.Sleep(time.Second)
		_, err := r.snapshot(ctx)
		b.must(err)
	}, func(s *Server) { s.config.Application.Expire = slowly })
}
