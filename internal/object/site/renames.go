package site

import (
	"context"
	"fmt"
	"slices"

	"strake/internal/object/blob"
	"strake/internal/object/replication"
	"strake/internal/partition"
)

// endSeed notes how much the secondary must have before it counts as seeded. That includes every rename that began before
// the link, since a rename's copies and deletes cross apart, and a promotion could keep only the deletes. No other can begin.
// One that has been suspended may never end, and sees to that order itself.
func (k *keeper) endSeed(ctx context.Context, progress *Progress) error {
	renames, err := renamesOf(ctx, k.Executor, k.name)
	if err != nil {
		return err
	}
	for _, r := range renames {
		if !r.Suspended && r.Kind != blob.MoreReplaced && !r.IsHalf() {
			return fmt.Errorf("the seed waits for the rename of %q in %s to be finished", r.Source.Name, r.Source.Container)
		}
	}
	mark, err := takeWatermark(ctx, k.Executor, k.name, partition.ReplicaChannel)
	if err == nil {
		progress.SeededAt = mark.whole().latest
	}
	return err
}

func renamesOf(ctx context.Context, executor partition.Executor, name string) ([]blob.Rename, error) {
	all, err := blob.RenameLog{Executor: executor}.All(ctx)
	return slices.DeleteFunc(all, func(r blob.Rename) bool { return r.Account != name }), err
}

// handOver makes a frozen primary the secondary, and leaves its unfinished renames to the other site.
func (p Pair) handOver(ctx context.Context, from replication.Link) (replication.Link, error) {
	ctx, cancel := context.WithTimeout(ctx, maxDrain) // A command that has stalled must not drop what a later failover has brought back.
	defer cancel()
	renames, err := renamesOf(ctx, p.From.Accounts.Executor, p.Account)
	for i := 0; i < len(renames) && err == nil; i++ {
		err = blob.RenameLog{Executor: p.To.Accounts.Executor}.Restore(ctx, renames[i], 0)
	}
	if err == nil {
		from, err = p.From.move(ctx, p.Account, from, partition.SiteRole{Term: from.Site.Term + 1, Role: partition.Secondary})
	}
	for i := 0; i < len(renames) && err == nil; i++ {
		_ = blob.RenameLog{Executor: p.From.Accounts.Executor}.Drop(ctx, renames[i].ID) // One that stays moves nothing at a secondary.
	}
	return from, err
}
