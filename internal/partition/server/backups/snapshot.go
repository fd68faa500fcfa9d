// Package backups has a range's part in a backup: the pauses and halts that hold renames and deliveries
// still while snapshots are taken, and the reader of a snapshot's rows.
package backups

import (
	"context"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/records"
	"strake/internal/stream"
)

// SnapshotTables returns the tables of a snapshot's checkpoint record, but for those of partition.Secrets.
func SnapshotTables(checkpoint []byte) ([]lsm.TableInfo, error) {
	_, manifests, err := records.MergeCheckpoints([][]byte{checkpoint})
	if err != nil {
		return nil, err
	}
	return lsm.TablesOf(manifests[0], partition.Secrets)
}

// SnapshotStore has a snapshot's tables, and the extents of the log that they point into.
type SnapshotStore interface {
	lsm.Store
	ReadSpan(context.Context, stream.Span) ([]byte, error)
}

// SnapshotReader reads the rows of a snapshot, away from any range.
type SnapshotReader struct {
	tree *lsm.Tree

	MinVersions map[string]uint64 // The range's, by scope.
}

// OpenSnapshot opens a snapshot's checkpoint record, whose tables are in store. It does no I/O.
func OpenSnapshot(checkpoint []byte, bounds keys.Interval, store SnapshotStore) (SnapshotReader, error) {
	const cacheBytes = 8 << 20 // For the tables' indexes.
	record, manifests, err := records.MergeCheckpoints([][]byte{checkpoint})
	if err != nil {
		return SnapshotReader{}, err
	}
	tree, err := lsm.Open(lsm.Config{Store: store, Log: &records.LoggedValues{Read: store.ReadSpan}, Cache: lsm.NewCache(cacheBytes), Bounds: bounds, TableBytes: 1}, manifests...)
	return SnapshotReader{tree, record.MinVersions}, err
}

// Scan calls visit with each row within an interval, until that fails. A row is valid only during its call.
func (s SnapshotReader) Scan(ctx context.Context, within keys.Interval, visit func(key []byte, row partition.Row) error) error {
	return s.scan(ctx, within, false, visit)
}

// ScanEach is Scan for disjoint intervals, in order, of which visit is told the index. It reads what neighbours share only once.
func (s SnapshotReader) ScanEach(ctx context.Context, intervals []keys.Interval, visit func(i int, key []byte, row partition.Row) error) error {
	const rowsPerSeek = 1024 // It costs less to pass over fewer.
	if len(intervals) == 0 {
		return nil
	}
	snapshot := s.tree.Durable(ctx)
	defer snapshot.Release()
	rows := snapshot.Sweep(keys.Interval{Start: intervals[0].Start, End: intervals[len(intervals)-1].End})
	for i, passed := 0, 0; rows.Next(); {
		for !intervals[i].EndsAfter(rows.Key()) {
			i++
		}
		if !intervals[i].Contains(rows.Key()) {
			passed++
			if passed%rowsPerSeek == 0 {
				rows.SkipTo(intervals[i].Start)
			}
			continue
		}
		row, err := records.ParseRow(rows.Value())
		if err == nil {
			err = visit(i, rows.Key(), row)
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}

// ScanFirsts is Scan, for only the first row of each partition key.
func (s SnapshotReader) ScanFirsts(ctx context.Context, within keys.Interval, visit func(key []byte, row partition.Row) error) error {
	return s.scan(ctx, within, true, visit)
}

func (s SnapshotReader) scan(ctx context.Context, within keys.Interval, onlyFirsts bool, visit func(key []byte, row partition.Row) error) error {
	snapshot := s.tree.Durable(ctx)
	defer snapshot.Release()
	rows := snapshot.Sweep(within)
	for rows.Next() {
		row, err := records.ParseRow(rows.Value())
		if err == nil {
			err = visit(rows.Key(), row)
		}
		if err != nil {
			return err
		}
		if onlyFirsts {
			rows.SkipTo(keys.AfterPartition(rows.Key()))
		}
	}
	return rows.Err()
}
