package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
)

const longKeyBytes, rowsPerStep = 32 << 10, 20

// longKey is in one partition key, and shares no more than its number with the others.
func longKey(n int) []byte {
	noise := make([]byte, longKeyBytes)
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(noise)
	return keys.AppendRow([]byte("one"), append(fmt.Appendf(nil, "%05d", n), noise...))
}

// add puts rows as a client's write does.
func (r *Range) add(from, to int) error {
	finished := make(chan error, 1)
	put := func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		for n := from; n < to; n++ {
			tx.Put(longKey(n), partition.Row{})
		}
		return nil, nil
	}
	j := &job{r: r, command: &partition.Command{Effect: partition.Writes, Run: put}, finished: func(err error) { finished <- err }}
	j.Run()
	return <-finished
}

// grow adds rows until their keys take so many bytes, or that is refused. Every checkpoint must succeed.
func (b *bench) grow(r *Range, keyBytes int) (rows int, refusal error) {
	for ; rows*longKeyBytes < keyBytes; rows += rowsPerStep {
		if err := r.add(rows, rows+rowsPerStep); err != nil {
			return rows, err
		}
		b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
		time.Sleep(2 * time.Second)
	}
	return rows, nil
}

func TestARangeRefusesRowsBeforeItsRootIsTooLargeAndDeletesMakeRoom(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		rows, refusal := b.grow(r, rpc.MaxBodyBytes*5/4) // Each row is a table.
		if rpc.CodeOf(refusal) != rpc.Full {
			t.Fatalf("after %d rows a write got %v", rows, refusal)
		}
		b.release(r)
		r = b.openRange(partition.Range{ID: firstRange.ID, Epoch: firstRange.Epoch + 1})
		if time.Sleep(time.Second); rpc.CodeOf(r.add(rows, rows+1)) != rpc.Full {
			t.Fatal("its next owner takes more")
		}
		for n := range rows {
			b.must(r.write(func(tx partition.Tx) {
				if _, found, err := tx.Get(longKey(n)); !found {
					t.Errorf("row %d is missing: %v", n, err)
				}
				if n%3 > 0 {
					tx.Delete(longKey(n))
				}
			}))
		}
		b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
		time.Sleep(time.Minute)
		b.must(r.add(rows, rows+1))
	}, func(s *Server) { s.shared.Budget.TableBytes, s.shared.Budget.LargeTableBytes = 1, 1 })
}

func TestASmallNodeWritesLargeTablesBeforeItRefusesRows(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		if rows, refusal := b.grow(b.open(), lsm.FullListedBytes*5/4); refusal != nil {
			t.Errorf("after %d rows a write got %v", rows, refusal)
		}
	}, func(s *Server) { s.shared.Budget.TableBytes = 1 })
}

// The keys that follow it in the range have no rows, and would get none once it was full.
func TestAPartitionThatIsFillingUpIsSplitFromTheUnusedKeysAfterIt(t *testing.T) {
	next := keys.AppendEscaped([]byte("one"), "\x00")
	for end, want := range map[string][]byte{"two": next, string(next): nil} {
		withBench(t, 0, trueTime, func(b *bench) {
			r := b.openRange(partition.Range{ID: firstRange.ID, Epoch: firstRange.Epoch, Bounds: keys.Interval{Start: []byte("one"), End: []byte(end)}})
			b.must(r.add(0, 1))
			if at, err := r.middle(b.Context()); rpc.CodeOf(err) != rpc.Invalid {
				t.Errorf("while it is small, it is split at %q: %v", at, err)
			}
			_, refusal := b.grow(r, lsm.FullListedBytes*3/4)
			b.must(refusal)
			if share := r.report(false).RootShare; share <= 0.5 {
				t.Errorf("it tells the balancer that its root is %.2f full", share)
			}
			if at, err := r.middle(b.Context()); !bytes.Equal(at, want) {
				t.Errorf("a range that ends at %q is split at %q: %v", end, at, err)
			}
		}, func(s *Server) { s.shared.Budget.TableBytes, s.shared.Budget.LargeTableBytes = 1, 1 })
	}
}

// Such rows take so little of their tables that no estimate of the garbage calls for a compaction.
func TestDeletingRowsThatCompressToNothingMakesRoomToo(t *testing.T) {
	const settled = 2 * time.Minute
	key := func(n int) []byte {
		return keys.AppendRow([]byte("one"), append(fmt.Appendf(nil, "%05d", n), make([]byte, longKeyBytes)...))
	}
	withBench(t, 0, trueTime, func(b *bench) {
		r, rows := b.open(), 0
		for ; !r.writes.Full.Load(); rows++ {
			b.must(r.write(func(tx partition.Tx) { tx.Put(key(rows), partition.Row{}) }))
			if rows%rowsPerStep == 0 {
				b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
				time.Sleep(2 * time.Second)
			}
		}
		time.Sleep(settled)
		before := b.server.shared.Counters.Compactions.Load()
		if time.Sleep(settled); !r.writes.Full.Load() || b.server.shared.Counters.Compactions.Load() != before {
			t.Errorf("with nothing to drop, it goes on compacting or has room: %+v", r.Tree.Stats())
		}
		for n := 0; n < rows; n += 2 {
			b.must(r.write(func(tx partition.Tx) { tx.Delete(key(n)) }))
		}
		time.Sleep(settled)
		b.must(r.add(rows, rows+1))
	}, func(s *Server) { s.shared.Budget.TableBytes, s.shared.Budget.LargeTableBytes = 1, 1 })
}
