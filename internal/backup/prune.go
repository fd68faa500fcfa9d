package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"strake/internal/rpc"
)

const removalsAtOnce = 32

// Pruned says what a prune removed.
type Pruned struct {
	Backups    []ID  `json:"backups"`
	BytesFreed int64 `json:"bytes_freed"`
}

// Prune removes the backups with the given IDs and, unless keep is 0, all but that many of each cluster's
// latest, of which one that lacks a file is not counted. It also removes the unfinished ones that a complete one has
// overtaken, and then every file that no backup needs. It may be interrupted, and may run beside backups and other prunes.
func (a *Archive) Prune(ctx context.Context, keep int, ids []ID) (Pruned, error) {
	pruned := Pruned{Backups: []ID{}}
	sizes, err := a.place.List(ctx, extentFolder) // First, so that each file's manifest exists by the time those are listed.
	if err != nil {
		return pruned, err
	}
	var doomed []listing
	err = a.untilStable(ctx, func(all []listing) (err error) {
		doomed, err = a.superseded(ctx, all, sizes, keep, ids)
		return err
	})
	if err != nil {
		return pruned, err
	}
	for _, l := range doomed {
		if err := a.place.Remove(ctx, l.name()); err != nil {
			return pruned, err
		}
		pruned.Backups = append(pruned.Backups, l.ID)
	}
	if err := a.untilStable(ctx, func(all []listing) error { return a.dropNeeded(ctx, all, sizes) }); err != nil {
		return pruned, err
	}
	removing, ctx := errgroup.WithContext(ctx)
	removing.SetLimit(removalsAtOnce)
	for name, size := range sizes {
		pruned.BytesFreed += size
		removing.Go(func() error { return a.place.Remove(ctx, name) })
	}
	return pruned, removing.Wait()
}

// superseded refuses to remove a backup that may yet be the latest to complete. That one would show a whole manifest
// before it learnt of its removal, and another could then count on files that are about to go.
func (a *Archive) superseded(ctx context.Context, all []listing, sizes map[string]int64, keep int, ids []ID) (doomed []listing, err error) {
	for _, id := range ids {
		if !slices.ContainsFunc(all, func(l listing) bool { return l.ID == id }) {
			return nil, fmt.Errorf("%s has no backup %s", a.place, id)
		}
	}
	later := map[uint64]int{} // Whole backups, by cluster.
	for _, l := range slices.Backward(all) {
		m, err := a.readManifest(ctx, l)
		if slices.Contains(ids, l.ID) {
			overtaken := err == nil && later[m.Cluster] > 0
			if !overtaken && !isComplete(all, l.ID) && rpc.CodeOf(err) != rpc.Corrupt {
				return nil, fmt.Errorf("backup %s may still be running. It is pruned once a later one is complete; "+
					"if none will be, stop it, remove %s from %s, and prune again", l.ID, l.name(), a.place)
			}
			doomed = append(doomed, l)
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("%w; nothing can be pruned until --id %s removes it", err, l.ID)
		}
		if n := later[m.Cluster]; l.Pending && n > 0 || keep > 0 && n >= keep {
			doomed = append(doomed, l)
		} else if !l.Pending && a.checkListed(sizes, filesOf(m.Ranges)) == nil {
			later[m.Cluster]++
		}
	}
	return doomed, nil
}

func isComplete(all []listing, id ID) bool {
	return slices.ContainsFunc(all, func(l listing) bool { return l.ID == id && !l.Pending })
}

// dropNeeded takes the files that some manifests name out of candidates.
func (a *Archive) dropNeeded(ctx context.Context, all []listing, candidates map[string]int64) error {
	for _, l := range all {
		m, err := a.readManifest(ctx, l)
		if err != nil {
			return err
		}
		for _, f := range filesOf(m.Ranges) {
			delete(candidates, f.name())
		}
		if l.Pending { // Its temporary files, too.
			maps.DeleteFunc(candidates, func(name string, _ int64) bool { return strings.HasPrefix(name, extentFolder+"/"+string(l.ID)+"/") })
		}
	}
	return nil
}

// untilStable calls read with the manifests, and again if they have changed by the time it returns. A listing
// is not atomic: it could miss both a manifest that goes and one that takes its files over.
func (a *Archive) untilStable(ctx context.Context, read func([]listing) error) error {
	before, err := a.listings(ctx)
	for err == nil {
		readErr := read(before)
		var after []listing
		if after, err = a.listings(ctx); err == nil && slices.Equal(before, after) {
			return readErr
		}
		before = after
	}
	return err
}
