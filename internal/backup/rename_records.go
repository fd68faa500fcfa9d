package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
)

// The snapshots may show a directory halfway through its rename. A backup therefore reads the renames' records after
// them, and a restore stores those again, for front-ends to finish. If a directory's record has gone by then, and files
// have moved since before the snapshots, the account counts as crossed.

// unrecordedAmong reads the accounts' records into m, and returns the accounts that may have needed another.
func (c Cluster) unrecordedAmong(ctx context.Context, s *survey, accounts []string, before []*reading, m *manifest) ([]string, error) {
	if err := persist(ctx, func(ctx context.Context) error { return c.readRenames(ctx, accounts, m) }); err != nil {
		return nil, err
	}
	after, err := s.readMoves(ctx, everything())
	return slices.DeleteFunc(slices.Clone(accounts), func(name string) bool {
		return !movedBetween(before, after, blob.EndedRenames(name)) || !movedBetween(before, after, name)
	}), err
}

func (c Cluster) readRenames(ctx context.Context, accounts []string, m *manifest) error {
	all, err := blob.RenameLog{Executor: c.Accounts.Executor}.All(ctx)
	byAccount := map[string][]blob.Rename{}
	for _, r := range all {
		if !r.IsHalf() { // A restore gives its container another generation.
			byAccount[r.Account] = append(byAccount[r.Account], r)
		}
	}
	for _, name := range accounts {
		m.account(name).Renames = byAccount[name]
	}
	return err
}

// renamesIn returns the records of those renames that have a path within a selection.
func (a *accountState) renamesIn(only Selection) []blob.Rename {
	return slices.DeleteFunc(slices.Clone(a.Renames), func(r blob.Rename) bool {
		selected := only.Service == catalog.Containers && only.Account == r.Account && (r.Source.Container == only.Name || r.Destination.Container == only.Name)
		return !selected && only != Selection{}
	})
}

// renameRestore is the part of a restore that carries on the renames which the backup caught halfway.
type renameRestore struct{ *restore }

// storeStandIns comes before any row is loaded, so that the collector keeps what the renames need however long the restore stalls.
func (r renameRestore) storeStandIns(ctx context.Context) error {
	return r.eachStandIn(ctx, func(ctx context.Context, standIn blob.Rename) error {
		return r.renameLog().Restore(ctx, standIn, r.shiftOf(standIn.Account))
	})
}

func (r renameRestore) dropStandIns(ctx context.Context) error {
	return r.eachStandIn(ctx, func(ctx context.Context, standIn blob.Rename) error { return r.renameLog().Drop(ctx, standIn.ID) })
}

func (r renameRestore) eachStandIn(ctx context.Context, do func(context.Context, blob.Rename) error) (err error) {
	for i, staged := range r.stagings() {
		n := r.names[i]
		for _, record := range r.renames {
			fills := n.service == catalog.Containers && n.account == record.Account && n.entry.Name == record.Destination.Container
			if err == nil && fills && record.Kind != blob.MoreReplaced {
				err = persist(ctx, func(ctx context.Context) error { return do(ctx, record.StandInFor(staged)) })
			}
		}
	}
	return err
}

// resumeRenames follows publish, since front-ends drop the record of a rename whose containers are missing.
func (r renameRestore) resumeRenames(ctx context.Context) error {
	err := r.storeHalves(ctx)
	for _, record := range r.renames {
		if err == nil && record.Kind != blob.MoreReplaced {
			err = persist(ctx, func(ctx context.Context) error { return r.resumeRename(ctx, record) })
		}
	}
	return err
}

func (r renameRestore) renameLog() blob.RenameLog {
	return blob.RenameLog{Executor: r.Accounts.Executor}
}

// halfOf returns nil unless the restore has only one of a rename's two containers.
func (r renameRestore) halfOf(record blob.Rename) *blob.Rename {
	if r.Only == (Selection{}) || record.Source.Container == record.Destination.Container || record.Kind == blob.MoreReplaced {
		return nil
	}
	return new(record.HalfIn(r.Only.Name, r.stagings()[0]))
}

// storeHalves comes before any look for the other halves, so that of two restores one sees both.
// It is not repeated after that, since a half that has been joined must not come back.
func (r renameRestore) storeHalves(ctx context.Context) error {
	for _, record := range r.renames {
		half := r.halfOf(record)
		if half == nil || r.state.HalvesStored {
			continue
		}
		if err := persist(ctx, func(ctx context.Context) error { return r.renameLog().Restore(ctx, *half, r.shiftOf(half.Account)) }); err != nil {
			return err
		}
	}
	r.state.HalvesStored = true
	return r.saveState()
}

// resumeRename stores a rename's record and its further ones, unless one of its containers has yet to be restored.
func (r renameRestore) resumeRename(ctx context.Context, record blob.Rename) (err error) {
	source, destination := cmp.Or(r.Only.As, record.Source.Container), cmp.Or(r.Only.As, record.Destination.Container)
	shift, log := r.shiftOf(record.Account), r.renameLog()
	var joined []string
	var apart time.Duration
	if half := r.halfOf(record); half != nil {
		other, err := r.findOtherHalf(ctx, half)
		if other == nil {
			return err
		} else if other.Kind == blob.SourceHalf {
			source, shift, apart = other.Source.Container, other.Shift(), shift-other.Shift()
		} else {
			destination, apart = other.Destination.Container, other.Shift()-shift
		}
		joined = []string{half.ID, other.ID} // A later attempt needs the second.
	}
	for _, part := range r.renames {
		if err == nil && part.WholeID() == record.ID {
			err = log.Restore(ctx, part.Between(source, destination, apart), shift)
		}
	}
	for i := 0; i < len(joined) && err == nil; i++ {
		err = log.Drop(ctx, joined[i])
	}
	return err
}

// findOtherHalf returns that of the container which was restored last and is still in service, or nil if there is none.
func (r renameRestore) findOtherHalf(ctx context.Context, half *blob.Rename) (found *blob.Rename, _ error) {
	all, err := r.renameLog().All(ctx)
	for _, other := range all {
		restored := other.Restored()
		if !other.Complements(half) || found != nil && found.Restored().Generation > restored.Generation {
			continue
		}
		entry, err := catalog.New(catalog.Containers, r.Accounts.Executor).Get(ctx, restored.Account, restored.Name)
		if err != nil && !isNotFound(catalog.Containers, err) {
			return nil, err
		} else if err == nil && entry.Generation == restored.Generation {
			found = &other
		}
	}
	return found, err
}
