package server

import (
	"testing"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// The catalog's range has forgotten a delete, and this one has not.
func TestADiscardFromBeforeARecoveryTakesNoLaterWrite(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		table, floor := keys.Prefixed([]byte("table/")), partition.Guard{Scope: "tables", Version: 2}
		b.must(b.open().write(func(tx partition.Tx) {
			tx.RaiseFloor(floor)
			tx.Discard(table)
		}))
		r := b.openRange(partition.Range{ID: firstRange.ID, Epoch: coordinator.RecoveryStride})
		for version, refused := range map[uint64]bool{floor.Version: true, coordinator.RecoveryStride: false} {
			if r.belowFloor(&job{request: partition.Request{Guard: partition.Guard{Scope: floor.Scope, Version: version}}}) != refused {
				t.Errorf("version %d: refused is not %t", version, refused)
			}
		}
		b.must(r.write(func(tx partition.Tx) { tx.Put(keys.AppendRow([]byte("table/p"), "row"), partition.Row{}) }))
		b.must(r.checkpoint(b.Context()))
		snapshot := r.tree.Latest(b.Context())
		defer snapshot.Release()
		if !snapshot.Scan(table).Next() {
			t.Error("the row is gone")
		}
	})
}
