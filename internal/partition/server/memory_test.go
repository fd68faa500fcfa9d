package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

func TestAWriteWhoseReplyIsOverItsLimitIsNotApplied(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, applied := b.open(), false
		put := &partition.Command{Op: 1, Effect: partition.Writes, Footprint: partition.Times(3), Run: func(tx partition.Tx, request partition.Request) (_ []byte, err error) {
			_, applied, err = tx.Get(request.Key)
			tx.Put(request.Key, partition.Row{})
			return make([]byte, 1000), err
		}}
		b.server.commands[put.Op] = put
		for _, try := range []struct {
			limit, needed int
			appliedBefore bool
		}{{2999, 3000, false}, {3000, 0, false}, {0, 0, true}} {
			envelope := partition.Envelope{
				Assignment: r.assignment, Op: put.Op, Attempt: partition.Attempt{Sent: b.server.readClock(), Timeout: time.Minute},
				Request: partition.Request{Key: []byte("account/key"), ReplyLimit: try.limit},
			}
			_, err := b.server.config.Endpoint.Peer(serverAddr).Call(b.Context(), partition.Execute, envelope.AppendHead(nil), nil)
			needed, _ := partition.ParseFailure(err).(partition.NeedsReplyLimit)
			if int(needed) != try.needed || (err == nil) != (try.needed == 0) || applied != try.appliedBefore {
				b.Errorf("%+v: got %v, and applied before: %t", try, err, applied)
			}
		}
	})
}

// The rows are too few for a long scan. No pool is larger than poolBytes.
func TestCommandsGatherNoMoreThanTheServerHasMemoryFor(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		const rows, rowBytes, callers, poolBytes = 16, 64 << 10, 200, 64 << 20
		r := b.open()
		b.must(r.write(func(tx partition.Tx) {
			for i := range rows {
				tx.Put(fmt.Append(nil, i), partition.Row{Value: make([]byte, rowBytes)})
			}
		}))
		for op, effect := range []partition.Effect{partition.Reads, partition.Writes} {
			var gathered, tooMuch atomic.Int64
			b.server.commands[op] = &partition.Command{Op: partition.Op(op), Effect: effect, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
				cursor := tx.Scan(keys.Interval{})
				for cursor.Next() {
					defer gathered.Add(-rowBytes)
					if held := gathered.Add(rowBytes); held > poolBytes {
						tooMuch.Store(held)
					}
					time.Sleep(20 * time.Millisecond)
				}
				return nil, cursor.Err()
			}}
			var calls sync.WaitGroup
			for range callers {
				calls.Go(func() {
					if err := b.send(r, b.server.commands[op], time.Minute); err != nil {
						b.Error(err)
					}
				})
			}
			if calls.Wait(); tooMuch.Load() > 0 {
				b.Errorf("with effect %d, commands held %d bytes at once", effect, tooMuch.Load())
			}
		}
	})
}
