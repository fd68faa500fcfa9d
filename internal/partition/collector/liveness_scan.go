package collector

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/stream"
)

const expiriesInFlight = 64

// livenessScan is what one scan of a range found.
type livenessScan struct {
	tally
	scanCost time.Duration
	changes  uint64 // It shows at least so many of Collector.changes.
	written  int64  // Likewise.

	coolBytes map[stream.ExtentID]int64 // Of the spans that belong on hard disks. One that several rows have counts for each.
}

func (c *Collector) beginScan() *livenessScan {
	return &livenessScan{tally: newTally(c.config.Memory), changes: c.changes.Load(), written: c.written.Load()}
}

func (s *livenessScan) count(key []byte, row partition.Row) {
	s.scanCost += rowCost + time.Duration(len(key)+len(row.Value))*byteCost
	s.add(key, row.Spans)
}

// sweep counts all the rows. It also visits each of them once, however many passes that takes.
func (s *livenessScan) sweep(ctx context.Context, rows Rows, visit func(key []byte, row partition.Row)) error {
	defer s.memory.release()
	return rows.Sweep(ctx, func(key []byte, row partition.Row) error {
		s.count(key, row)
		if s.from == 0 {
			visit(key, row)
		}
		return ctx.Err()
	}, s.endPass)
}

// takeLivenessScan scans the range, expiring rows as it goes. From its start until
// the collection ends, the watch notes what new writes refer to.
func (c *Collector) takeLivenessScan(ctx context.Context, hasBlobs bool) (*livenessScan, error) {
	now, found := c.config.Now(), c.beginScan()
	c.mu.Lock()
	expired := c.watch.hasExpired(now)
	c.watch.begin()
	c.schedule.recheckAt = time.Time{}
	c.mu.Unlock()
	isCool := c.coolRows()
	if !hasBlobs && !expired {
		return found, nil
	}

	var nextExpiry time.Time
	var expiries errgroup.Group
	expiries.SetLimit(expiriesInFlight)
	err := found.sweep(ctx, c.config.Rows, func(key []byte, row partition.Row) {
		if isCool != nil && isCool(key, row) {
			found.addCool(row.Spans)
		}
		if row.ExpiresAt.IsZero() || row.ExpiresAt.After(now) {
			nextExpiry = earliest(nextExpiry, row.ExpiresAt)
		} else {
			key := bytes.Clone(key)
			expiries.Go(func() error { return c.expire(key) })
		}
	})
	c.expiryErr = expiries.Wait()
	if err != nil {
		return found, err
	}
	if c.expiryErr != nil { // Its row counts as live, so the collection can go on. The next one tries it again.
		nextExpiry = now
	}
	c.mu.Lock()
	c.watch.nextExpiry = earliest(nextExpiry, c.watch.newExpiry)
	c.mu.Unlock()
	// The scan may show deletes that are not yet durable. An empty command is
	// answered only once they are.
	return found, c.config.Rows.Run("barrier", nil, func(tx partition.Tx) error { tx.Lock(); return nil })
}

// ExpireCommand is the name under which the collector runs Config.Expire.
const ExpireCommand = "expire"

func (c *Collector) expire(key []byte) error {
	return c.config.Rows.Run(ExpireCommand, key, func(tx partition.Tx) error { return c.config.Expire(tx, key) })
}
