package server

import (
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
)

// A range's time never goes back, so one write dated by a wrong clock would
// expire its messages and stop its time for good.
func TestAWrongWallClockNeverDatesAWrite(t *testing.T) {
	const skew = 30 * 24 * time.Hour
	var beats atomic.Int64
	for name, clusterTime := range map[string]func() int64{
		"the manager has yet to learn the time": func() int64 {
			if beats.Add(1) < 12 {
				return 0
			}
			return trueTime()
		},
		"heartbeats are slow": func() int64 {
			time.Sleep(partition.HeartbeatTimeout / 2)
			return trueTime()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withBench(t, skew, clusterTime, func(b *bench) {
				var at time.Time
				b.must(b.open().write(func(tx partition.Tx) {
					tx.Lock()
					at = tx.Now()
				}))
				if off := time.Until(at); off.Abs() > partition.HeartbeatTimeout {
					t.Errorf("a write was dated %v from the true time", off)
				}
			})
		})
	}
}

// The transport and the journal each refuse more than 64 MiB at once.
func TestABurstOfLargeWritesIsLoggedOnOneExtent(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, value := b.open(), make([]byte, 4<<20)
		b.must(r.write(func(tx partition.Tx) { tx.Delete([]byte("first")) }))
		b.network.Cut(serverAddr, "a") // Everything waits for a moment.
		time.AfterFunc(100*time.Millisecond, b.network.Heal)
		var writes errgroup.Group
		const burst = 24
		var admitted sync.WaitGroup // All are, before the first few would stall the rest for want of a flush.
		admitted.Add(burst)
		for i := range burst {
			writes.Go(func() error {
				return r.write(func(tx partition.Tx) {
					admitted.Done()
					admitted.Wait()
					tx.Put(fmt.Append(nil, i), partition.Row{Value: value})
				})
			})
		}
		b.must(writes.Wait())
		if switches := b.server.config.Streams.Stats().LogSwitches; switches > 0 {
			t.Errorf("the log left %d sound extents", switches)
		}
	})
}

func TestBacklogsInManyRangesShunNoSoundNode(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		var ranges []*Range
		for id := range partition.RangeID(24) {
			assigned := partition.Range{ID: firstRange.ID + 1 + id, Epoch: 1}
			b.must(b.streams.Relink(nil, []stream.SetID{stream.SetID(assigned.ID)}))
			ranges = append(ranges, b.openRange(assigned))
			b.must(ranges[id].write(func(tx partition.Tx) { tx.Delete([]byte("first")) }))
		}
		b.network.Cut(serverAddr, "a")
		time.AfterFunc(100*time.Millisecond, b.network.Heal)
		var writes errgroup.Group
		value := make([]byte, 4<<20)
		for _, r := range ranges {
			writes.Go(func() error {
				return r.write(func(tx partition.Tx) { tx.Put([]byte("large"), partition.Row{Value: value}) })
			})
		}
		b.must(writes.Wait())
		if switches := b.server.config.Streams.Stats().LogSwitches; switches > 0 {
			t.Errorf("the logs left %d sound extents", switches)
		}
	})
}

func TestTheCollectorNeverRevivesADiscardedRow(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, container := b.open(), keys.Prefixed([]byte("container/"))
		key := keys.AppendRow([]byte("container/blob"), "head")
		b.must(r.runInternal("put", key, func(tx partition.Tx) error {
			if _, err := tx.WriteBlob(make([]byte, 2<<20)); err != nil { // Garbage.
				return err
			}
			span, err := tx.WriteBlob([]byte("live"))
			tx.Put(key, partition.Row{Spans: []stream.Span{span}})
			return err
		}))
		r.Blobs.Roll()
		var others errgroup.Group
		others.Go(func() error { return r.maintenance.Collections.Collect(b.Context(), true) })
		for b.server.config.Streams.Stats().Reads == 0 { // Until it is copying the row's span.
			time.Sleep(syncLatency / 100)
		}
		// The row is discarded, and a flush of that begins, before the copy is done.
		others.Go(func() error {
			return r.write(func(tx partition.Tx) {
				tx.Discard(container)
				tx.Put([]byte("neighbour"), partition.Row{})
			})
		})
		synctest.Wait()
		b.must(r.maintenance.Checkpoints.Checkpoint(b.Context()))
		b.must(others.Wait())

		_, err := r.collectNow(b.Context())
		b.must(err)
		snapshot := r.Tree.Latest(b.Context())
		defer snapshot.Release()
		if snapshot.Scan(container).Next() || r.Collector.LiveBytes() > 0 {
			t.Errorf("the row is still there, with %d bytes of blob data", r.Collector.LiveBytes())
		}
	})
}

func TestSamplesSayHowFarShortScansReach(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		row := func(boundary string) []byte { return keys.AppendRow([]byte(boundary), "row") }
		b.must(r.write(func(tx partition.Tx) {
			for _, boundary := range []string{"b", "c", "d"} {
				tx.Put(row(boundary), partition.Row{})
			}
		}))
		for _, tc := range []struct {
			end  []byte
			rows int
			want *keys.Interval
		}{
			{nil, 2, &keys.Interval{Start: []byte("b"), End: keys.AfterPartition(row("c"))}},
			{[]byte("x"), 9, &keys.Interval{Start: []byte("b"), End: []byte("x")}},
			{nil, 1, nil},
			{keys.AfterPartition(row("b")), 9, nil},
		} {
			b.must(r.write(func(public partition.Tx) {
				cursor := public.Scan(keys.Interval{Start: row("b"), End: tc.end})
				for i := 0; i < tc.rows && cursor.Next(); i++ {
				}
				if got := usageOf(public.(*tx)).Scanned([]byte("b")); !reflect.DeepEqual(got, tc.want) {
					b.Errorf("%d rows before %q covered %v, want %v", tc.rows, tc.end, got, tc.want)
				}
			}))
		}
	})
}

// The server has memory for a gigabyte of memtables, which would take its next owner far too long to replay.
func TestWritesStallBeforeALogGrowsTooLongToReplay(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, value := b.open(), make([]byte, 1<<20)
		put := func(i int) error {
			return r.write(func(tx partition.Tx) { tx.Put(fmt.Append(nil, i), partition.Row{Value: value}) })
		}
		b.must(r.maintenance.Checkpoints.FlushTurn.Acquire(b.Context())) // A flush that gets nowhere.
		written := 0
		for written < 2*maintenance.MaxUnflushedBytes>>20 && put(written) == nil {
			written++
		}
		if written < maintenance.MaxFlushBytes>>20 || written > 1+maintenance.MaxUnflushedBytes>>20 {
			t.Errorf("writes stalled after %d MiB", written)
		}
		r.maintenance.Checkpoints.FlushTurn.Release()
		time.Sleep(time.Second)
		b.must(put(written))
	})
}
