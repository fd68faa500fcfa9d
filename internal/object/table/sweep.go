package table

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/catalog"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

const sweepConcurrency = 32

// Sweep deletes one page of the entities that were last written before a time, from a position on. It returns
// where to go on, which is nil at the end. An entity that is written meanwhile stays.
func (t Table) Sweep(ctx context.Context, before entity.Ticks, from []byte) (next []byte, deleted int64, err error) {
	old, err := filter.Parse(append(before.Append([]byte("Timestamp lt datetime'"), ":"), '\''))
	if err != nil {
		return nil, 0, err
	}
	page, err := t.Query(ctx, Query{Filter: old, Selection: entity.Selection{[]byte(entity.Timestamp)}, Within: keys.Interval{Start: from}, Limit: MaxPageEntities})
	if err != nil {
		return nil, 0, err
	}
	deleting, unfailed := errgroup.WithContext(ctx)
	deleting.SetLimit(sweepConcurrency)
	var count atomic.Int64
	var importing atomic.Bool
	for left := page.Entities; len(left) > 0 && unfailed.Err() == nil; {
		partitionKey, changes := left[0].PartitionKey, []Change(nil)
		for ; len(left) > 0 && len(changes) < MaxChanges && bytes.Equal(left[0].PartitionKey, partitionKey); left = left[1:] {
			changes = append(changes, Change{Action: Delete, Condition: IfUnchanged, ETag: left[0].Timestamp, RowKey: left[0].RowKey})
		}
		deleting.Go(func() error {
			n, err := t.deleteUnchanged(ctx, partitionKey, changes)
			count.Add(int64(n))
			if err == catalog.ErrImporting {
				importing.Store(true)
				return nil
			}
			return err
		})
	}
	err = errors.Join(deleting.Wait(), ctx.Err())
	if err == nil && importing.Load() {
		err = catalog.ErrImporting
	}
	return bytes.Clone(page.Next), count.Load(), err
}

func (t Table) deleteUnchanged(ctx context.Context, partitionKey []byte, changes []Change) (deleted int, err error) {
	for len(changes) > 0 {
		_, err := t.Write(ctx, partitionKey, changes...)
		if err == nil {
			break
		}
		refusal, refused := errors.AsType[*partition.Refusal](err)
		if !refused || refusal.Code != NotFound && refusal.Code != ETagMismatch {
			return 0, err
		}
		changes = slices.Delete(changes, RefusedChange(refusal), RefusedChange(refusal)+1)
	}
	return len(changes), nil
}
