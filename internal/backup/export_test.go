package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"strake/internal/object/catalog"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/backups"
	"strake/internal/stream"
	"strake/test/must"
)

// EditLatest rewrites the latest manifest with what a function makes of the length of each extent that has no table, and of each container.
func (a *Archive) EditLatest(ctx context.Context, length func(int64) int64, container func(*catalog.Entry)) error {
	id, m, err := a.find(ctx, "")
	if err != nil {
		return err
	}
	for i := range m.Accounts[0].Containers {
		container(&m.Accounts[0].Containers[i])
	}
	for _, r := range m.Ranges {
		tables := must.Get(backups.SnapshotTables(r.Root))
		for i, f := range r.Extents {
			if !slices.ContainsFunc(tables, func(t lsm.TableInfo) bool { return stream.ExtentID(t.ID) == f.ID }) {
				kept := make([]byte, length(f.Length))
				r.Extents[i].Length, r.Extents[i].CopiedBy = int64(len(kept)), "edited"
				err = errors.Join(err, a.readAt(ctx, f.name(), f.Length, kept, 0), a.write(ctx, r.Extents[i].name(), int64(len(kept)), bytes.NewReader(kept)))
			}
		}
	}
	return errors.Join(err, a.writeManifest(ctx, listing{ID: id}, m))
}

// HasLostMoreThan compares the latest backups of two places, as a prune does those of one.
func (a *Archive) HasLostMoreThan(ctx context.Context, earlier *Archive) (bool, error) {
	_, m, earlierErr := earlier.find(ctx, "")
	_, later, err := a.find(ctx, "")
	if err := errors.Join(earlierErr, err); err != nil {
		return false, err
	}
	r := &retention{Archive: earlier, lost: map[*manifest]map[lostBytes]bool{}}
	must.Get(r.lostIn(ctx, m))
	r.Archive = a
	return r.hasLostMore(ctx, later, m)
}
