package server

import (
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
		b.must(r.rollAndCheckpoint())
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
		_, err := r.release(b.Context())
		b.must(err)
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
		b.must(r.rollAndCheckpoint())
		time.Sleep(time.Minute)
		b.must(r.add(rows, rows+1))
	}, func(s *Server) { s.budget.tableBytes, s.budget.largeTableBytes = 1, 1 })
}

func TestASmallNodeWritesLargeTablesBeforeItRefusesRows(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		if rows, refusal := b.grow(b.open(), lsm.FullListedBytes*5/4); refusal != nil {
			t.Errorf("after %d rows a write got %v", rows, refusal)
		}
	}, func(s *Server) { s.budget.tableBytes = 1 })
}
