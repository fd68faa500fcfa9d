package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"strake/internal/object/catalog"
	"strake/internal/object/loading"
	"strake/internal/object/site"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A forced recovery, a forced seal or the reopening of a range may forget rows or bytes that a restore has loaded.
// Each first raises the cluster's partition.Tx.LeastVersion, so the restore then loads again all that is not yet in service.
// It does the same if the extents that it has loaded bytes into are lost, which nobody need have accepted.

func (r *restore) leastVersion(ctx context.Context) (least uint64, err error) {
	err = persist(ctx, func(ctx context.Context) (err error) {
		least, err = site.LeastVersion(ctx, r.Accounts.Executor, string(partition.Secrets.Start))
		return err
	})
	return least, err
}

func (r *restore) startOverAfterLoss(ctx context.Context) error {
	least, err := r.leastVersion(ctx)
	if err != nil {
		return err
	}
	if least == r.state.LeastVersion {
		err := r.checkHasBytes(ctx)
		if err == nil && r.state.Generations != nil { // An earlier run may have had a leader that recorded no forced seal.
			err = r.checkLoadedBlobs(func(within keys.Interval) error { return site.CheckSeals(ctx, r.Leader, r.Accounts.Executor, within) })
		}
		if !errors.Is(err, site.ErrBytesLost) {
			return err
		}
	}
	if r.state.Generations != nil {
		if err := (rowRestore{r}).fence(ctx); err != nil {
			return err
		}
		r.earlier, r.state.FirstScope, r.state.Appeared = r.stagings(), cmp.Or(r.state.FirstScope, r.state.Scope), map[int]bool{}
		r.state.Scope, r.state.Generations, r.state.StagedAt, r.state.Next = newScope(), nil, nil, map[int][]byte{}
	}
	r.state.LeastVersion, r.state.HalvesStored = least, false
	return nil
}

func newScope() string { return string(loading.NewRestore()) }

func (r *restore) checkHasBytes(ctx context.Context) error {
	if r.state.Generations == nil {
		return nil
	}
	lost, err := persistFor(ctx, func(ctx context.Context) (site.LostExtents, error) { return site.AskLostExtents(ctx, r.Leader) })
	if len(lost) == 0 {
		return err
	}
	return r.checkLoadedBlobs(func(within keys.Interval) error { return lost.CheckUnused(ctx, r.Accounts.Executor, within) })
}

func (r *restore) checkLoadedBlobs(check func(keys.Interval) error) error {
	for _, m := range r.withoutAppeared(r.mappings(r.stagings())) {
		if !m.Blobs {
			continue
		}
		if err := check(keys.Prefixed(m.To)); err != nil {
			return fmt.Errorf("%w; run this again, which loads anew what is lost", err)
		}
	}
	return nil
}

func (r *restore) checkNoLoss(ctx context.Context) error {
	if err := r.checkHasBytes(ctx); err != nil {
		return err
	}
	least, err := r.leastVersion(ctx)
	if err == nil && least != r.state.LeastVersion {
		return errors.New("the cluster has accepted a loss of data, perhaps of what this restore has loaded: run this again")
	}
	return err
}

// findEarlier returns a name's staging from before the restore started over. It fails with catalog.ErrNotStaged if nothing is left of that.
func (r *restore) findEarlier(ctx context.Context, i int, names *catalog.Catalog) (catalog.Staging, error) {
	staging, _, err := names.FindStaged(ctx, r.earlier[i])
	if err != catalog.ErrNotStaged {
		return staging, err
	}
	if published, lookUpErr := names.IsPublished(ctx, staging); !published {
		return staging, cmp.Or(lookUpErr, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.Appeared[i] = true
	return staging, nil
}

func (r *restore) withoutAppeared(mappings []mapping) []mapping {
	appeared := map[catalog.Staging]bool{}
	for i, staging := range r.stagings() {
		appeared[staging] = r.state.Appeared[i]
	}
	return slices.DeleteFunc(mappings, func(m mapping) bool { return appeared[m.Staging] })
}

// unlessGone keeps a name that has been deleted since an earlier run, or has expired, from holding up the others.
func (r *restore) unlessGone(i int, err error) error {
	if !isNotFound(r.names[i].service, err) || r.Only != (Selection{}) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gone = append(r.gone, i)
	return nil
}

func isNotFound(service catalog.Service, err error) bool {
	refusal, refused := errors.AsType[*partition.Refusal](err)
	return refused && refusal.Code == service.NotFound
}

// withLosses adds to a doubt the names that the restore cannot confirm to be whole.
func (r *restore) withLosses(doubt string) string {
	add := func(what string, places []int) {
		var names []string
		for _, i := range places {
			names = append(names, r.names[i].String())
		}
		if len(names) > 0 {
			doubt = strings.TrimPrefix(fmt.Sprintf("%s, and %s: %q", doubt, what, names), ", and ")
		}
	}
	add("left alone what had appeared before the cluster accepted a loss of data; restore each of these by itself to be sure of it", slices.Sorted(maps.Keys(r.state.Appeared)))
	add("lacks what was deleted or had expired before the restore ended", slices.Sorted(slices.Values(r.gone)))
	return doubt
}
