package backup

import (
	"context"
	"slices"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// lineage tells a cluster's backups from those of a copy with the same origin. Each
// remembers the backups from before the copy was made, and none of the other's since.
type lineage struct {
	Own   ID       `cbor:"Own"`   // Empty in a cluster's, as against a backup's.
	Begun []string `cbor:"Begun"` // The backups that the cluster had begun in the place, in order.

	// Run changes whenever the cluster has stopped altogether, and so may have been copied. Only a backup's lineage has it.
	Run coordinator.RunID `cbor:"Run,omitempty"`
}

// includes takes a backup that has no lineage for anyone's.
func (l lineage) includes(backup lineage) bool {
	_, found := slices.BinarySearch(l.Begun, string(backup.Own))
	return found || backup.Own == ""
}

// joins reports whether two backups are of one history. Those that began together may be noted in either order.
func (l lineage) joins(other lineage) bool { return l.includes(other) || other.includes(l) }

// lineageIn returns the cluster's. Unless begun is empty, it first adds that backup.
func (c Cluster) lineageIn(ctx context.Context, a *Archive, begun ID) (l lineage, err error) {
	all, err := a.listings(ctx)
	if err != nil {
		return l, err
	}
	note := BackupNote{Place: a.id, Begun: string(begun)}
	for _, listed := range all {
		note.Listed = append(note.Listed, string(listed.ID))
	}
	l.Own = begun
	err = persist(ctx, func(ctx context.Context) (err error) {
		l.Begun, err = NoteBackup.Call(ctx, c.Leader, note)
		return err
	})
	if err == nil && begun != "" {
		l.Run, err = c.run(ctx)
	}
	return l, err
}

// run waits until the coordinators have agreed on one.
func (c Cluster) run(ctx context.Context) (run coordinator.RunID, err error) {
	err = persist(ctx, func(ctx context.Context) (err error) {
		run, err = coordinator.AskRun.Call(ctx, c.Leader, rpc.None{})
		if err == nil && run == 0 {
			return rpc.Errorf(rpc.Unavailable, "the coordinators have only just started")
		}
		return err
	})
	return run, err
}

// history is the backups of one cluster.
type history struct {
	latest *manifest   // Even if it is damaged or unfinished, it shows that there is such a cluster.
	whole  []*manifest // Latest first.
}

// histories all have the backups from before a copy was made.
type histories []history

// with adds a backup that is earlier than all so far.
func (h histories) with(m *manifest, whole bool) histories {
	joins := func(one history) bool { return one.latest.Lineage.joins(m.Lineage) }
	if !slices.ContainsFunc(h, joins) {
		h = append(h, history{latest: m})
	}
	for i := range h {
		if whole && joins(h[i]) {
			h[i].whole = append(h[i].whole, m)
		}
	}
	return h
}

// after returns, for each cluster that may have made m, the whole backups that it has made since. Nothing
// says which of two with the same origin is the copy, so neither's backups can stand in for the other's.
func (h histories) after(m *manifest) (each [][]*manifest) {
	var moved []*manifest // Of a cluster that has other addresses by now, or is a copy that has.
	for _, history := range h {
		own := slices.DeleteFunc(slices.Clone(history.whole), func(later *manifest) bool { return !later.Origin.is(m.Origin) })
		switch {
		case !history.latest.Lineage.joins(m.Lineage):
		case history.latest.Origin.is(m.Origin):
			each = append(each, own)
		case len(own) > len(moved):
			moved = own
		}
	}
	if len(each) == 0 && len(moved) > 0 {
		return [][]*manifest{moved}
	}
	return each
}
