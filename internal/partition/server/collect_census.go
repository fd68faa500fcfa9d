package server

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/stream"
)

const expiriesInFlight = 64

// census is what one scan of a range found.
type census struct {
	liveBytes map[stream.ExtentID]int64
	weights   partition.Weights // The same bytes, by tenant.
	scanned   usage
}

// takeCensus scans the range, expiring rows as it goes. From its snapshot until
// the collection ends, garbageWatch notes what new writes refer to.
func (r *Range) takeCensus(ctx context.Context, hasBlobs bool) (census, error) {
	now := r.server.clock.now()
	r.mu.Lock()
	expired := r.garbage.hasExpired(now)
	r.garbage.beginCollection()
	snapshot := r.tree.Latest(ctx)
	r.mu.Unlock()
	defer snapshot.Release()
	found := census{liveBytes: map[stream.ExtentID]int64{}, weights: partition.Weights{}}
	if !hasBlobs && !expired {
		return found, nil
	}

	var nextExpiry ticks
	var expiries errgroup.Group
	expiries.SetLimit(expiriesInFlight)
	err := sweep(&snapshot, r.bounds, func(key []byte, row partition.Row) error {
		found.scanned.rowsRead++
		found.scanned.bytes += len(key) + len(row.Value)
		for _, span := range row.Spans {
			found.liveBytes[span.Extent] += stream.StoredBytes(span.Length)
			found.weights.Add(key, stream.StoredBytes(span.Length))
		}
		if expiry := ticksOf(row.ExpiresAt); expiry == 0 || expiry > now {
			nextExpiry = earliest(nextExpiry, expiry)
		} else {
			key := bytes.Clone(key)
			expiries.Go(func() error { return r.expire(key) })
		}
		return ctx.Err()
	})
	if expiryErr := expiries.Wait(); err == nil {
		err = expiryErr
	}
	if err != nil {
		return census{}, err
	}
	r.mu.Lock()
	r.garbage.nextExpiry = earliest(nextExpiry, r.garbage.newExpiry)
	r.mu.Unlock()
	// The snapshot may show deletes that are not yet durable. An empty command is
	// answered only once they are.
	return found, r.runOwn("barrier", nil, func(tx partition.Tx) error { tx.Lock(); return nil })
}

func (r *Range) expire(key []byte) error {
	return r.runOwn("expire", key, func(tx partition.Tx) error { return r.server.config.Application.Expire(tx, key) })
}

// sweep visits every row within an interval, without filling the cache.
func sweep(snapshot *lsm.Snapshot, within keys.Interval, visit func(key []byte, row partition.Row) error) error {
	rows := snapshot.Sweep(within)
	for rows.Next() {
		row, err := parseRow(rows.Value())
		if err == nil {
			err = visit(rows.Key(), row)
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}
