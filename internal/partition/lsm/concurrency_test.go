package lsm

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"strake/internal/partition/keys"
)

// Batch n puts n in a ring of slots and deletes what was put ringRows batches
// before. So a snapshot's whole contents follow from its Seq, and puts keep landing
// in stretches of tombstones that readers are recording as gaps.
const (
	ringSlots = 400
	ringRows  = 30
)

func ringKey(seq uint64) []byte { return numberedKey(int(seq % ringSlots)) }

func checkRing(s *Snapshot) error {
	oldest := max(s.Seq(), ringRows) - ringRows + 1
	it, seen := s.Scan(keys.Interval{}), uint64(0)
	for ; it.Next(); seen++ {
		if seq := binary.BigEndian.Uint64(it.Value()); seq < oldest || seq > s.Seq() {
			return fmt.Errorf("snapshot %d shows the row of batch %d", s.Seq(), seq)
		}
	}
	if it.Err() != nil || seen != min(s.Seq(), ringRows) {
		return fmt.Errorf("snapshot %d has %d rows: %v", s.Seq(), seen, it.Err())
	}
	for seq, want := range map[uint64]bool{s.Seq(): s.Seq() > 0, s.Seq() + 1: false, oldest - 1: false} {
		if _, found, err := s.Get(ringKey(seq)); err != nil || found != want {
			return fmt.Errorf("snapshot %d, row of batch %d: found is %t: %v", s.Seq(), seq, found, err)
		}
	}
	return nil
}

func TestReadersRaceWithWritesFlushesAndCompactions(t *testing.T) {
	f := newFixture(t, 64<<10, 1<<10)
	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	repeat := func(work func() error) {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := work(); err != nil && ctx.Err() == nil {
					t.Error(err)
					stop()
				}
				runtime.Gosched()
			}
		})
	}
	for _, snapshot := range []func(context.Context) Snapshot{f.Latest, f.Durable, f.Latest, f.Durable} {
		repeat(func() error {
			s := snapshot(ctx)
			defer s.Release()
			return checkRing(&s)
		})
	}
	var jobs sync.RWMutex // Held exclusively to learn which tables' jobs have returned.
	repeat(func() error {
		jobs.RLock()
		defer jobs.RUnlock()
		return f.Flush(ctx)
	})
	repeat(func() error {
		jobs.RLock()
		defer jobs.RUnlock()
		return f.Compact(ctx, Needed)
	})
	repeat(func() error {
		jobs.Lock()
		settled := f.store.newestID()
		jobs.Unlock()
		f.store.collect(settled, f.Tree)
		return nil
	})

	for seq := uint64(1); seq <= 15_000 && ctx.Err() == nil; seq++ {
		var b Batch
		b.Put(ringKey(seq), binary.BigEndian.AppendUint64(nil, seq))
		b.Delete(ringKey(seq + ringSlots - ringRows))
		f.must(f.Apply(seq, b))
		if seq%3 == 0 {
			f.SetDurable(seq)
			runtime.Gosched()
		}
		if seq%210 == 0 {
			f.Freeze()
		}
	}
}
