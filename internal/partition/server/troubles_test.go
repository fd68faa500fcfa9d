package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/lsm/sstable"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
)

func (b *bench) expectTroubles(want ...string) {
	b.Helper()
	var got []string
	for _, trouble := range b.server.report(nil, 0).Troubles {
		got = append(got, trouble.Work)
	}
	if !slices.Equal(got, want) {
		b.Errorf("the server reports trouble with %q, want %q", got, want)
	}
}

// flawedStore fails the reads of one table's first blocks.
type flawedStore struct {
	lsm.Store
	table atomic.Uint64
}

func (s *flawedStore) Read(ctx context.Context, id lsm.TableID, tableBytes, offset, length int64) ([]byte, error) {
	if uint64(id) == s.table.Load() && offset == 0 {
		return nil, sstable.ErrCorrupt
	}
	return s.Store.Read(ctx, id, tableBytes, offset, length)
}

func TestACompactionThatKeepsFailingFreesItsTablesAndIsReported(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, value := b.open(), make([]byte, 2<<10)
		rand.NewChaCha8([32]byte{}).Read(value)
		for range 2 {
			b.must(r.write(func(tx partition.Tx) {
				for n := range 40 {
					tx.Put(fmt.Appendf(nil, "acct/%02d", n), partition.Row{Value: value})
				}
			}))
			b.must(r.maintenance.Checkpoints.CheckpointOnce())
		}
		// A second compactor of the same range works on a copy of its tree, whose last table is flawed.
		b.must(r.maintenance.Compactions.Turn.Acquire(b.Context()))
		before, store := r.Tree.Checkpoint(), &flawedStore{Store: r.Tables}
		store.table.Store(uint64(slices.Max(before.Tables)))
		config, storage := *r.maintenance.Config, r.Storage
		tree, err := lsm.Open(lsm.Config{Store: store, Cache: lsm.NewCache(0), TableBytes: 16 << 10}, before.Manifest)
		b.must(err)
		storage.Tree, config.Storage = tree, &storage
		flawed := maintenance.NewCompactor(&config, r.maintenance.Checkpoints.Commit, 0)
		r.maintenance.Compactions.Start() // It waits for its turn, and so drops nothing meanwhile.
		go flawed.Retry("compacting", flawed.CompactEverything)

		time.Sleep(3 * time.Minute)
		if tables := len(r.Set.Extents(stream.Rows)); tables > 3*len(before.Tables) || b.server.shared.Counters.CompactedBytes.Load() == 0 {
			t.Errorf("the range has %d tables, and needs %d", tables, len(before.Tables))
		}
		b.expectTroubles("compacting")
	}, func(s *Server) { s.shared.Budget.TableBytes = 16 << 10 })
}

func TestARangeIsReportedForAsLongAsItHasUnreadableRows(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, key := b.open(), keys.AppendRow([]byte("acct/p"), "r")
		b.must(r.write(func(t partition.Tx) { t.(*tx).record.Batch.Put(key, []byte{0xff}) }))
		b.expectTroubles()
		if r.write(func(tx partition.Tx) { _, _, _ = tx.Get(key) }) == nil {
			t.Error("a malformed row was read")
		}
		b.expectTroubles(partition.ReadingRows)
		time.Sleep(10 * time.Minute)
		b.expectTroubles(partition.ReadingRows)
		b.must(r.write(func(tx partition.Tx) { tx.Delete(key) }))
		time.Sleep(2 * time.Minute)
		b.expectTroubles()
	})
}
