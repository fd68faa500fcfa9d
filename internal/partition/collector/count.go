package collector

import (
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/stream"
)

// minCountLife is how long a count stands though blobs have changed. It is part of the lag of a quota.
const minCountLife = 5 * time.Second

// totals are the blob bytes that a range's rows need.
type totals struct {
	liveBytes int64
	weights   partition.Weights // A byte that several tenants need counts for each.
	resources partition.Weights // Likewise, by keys.Resource.
	changes   uint64            // As in liveness scan.
	written   int64             // Likewise.

	// Once blobs have changed, the count is recent until the first time, and another is costly until the second.
	recentUntil, restUntil time.Time
}

// Counted reports whether Weights and LiveBytes are recent.
func (c *Collector) Counted() bool {
	last := c.totals.Load()
	return last != nil && (last.changes == c.changes.Load() || time.Now().Before(last.recentUntil))
}

// CountIsCostly reports whether the range is too large to be counted again so soon, unless something depends on it.
func (c *Collector) CountIsCostly() bool {
	last := c.totals.Load()
	return last != nil && time.Now().Before(last.restUntil)
}

// UncountedBytes is the most that any of the Weights may have grown by.
func (c *Collector) UncountedBytes() int64 {
	if last := c.totals.Load(); last != nil {
		return c.written.Load() - last.written
	}
	return 0
}

// ResourceWeight is the blob data that a container needed at the last liveness scan.
func (c *Collector) ResourceWeight(resource string) int64 {
	if last := c.totals.Load(); last != nil {
		return last.resources[resource]
	}
	return 0
}

// ResourceWeights returns a new map of every ResourceWeight.
func (c *Collector) ResourceWeights() partition.Weights {
	weights := partition.Weights{}
	if last := c.totals.Load(); last != nil {
		maps.Copy(weights, last.resources)
	}
	return weights
}

// Count renews Weights and LiveBytes. It changes nothing else, so it may run beside a collection.
func (c *Collector) Count(ctx context.Context) error {
	found := c.beginScan()
	if slices.ContainsFunc(c.usedExtents(), func(e stream.Extent) bool { return !e.Sealed || e.Length > 0 }) {
		if err := found.sweep(ctx, c.config.Rows, func([]byte, partition.Row) {}); err != nil {
			return err
		}
	}
	c.keepTotals(found)
	return nil
}

// keepTotals lets no liveness scan replace one that saw more.
func (c *Collector) keepTotals(found *livenessScan) {
	now := time.Now()
	next := &totals{found.liveBytes(), found.tenants.weights(), found.resources.weights(), found.changes, found.written, now.Add(minCountLife), now.Add(restFactor * found.scanCost)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.totals.Load(); last == nil || last.changes <= next.changes {
		c.totals.Store(next)
	}
}
