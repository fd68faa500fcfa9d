package maintenance

import (
	"context"
	"time"

	"strake/internal/partition"
	"strake/internal/stream"
	"strake/internal/wait"
)

// Snapshot commits a checkpoint, and describes it. The commit proves that this server still owns
// the range. No collection runs meanwhile, so the set lists every blob extent that the rows need.
func (m *Workers) Snapshot(ctx context.Context, isUrgent func() bool) (s partition.Snapshot, err error) {
	c := m.Checkpoints
	commit := func(record []byte, drop []stream.ExtentID) error {
		s.Root = record
		return m.Set.Commit(record, drop)
	}
	checkpoint := func() error {
		err := c.roll()
		if err == nil {
			err = c.flush(m.Lifetime)
		}
		if err == nil {
			s.Blobs, err = m.Blobs.SealAll(ctx)
		}
		if err != nil {
			m.FlushWanted.Notify() // It may have left memtables frozen.
			return err
		}
		return c.CommitWith(m.Lifetime, commit)
	}
	if err := m.Compactions.separateSecrets(ctx); err != nil {
		return s, err
	}
	if !isUrgent() && wait.Sleep(m.Lifetime, snapshotDelay(m.Shared.uptime(), m.ID, m.Shared.MemtableBytes.Load())) != nil {
		return s, m.NotOwner()
	}
	err = m.Collector.Pause(ctx, func() error {
		// A backup asks all ranges at once, so in the flushes' slots it would hold up the one that ends a stall.
		return withSlot(ctx, m.Shared.snapshotting, func() error { return withSlot(ctx, c.FlushTurn, checkpoint) })
	})
	return s, err
}

// snapshotDelay spreads out the snapshots of a backup, which asks all ranges at once. On a busy server each is
// taken at the moment when its range would flush anyway. The less a server has to flush, the sooner they all are.
func snapshotDelay(now time.Duration, id partition.RangeID, memtableBytes int64) time.Duration {
	return time.Duration(float64(untilFlushMoment(now, id)) * min(1, float64(memtableBytes)/maxPinnedBytes))
}
