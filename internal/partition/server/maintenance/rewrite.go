package maintenance

import (
	"context"

	"strake/internal/partition"
	"strake/internal/stream"
)

// These are an operator's orders.

// CollectNow reclaims all that can be reclaimed.
func (m *Workers) CollectNow() error {
	m.Blobs.Roll()
	err := m.Collections.Collect(m.Ctx, true)
	if err == nil {
		err = m.Collections.Collect(m.Ctx, true) // Drops the extents that the first one emptied.
	}
	if err == nil {
		err = m.Checkpoints.CheckpointOnce()
	}
	if err == nil {
		err = m.Compactions.CompactEverything()
	}
	return err
}

// RewriteNow moves all of the range's blobs to new extents, and then reclaims the old.
func (m *Workers) RewriteNow() error {
	return m.rewriteBlobs(func(stream.Extent) bool { return true })
}

func (m *Workers) rewriteBlobs(wanted func(stream.Extent) bool) error {
	m.Blobs.Roll()
	if err := m.Collector.Rewrite(m.Ctx, wanted); err != nil {
		return err
	}
	return m.CollectNow()
}

// Rekey leaves the range with no extent that lacks the newest data key, but for those that others still write.
func (m *Workers) Rekey(ctx context.Context, request partition.RekeyRequest) error {
	m.Set.Outdate(request.Key)
	if err := m.Set.DropOutdatedStrays(ctx); err != nil {
		return err
	}
	if err := m.rewriteBlobs(m.Set.IsOutdated); err != nil || !m.Set.HasOutdated(stream.Rows) {
		return err
	}
	c := m.Compactions
	return withSlot(c.Ctx, c.Turn, func() error { return c.compactBy(c.Tree.Rewrite) })
}
