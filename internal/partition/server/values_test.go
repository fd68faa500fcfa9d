package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
