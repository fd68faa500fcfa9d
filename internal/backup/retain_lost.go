package backup

import (
	"context"

	"strake/internal/migrate"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/backups"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// lostBytes says that a blob lacks what an extent had beyond a length, which stays so while the rest of the blob changes.
// It has a gap in place of those if a restore has marked the bytes as lost.
type lostBytes struct {
	boundary string
	extent   stream.ExtentID
	beyond   int64
	gap      blob.Gap
}

// hasLostMore reports whether a later backup lacks bytes of a blob that m does not lack.
func (r *retention) hasLostMore(ctx context.Context, later, m *manifest) (bool, error) {
	after, err := r.lostIn(ctx, later)
	if err != nil || len(after) == 0 {
		return false, err
	}
	before, err := r.lostIn(ctx, m)
	for lost := range after {
		if !before[lost] {
			return true, err
		}
	}
	return false, err
}

// lostIn passes over rows that are damaged, which a restore could not read either.
func (r *retention) lostIn(ctx context.Context, m *manifest) (map[lostBytes]bool, error) {
	if lost, known := r.lost[m]; known {
		return lost, nil
	}
	p, err := planRestore(m, Selection{})
	if err != nil {
		return nil, err
	}
	lost, mappings := map[lostBytes]bool{}, p.mappings(make([]catalog.Staging, len(p.names)))
	for _, source := range p.ranges {
		files := r.extentFiles(source)
		snapshot, err := backups.OpenSnapshot(source.Root, source.Bounds, files)
		if err != nil {
			return nil, err
		}
		for _, name := range overlapping(mappings, source.Bounds) {
			if !name.Blobs {
				continue
			}
			err := snapshot.Scan(ctx, source.Bounds.Intersect(keys.Prefixed(name.From)), migrate.Rows(files.notingLost(lost)))
			if err != nil && rpc.CodeOf(err) != rpc.Corrupt {
				return nil, err
			}
		}
	}
	r.lost[m] = lost
	return lost, nil
}

func (e extentFiles) notingLost(lost map[lostBytes]bool) func([]byte, partition.Row) error {
	var gaps blob.Gaps
	return func(key []byte, row partition.Row) error {
		if partition.IsEntryKey(key) {
			return nil
		}
		for _, gap := range gaps.In(key, row) {
			lost[lostBytes{boundary: string(keys.Boundary(key)), gap: gap}] = true
		}
		for _, span := range row.Spans {
			if e.lacks(span) && !blob.IsUnacknowledged(key) {
				lost[lostBytes{boundary: string(keys.Boundary(key)), extent: span.Extent, beyond: e.byID[span.Extent].Length}] = true
			}
		}
		return nil
	}
}
