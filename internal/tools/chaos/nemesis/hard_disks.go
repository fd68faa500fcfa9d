package nemesis

import (
	"context"
	"time"

	"strake/internal/stream"
)

// DemoteEagerly has blob extents move to any hard disks within seconds of their seal. It returns what puts the age back.
func (n *Nemesis) DemoteEagerly(ctx context.Context) (undo func(context.Context) error, _ error) {
	status, err := n.Admin.Status(ctx)
	if err != nil || status.Streams.HardDisks == nil {
		return func(context.Context) error { return nil }, err
	}
	set := func(ctx context.Context, age time.Duration) error {
		return await(ctx, "the age for hard disks to be taken", func() error {
			_, err := stream.SetHardAfter.CallWithin(ctx, changeTimeout, n.Admin.Leader, age)
			return err
		})
	}
	return func(ctx context.Context) error { return set(ctx, status.Streams.HardDisks.After) }, set(ctx, 2*time.Second)
}
