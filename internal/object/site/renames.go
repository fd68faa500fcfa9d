package site

import (
	"context"
	"fmt"

	"strake/internal/object/blob"
	"strake/internal/partition"
)

// endSeed notes how much the secondary must have before it counts as seeded. That includes every rename that began before
// the link, since a rename's copies and deletes cross apart, and a promotion could keep only the deletes. No other can begin.
func (k *keeper) endSeed(ctx context.Context, progress *Progress) error {
	renames, err := blob.RenameLog{Executor: k.Executor}.All(ctx)
	if err != nil {
		return err
	}
	for _, r := range renames {
		if r.Account == k.name && !r.IsHalf() {
			return fmt.Errorf("the seed waits for the rename of %q in %s to be finished", r.Source.Name, r.Source.Container)
		}
	}
	mark, err := takeWatermark(ctx, k.Executor, k.name, partition.ReplicaChannel)
	if err == nil {
		progress.SeededAt = mark.whole().latest
	}
	return err
}
