package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Records of any size share the log's batches, and are then read by a replay, and from a checkpoint's tables.
func TestEveryRecordThatWasAcknowledgedIsRead(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	withBench(t, 0, trueTime, func(b *bench) {
		r, want := b.open(), map[string][]byte{}
		var writing sync.WaitGroup
		for _, bits := range random.Perm(23) {
			key, value := keys.AppendRow([]byte("acct/p"), fmt.Sprint(bits)), make([]byte, 1<<bits-1+random.IntN(3))
			_, _ = source.Read(value[:random.IntN(len(value)+1)]) // The rest can be packed.
			want[string(key)] = value
			writing.Go(func() {
				b.must(r.write(func(tx partition.Tx) {
					const keyBytes = 32 << 10
					tx.Put(key, partition.Row{Value: value})
					for size := len(value); bits%8 == 0 && size+2*keyBytes < maxRecordBytes; size += keyBytes {
						tx.Delete(bytes.Repeat([]byte("k"), keyBytes))
					}
				}))
			})
		}
		writing.Wait()
		for _, from := range []string{"log", "tables"} {
			r = b.takeOver()
			b.must(r.write(func(tx partition.Tx) {
				for key, value := range want {
					if row, found, err := tx.Get([]byte(key)); !found || !bytes.Equal(row.Value, value) {
						t.Errorf("from the %s, %d bytes are read as %d: %v", from, len(value), len(row.Value), err)
					}
				}
			}))
			b.must(r.maintenance.Checkpoints.CheckpointOnce())
		}
	})
}

// The last has four minimum versions for each of the most accounts that a cluster may have.
func TestEveryCheckpointThatWasWrittenIsRead(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	withBench(t, 0, trueTime, func(b *bench) {
		r, raised := b.open(), []partition.Guard(nil)
		for _, count := range []int{1, 24, 256, 40_000} {
			var writing sync.WaitGroup
			for len(raised) < count {
				guard := partition.Guard{Scope: fmt.Sprintf("%0*d", 6+random.IntN(58), len(raised)), Version: max(1, random.Uint64()>>random.IntN(64))}
				raised = append(raised, guard)
				writing.Go(func() { b.must(r.write(func(tx partition.Tx) { tx.RaiseMinVersion(guard) })) })
				if len(raised)%500 == 0 {
					writing.Wait()
				}
			}
			writing.Wait()
			b.must(r.maintenance.Checkpoints.CheckpointOnce())
			r = b.takeOver()
			for _, guard := range raised {
				if got := r.versions.ByScope().Of(guard.Scope); got != guard.Version {
					t.Fatalf("among %d minimum versions, %+v is read as %d", count, guard, got)
				}
			}
		}
	})
}
