package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
)

// withFlushedRows gives test a range that has flushed large rows while its server was busy.
func (b *bench) withFlushedRows(t *testing.T, test func(r *Range, logs []stream.Extent)) {
	b.run(t, 0, trueTime, func(b *bench) {
		assigned := firstRange
		assigned.Bounds = keys.Interval{Start: []byte("account")}
		r := b.openRange(assigned)
		for i := range 20 {
			b.must(r.send(fmt.Append(nil, "account/", i), 1000))
		}
		time.Sleep(2 * maintenance.TickInterval)
		logs := r.Set.Extents(stream.Log)
		b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
		test(r, logs)
	}, func(s *Server) { s.shared.Values.Limits.BusyBytesPerSecond = 100 })
}

func TestARetainedLogLastsAsLongAsAReadThatMayNeedIt(t *testing.T) {
	b := new(bench)
	b.withFlushedRows(t, func(r *Range, logs []stream.Extent) {
		isRetained := func() bool {
			time.Sleep(time.Minute)
			return slices.ContainsFunc(r.Set.Extents(stream.Rows), func(e stream.Extent) bool { return e.ID == logs[0].ID })
		}
		read := r.Tree.Durable(b.Context())
		b.must(r.maintenance.Compactions.CompactEverything())
		if !isRetained() {
			b.Error("the log was dropped under a read")
		}
		read.Release()
		if isRetained() {
			b.Error("the log is kept for nothing")
		}
	})
}

// The server logs far too little to count as busy, and each row is longer than what a cold read of a small one may fetch.
func TestAServerWhoseWritesHaveHadToWaitForAFlushLeavesLargeRowsInItsLogs(t *testing.T) {
	for _, waited := range []bool{false, true} {
		withBench(t, 0, trueTime, func(b *bench) {
			const rows, rowBytes = 12, 40_000
			r, random := b.openRange(partition.Range{ID: firstRange.ID, Epoch: 1, Bounds: keys.Interval{Start: []byte("account")}}), rand.NewChaCha8([32]byte{})
			for i := range rows {
				value := make([]byte, rowBytes)
				_, _ = random.Read(value)
				b.must(r.write(func(tx partition.Tx) { tx.Put(fmt.Append(nil, "account/", i), partition.Row{Value: value}) }))
			}
			if waited {
				r.maintenance.Shortening.Add(1)
			}
			time.Sleep(3 * maintenance.TickInterval)
			b.must(r.maintenance.Checkpoints.RollAndCheckpoint())
			if flushed := r.maintenance.Checkpoints.StoredBytes.Load(); (flushed < rowBytes) != waited {
				b.Errorf("writes waited: %t, and the flush wrote %d bytes", waited, flushed)
			}
		})
	}
}
