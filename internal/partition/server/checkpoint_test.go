package server

import (
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/records"
	"strake/internal/stream"
)

// If the log loses its end, or is given up at a gap, what is left of it is replayed over the root's tables.
// Had those any later record, some rows would go back and others not.
func TestARootCommittedAmidAFlushHasNoTablesAheadOfItsLog(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) { tx.Put([]byte("k"), partition.Row{Value: []byte("v")}) }))
		b.must(<-r.commits.Freeze())
		through := r.commits.lastApplied()
		b.must(r.Tables.Track(b.Context(), r.maintenance.FlushClass, &r.server.shared.Counters.FlushedBytes, r.Tree.Flush))
		// The flush has got no further when a compaction ends.
		b.must(r.maintenance.Checkpoints.CommitWith(b.Context(), func(encoded []byte, _ []stream.ExtentID) error {
			committed, manifests, err := records.MergeCheckpoints([][]byte{encoded})
			b.must(err)
			tables, err := lsm.TablesOf(manifests[0], keys.Interval{})
			if len(tables) != 1 || committed.Logged != through {
				b.Errorf("the root has %d tables with record %d, and says that they cover the log up to %d", len(tables), through, committed.Logged)
			}
			return err
		}))
	})
}
